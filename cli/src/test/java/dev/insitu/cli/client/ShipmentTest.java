package dev.insitu.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.insitu.node.ingest.BatchFormat;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class ShipmentTest {
  private final List<String> saved = new CopyOnWriteArrayList<>();

  @Test
  void aBatchThatIsTooCostlyIsSentInParts() throws Exception {
    HttpServer site =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    site.createContext("/", this::saveAtMostTwo);
    site.start();
    try {
      String url = "http://localhost:" + site.getAddress().getPort();
      Target target = new Target(Map.of("INSITU_URL", url, "INSITU_TOKEN", "secret"));
      Shipment shipment = new Shipment(Path.of("file"), target, "calls", BatchFormat.CSV, "n\n");
      for (int row = 1; row <= 5; row++) {
        shipment.add("s0", row + 1, row + "\n");
      }
      assertThat(shipment.finish()).isEqualTo(Map.of("s0", 5L));
      assertThat(saved).containsExactly("n\n1\n2\n", "n\n3\n4\n", "n\n5\n");
    } finally {
      site.stop(0);
    }
  }

  private void saveAtMostTwo(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    long count = body.lines().count() - 1;
    if (count <= 2) {
      saved.add(body);
    }
    String answer = count <= 2 ? "{\"site\":\"s0\",\"count\":" + count + "}" : "{\"max_events\":2}";
    exchange.sendResponseHeaders(count <= 2 ? 200 : 429, 0);
    exchange.getResponseBody().write(answer.getBytes(UTF_8));
    exchange.close();
  }
}
