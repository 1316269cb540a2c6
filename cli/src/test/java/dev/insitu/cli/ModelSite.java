package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.insitu.ingest.BadBatch;
import dev.insitu.ingest.BatchFormat;
import dev.insitu.ingest.ExtraCells;
import dev.insitu.ingest.Intake;
import dev.insitu.ingest.RowNotes;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Saves batches as a site does, by a clock that a test sets, and forgets their keys and ids as
 * soon.
 */
final class ModelSite implements AutoCloseable {
  private static final String STREAM = "CREATE STREAM calls (n INT, note TEXT NULL%s);";

  private record Saved(ByteBuffer body, Map<String, Object> receipt, long atMs) {}

  /** A line of a batch, which may go on within quotes. */
  private static final Pattern ROW = Pattern.compile("(?:[^\"\n]++|\"[^\"]*+\")*+\n");

  volatile long nowMs = System.currentTimeMillis();
  volatile boolean losesAnswers;

  /** False below feature level 15. */
  volatile boolean takesIds = true;

  /** False below feature level 17. */
  volatile boolean takesExtraCells = true;

  /** Batches of so many rows stay on their way, unanswered, until {@link #releaseBatches}. */
  volatile int heldUpRows;

  private final Map<String, byte[]> heldUp = new HashMap<>();

  /** As on a slow line, a larger batch is saved too late for its answer. */
  volatile int mostBytesInTime = Integer.MAX_VALUE;

  /** Their addresses, each after a comma. */
  volatile String otherMembers = "";

  volatile String streamName = "calls";

  /** It begins to lose its answers once it has so many events. */
  volatile int answeredEvents = Integer.MAX_VALUE;

  /** Whether it takes only the first columns, while the cluster tells of more. */
  volatile boolean isCutOff;

  private volatile String stream = STREAM.formatted("");

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final Map<String, Saved> byKey = new HashMap<>();
  private final Map<String, Long> idsKeptFromMs = new HashMap<>();
  private final Map<String, Schema> schemas = new HashMap<>();
  private final List<Event> events = new ArrayList<>();
  private final Path token;

  ModelSite(Path folder) throws IOException {
    token = Files.writeString(folder.resolve("token"), "secret");
    server.createContext("/", this::answer);
    server.start();
  }

  Run send(Object... arguments) {
    String url = "http://localhost:" + server.getAddress().getPort() + otherMembers;
    return Run.insitu(
        Stream.concat(Stream.of("send", "--url", url, "--token-file", token), Stream.of(arguments))
            .toArray());
  }

  synchronized List<Integer> numbers() {
    return events.stream().map(event -> (int) ((Value.Int) event.value(0)).number()).toList();
  }

  synchronized void save(String key, String body) {
    save(key, body.getBytes(UTF_8), false);
  }

  synchronized boolean hasHeldUpABatch() {
    return !heldUp.isEmpty();
  }

  synchronized void releaseBatches() {
    heldUpRows = 0;
    heldUp.forEach((key, body) -> save(key, body, false));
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
    String length = exchange.getRequestHeaders().getFirst("Content-Length");
    if (length != null && Integer.parseInt(length) > mostBytesInTime) {
      save(
          exchange.getRequestHeaders().getFirst("Idempotency-Key"),
          exchange.getRequestBody().readAllBytes(),
          false);
      return;
    }
    Map<String, Object> answer =
        exchange.getRequestMethod().equals("POST")
            ? save(
                exchange.getRequestHeaders().getFirst("Idempotency-Key"),
                exchange.getRequestBody().readAllBytes(),
                String.valueOf(exchange.getRequestURI().getQuery()).contains("rejects=skip"))
            : Map.of(
                "row_ids",
                takesIds,
                "streams",
                List.of(Map.of("text", stream.replace("calls", streamName))));
    exchange.getResponseHeaders().set("Connection", "close");
    exchange.sendResponseHeaders((int) answer.getOrDefault("status", 200), 0);
    exchange.getResponseBody().write(Output.JSON.writeValueAsBytes(answer));
    exchange.close();
  }

  private Map<String, Object> save(String key, byte[] body, boolean skips) {
    String text = new String(body, UTF_8);
    if (heldUpRows > 0 && text.lines().skip(1).count() == heldUpRows) {
      heldUp.put(key, body);
      return Map.of("status", 503);
    }
    byKey.values().removeIf(saved -> saved.atMs() < nowMs - Time.KEPT_MS);
    try {
      if (!byKey.containsKey(key)) {
        Map<String, Object> receipt =
            takesIds && text.startsWith("@id,") ? saveNewRows(text, skips) : saveAll(decode(text));
        if (receipt.containsKey("status")) {
          return receipt;
        }
        byKey.put(key, new Saved(ByteBuffer.wrap(body), receipt, nowMs));
      }
    } catch (BadBatch bad) {
      return Map.of("status", 400, "line", bad.line(), "reason", bad.reason());
    }
    Saved saved = byKey.get(key);
    boolean lost = losesAnswers || events.size() >= answeredEvents;
    Map<String, Object> answer = new HashMap<>(saved.receipt());
    answer.put("status", lost ? 503 : saved.body().equals(ByteBuffer.wrap(body)) ? 200 : 422);
    return answer;
  }

  private List<Event> decode(String text) {
    Schema known =
        schemas.computeIfAbsent(isCutOff ? STREAM.formatted("") : stream, Script::parseStream);
    Intake intake = new Intake("s0", known, nowMs, 0);
    ExtraCells extra = takesExtraCells ? new ExtraCells(known) : null;
    return BatchFormat.CSV.decode(
        text.getBytes(UTF_8), intake, new RowNotes.Builder(intake), extra);
  }

  private Map<String, Object> saveAll(List<Event> batch) {
    events.addAll(batch);
    return new HashMap<>(Map.of("site", "s0", "count", batch.size()));
  }

  private Map<String, Object> saveNewRows(String text, boolean skips) {
    List<String> rows = ROW.matcher(text).results().map(MatchResult::group).toList();
    String header = rows.get(0).split(",", 2)[1];
    Map<String, Event> fresh = new LinkedHashMap<>();
    List<Map<String, Object>> rejected = new ArrayList<>();
    long line = 2;
    for (String row : rows.subList(1, rows.size())) {
      String[] idAndRest = row.split(",", 2);
      String id = streamName + idAndRest[0];
      try {
        if (idsKeptFromMs.getOrDefault(id, 0L) < nowMs - Time.LATEST_MS) {
          fresh.put(id, decode(header + idAndRest[1]).get(0));
        }
      } catch (BadBatch bad) {
        if (!skips || bad.line() == 1) {
          return Map.of("status", 400, "line", bad.line() == 1 ? 1 : line, "reason", bad.reason());
        }
        rejected.add(Map.of("line", line, "reason", bad.reason()));
      }
      line += row.lines().count();
    }
    fresh.forEach((id, event) -> idsKeptFromMs.put(id, Math.max(nowMs, event.time())));
    Map<String, Object> receipt = saveAll(List.copyOf(fresh.values()));
    receipt.put("repeats", rows.size() - 1 - fresh.size() - rejected.size());
    receipt.put("rejected", rejected);
    return receipt;
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
