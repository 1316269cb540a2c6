package dev.insitu.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Passes requests without a body on to a node, and loses the first answer to a deletion. */
final class LossyProxy implements AutoCloseable {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final CompletableFuture<HttpRequest> lostTry = new CompletableFuture<>();
  private final HttpServer server;

  LossyProxy(String nodeUrl) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> pass(exchange, nodeUrl));
    server.start();
  }

  String url() {
    return "http://localhost:" + server.getAddress().getPort();
  }

  int deliverLostTryAgain() {
    return send(lostTry.join()).statusCode();
  }

  private void pass(HttpExchange exchange, String nodeUrl) throws IOException {
    HttpRequest.Builder copy =
        HttpRequest.newBuilder(URI.create(nodeUrl + exchange.getRequestURI()))
            .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.noBody());
    for (String name : List.of("Authorization", "Asked-At")) {
      exchange
          .getRequestHeaders()
          .getOrDefault(name, List.of())
          .forEach(it -> copy.header(name, it));
    }
    HttpRequest request = copy.build();
    HttpResponse<byte[]> answer = send(request);
    boolean lost = request.method().equals("DELETE") && lostTry.complete(request);
    exchange.sendResponseHeaders(lost ? 504 : answer.statusCode(), answer.body().length);
    exchange.getResponseBody().write(answer.body());
    exchange.close();
  }

  private HttpResponse<byte[]> send(HttpRequest request) {
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
