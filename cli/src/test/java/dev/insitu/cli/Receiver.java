package dev.insitu.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.insitu.host.config.Address;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The other end of a webhook, which fails every tenth call. */
final class Receiver implements AutoCloseable {
  static final String TOKEN = "the-receivers-token";

  final List<JsonNode> accepted = new CopyOnWriteArrayList<>();
  private final HttpServer server = HttpServer.create(Address.loopback(0).resolve(), 0);
  private int calls;

  Receiver() throws IOException {
    server.createContext("/hook", this::take);
    server.start();
  }

  String url() {
    return "http://" + Address.loopback(server.getAddress().getPort()) + "/hook";
  }

  private void take(HttpExchange call) throws IOException {
    try (call) {
      JsonNode event = Caller.JSON.readTree(call.getRequestBody());
      boolean proper =
          ("Bearer " + TOKEN).equals(call.getRequestHeaders().getFirst("Authorization"))
              && call.getRequestHeaders()
                  .getFirst("Content-Type")
                  .startsWith("application/cloudevents+json");
      boolean accepts = proper && ++calls % 10 != 0;
      if (accepts) {
        accepted.add(event);
      }
      call.sendResponseHeaders(accepts ? 204 : 500, -1);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
