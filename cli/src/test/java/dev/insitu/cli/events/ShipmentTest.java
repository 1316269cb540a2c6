package dev.insitu.cli.events;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.insitu.cli.client.Target;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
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
      assertThat(saved)
          .containsExactly("@id,n\nid1,1\nid2,2\n", "@id,n\nid3,3\nid4,4\n", "@id,n\nid5,5\n");
    } finally {
      site.stop(0);
    }
  }

  private static Map<String, Long> shipFiveRows(Target target) throws Exception {
    Tally tally = new Tally(null, note -> {});
    Sites sites = new Sites(target, "calls");
    Shipment shipment = new Shipment(first -> new Destination(sites, "s0", "n\n", tally)::send);
    for (int row = 1; row <= 5; row++) {
      shipment.add(new Row("s0", row + 1, Row.UNTIMED, row + "\n", "", 0, "id" + row));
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
