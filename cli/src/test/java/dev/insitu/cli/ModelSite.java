package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.insitu.ingest.BadBatch;
import dev.insitu.ingest.BatchFormat;
import dev.insitu.ingest.Intake;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Saves batches as a site does, by a clock that a test sets, and forgets their keys as soon. */
final class ModelSite implements AutoCloseable {
  private static final String STREAM = "CREATE STREAM calls (n INT, note TEXT NULL%s);";

  private record Saved(ByteBuffer body, int count, long atMs) {}

  volatile long nowMs = System.currentTimeMillis();
  volatile boolean losesAnswers;

  /** Batches of so many rows stay on their way, unanswered, until {@link #releaseBatches}. */
  volatile int heldUpRows;

  private final Map<String, byte[]> heldUp = new HashMap<>();
  volatile String streamName = "calls";

  /** It begins to lose its answers once it has so many events. */
  volatile int answeredEvents = Integer.MAX_VALUE;

  /** Whether it takes only the first columns, while the cluster tells of more. */
  volatile boolean isCutOff;

  private volatile String stream = STREAM.formatted("");

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final Map<String, Saved> byKey = new HashMap<>();
  private final List<Event> events = new ArrayList<>();
  private final Path token;

  ModelSite(Path folder) throws IOException {
    token = Files.writeString(folder.resolve("token"), "secret");
    server.createContext("/", this::answer);
    server.start();
  }

  Run send(Object... arguments) {
    String url = "http://localhost:" + server.getAddress().getPort();
    return Run.insitu(
        Stream.concat(Stream.of("send", "--url", url, "--token-file", token), Stream.of(arguments))
            .toArray());
  }

  synchronized List<Integer> numbers() {
    return events.stream().map(event -> (int) ((Value.Int) event.value(0)).number()).toList();
  }

  synchronized boolean hasHeldUpABatch() {
    return !heldUp.isEmpty();
  }

  synchronized void releaseBatches() {
    heldUpRows = 0;
    heldUp.forEach(this::save);
    heldUp.clear();
  }

  void addColumn(String name) {
    stream = stream.replace(");", ", " + name + " TEXT NULL);");
  }

  synchronized List<Event> events() {
    return List.copyOf(events);
  }

  synchronized List<Value> notes() {
    return events.stream().map(event -> event.value(1)).toList();
  }

  private synchronized void answer(HttpExchange exchange) throws IOException {
    Map<String, Object> answer =
        exchange.getRequestMethod().equals("POST")
            ? save(
                exchange.getRequestHeaders().getFirst("Idempotency-Key"),
                exchange.getRequestBody().readAllBytes())
            : Map.of("streams", List.of(Map.of("text", stream.replace("calls", streamName))));
    exchange.getResponseHeaders().set("Connection", "close");
    exchange.sendResponseHeaders((int) answer.getOrDefault("status", 200), 0);
    exchange.getResponseBody().write(Output.JSON.writeValueAsBytes(answer));
    exchange.close();
  }

  private Map<String, Object> save(String key, byte[] body) {
    if (heldUpRows > 0 && new String(body, UTF_8).lines().skip(1).count() == heldUpRows) {
      heldUp.put(key, body);
      return Map.of("status", 503);
    }
    byKey.values().removeIf(saved -> saved.atMs() < nowMs - Time.KEPT_MS);
    try {
      if (!byKey.containsKey(key)) {
        List<Event> batch =
            BatchFormat.CSV.decode(
                body,
                new Intake(
                    "s0", Script.parseStream(isCutOff ? STREAM.formatted("") : stream), nowMs, 0));
        events.addAll(batch);
        byKey.put(key, new Saved(ByteBuffer.wrap(body), batch.size(), nowMs));
      }
    } catch (BadBatch bad) {
      return Map.of("status", 400, "line", bad.line(), "reason", bad.reason());
    }
    Saved saved = byKey.get(key);
    boolean lost = losesAnswers || events.size() >= answeredEvents;
    int status = lost ? 503 : saved.body().equals(ByteBuffer.wrap(body)) ? 200 : 422;
    return Map.of("status", status, "site", "s0", "count", saved.count());
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
