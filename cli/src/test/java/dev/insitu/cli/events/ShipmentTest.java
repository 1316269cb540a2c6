package dev.insitu.cli.events;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.insitu.cli.client.Target;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShipmentTest {
  private final List<String> saved = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {429, 400, 413})
  void aBatchThatIsTooCostlyIsSentInParts(int refusal) throws Exception {
    HttpServer site =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    site.createContext("/", exchange -> saveAtMostTwo(exchange, refusal));
    site.start();
    try {
      String url = "http://localhost:" + site.getAddress().getPort();
      Target target = new Target(Map.of("INSITU_URL", url, "INSITU_TOKEN", "secret"));
      assertThat(shipFiveRows(target).saved).isEqualTo(Map.of("s0", 5L));
      assertThat(saved)
          .containsExactly("@id,n\nid1,1\nid2,2\n", "@id,n\nid3,3\nid4,4\n", "@id,n\nid5,5\n");
    } finally {
      site.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchThatIsTooCostlyAfterAnUnconfirmedTryIsSavedOnce(boolean firstTryCounts)
      throws Exception {
    HttpServer site =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    HeldUpSite handler = new HeldUpSite(firstTryCounts);
    site.createContext("/", handler);
    site.start();
    try {
      String url = "http://localhost:" + site.getAddress().getPort();
      Tally tally = shipFiveRows(new Target(Map.of("INSITU_URL", url, "INSITU_TOKEN", "secret")));
      assertThat(handler.rowsById.values()).containsExactly("1", "2", "3", "4", "5");
      assertThat(tally.saved).isEqualTo(Map.of("s0", firstTryCounts ? 0L : 5L));
      assertThat(tally.repeats).isEqualTo(Map.of("s0", firstTryCounts ? 5L : 0L));
      assertThat(tally.rejected).isZero();
    } finally {
      site.stop(0);
    }
  }

  /** It can't confirm the first try, and then takes at most two rows at once. */
  private static final class HeldUpSite implements HttpHandler {
    private record Try(String key, String body) {}

    final Map<String, String> rowsById = new LinkedHashMap<>();
    private final boolean firstTryCounts;
    private final Map<String, String> bodiesByKey = new HashMap<>();
    private final List<Try> tries = new ArrayList<>();

    HeldUpSite(boolean firstTryCounts) {
      this.firstTryCounts = firstTryCounts;
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
      String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      long rows = body.lines().count() - 1;
      tries.add(new Try(key, body));
      if (tries.size() == 3 && firstTryCounts) {
        // The first try was only held up, and arrives after the second was refused.
        save(tries.get(0));
      }
      boolean isReused = !bodiesByKey.getOrDefault(key, body).equals(body);
      int status = tries.size() == 1 ? 503 : isReused ? 422 : rows > 2 ? 429 : 200;
      long count = status == 200 ? save(new Try(key, body)) : 0;
      String answer =
          "{\"status\":%d,\"site\":\"s0\",\"count\":%d,\"repeats\":%d,\"max_events\":2}"
              .formatted(status, count, rows - count);
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(answer.getBytes(UTF_8));
      exchange.close();
    }

    /** Returns how many of its rows were new. */
    private long save(Try batch) {
      bodiesByKey.put(batch.key(), batch.body());
      int before = rowsById.size();
      batch
          .body()
          .lines()
          .skip(1)
          .map(row -> row.split(",", -1))
          .forEach(row -> rowsById.putIfAbsent(row[0], row[1]));
      return rowsById.size() - before;
    }
  }

  private static Tally shipFiveRows(Target target) throws Exception {
    Tally tally = new Tally(null, note -> {});
    Sites sites = new Sites(target, "calls");
    Shipment shipment = new Shipment(first -> new Destination(sites, "s0", "n\n", tally)::send);
    for (int row = 1; row <= 5; row++) {
      shipment.add(new Row("s0", row + 1, Row.UNTIMED, row + "\n", "", 0, "id" + row, null));
    }
    shipment.flush();
    return tally;
  }

  private void saveAtMostTwo(HttpExchange exchange, int refusal) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    long count = body.lines().count() - 1;
    if (count <= 2) {
      saved.add(body);
    }
    String answer = count <= 2 ? "{\"site\":\"s0\",\"count\":" + count + "}" : "{\"max_events\":2}";
    exchange.sendResponseHeaders(count <= 2 ? 200 : refusal, 0);
    exchange.getResponseBody().write(answer.getBytes(UTF_8));
    exchange.close();
  }
}
