package dev.insitu.cli.events;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.insitu.cli.client.Target;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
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
      assertThat(shipFiveRows(target)).isEqualTo(Map.of("s0", 5L));
      assertThat(saved).containsExactly("n\n1\n2\n", "n\n3\n4\n", "n\n5\n");
    } finally {
      site.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchThatIsTooCostlyAfterAnUnconfirmedTryIsSavedOnce(boolean firstTryCounts)
      throws Exception {
    Map<String, String> bodies = new LinkedHashMap<>();
    List<String> tries = new ArrayList<>();
    HttpServer site =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    site.createContext(
        "/",
        exchange -> {
          String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
          String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          long count = body.lines().count() - 1;
          tries.add(body);
          if (tries.size() == 3 && firstTryCounts) {
            // The first try was only held up, and arrives after the second was refused.
            bodies.put(key, tries.get(0));
          }
          int status =
              tries.size() == 1
                  ? 503
                  : bodies.containsKey(key)
                      ? (bodies.get(key).equals(body) ? 200 : 422)
                      : count > 2 ? 429 : 200;
          if (status == 200) {
            bodies.put(key, body);
          }
          String answer =
              "{\"status\":%d,\"site\":\"s0\",\"count\":%d,\"max_events\":2}"
                  .formatted(status, count);
          exchange.sendResponseHeaders(status, 0);
          exchange.getResponseBody().write(answer.getBytes(UTF_8));
          exchange.close();
        });
    site.start();
    try {
      String url = "http://localhost:" + site.getAddress().getPort();
      Target target = new Target(Map.of("INSITU_URL", url, "INSITU_TOKEN", "secret"));
      assertThat(shipFiveRows(target)).isEqualTo(Map.of("s0", 5L));
      assertThat(bodies.values().stream().flatMap(body -> body.lines().skip(1)))
          .containsExactly("1", "2", "3", "4", "5");
    } finally {
      site.stop(0);
    }
  }

  private static Map<String, Long> shipFiveRows(Target target) throws Exception {
    Tally tally = new Tally(null, note -> {});
    Shipment shipment =
        new Shipment("file", new Sites(target, "calls"), "n\n", null, tally, note -> {});
    for (int row = 1; row <= 5; row++) {
      shipment.add(new Row("s0", row + 1, Row.UNTIMED, row + "\n", "", row));
    }
    shipment.flush();
    return tally.saved;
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
