package dev.insitu.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NodesTest {
  private static final byte[] ANSWER = "{\"next\": 7}".getBytes(UTF_8);

  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  @Timeout(60)
  void aNodeThatFallsSilentInTheMiddleOfAnAnswerIsGivenUp() throws Exception {
    Nodes nodes = new Nodes(List.of(sending(3), sending(ANSWER.length)), "token", null);

    assertThat(nodes.get("/").get("next").asInt()).isEqualTo(7);
  }

  private String sending(int bytes) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, ANSWER.length);
          exchange.getResponseBody().write(ANSWER, 0, bytes);
          exchange.getResponseBody().flush();
        });
    server.start();
    servers.add(server);
    return "http://localhost:" + server.getAddress().getPort();
  }
}
