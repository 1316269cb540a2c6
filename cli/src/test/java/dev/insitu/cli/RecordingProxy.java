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
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Passes requests on to a node, and keeps those that change something, to deliver them late. */
final class RecordingProxy implements AutoCloseable {
  private static final List<String> HEADERS =
      List.of(
          "Authorization",
          "Cache-Control",
          "Asked-At",
          "Seen-Changed-At",
          "Idempotency-Key",
          "If-Match",
          "If-None-Match");

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Deque<HttpRequest> changes = new ConcurrentLinkedDeque<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer server;
  private volatile Runnable beforeChange = () -> {};

  RecordingProxy(String nodeUrl) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> pass(exchange, nodeUrl));
    server.setExecutor(threads);
    server.start();
  }

  String url() {
    return "http://localhost:" + server.getAddress().getPort();
  }

  /** Runs a task before each change is passed on. */
  void beforeChanges(Runnable task) {
    beforeChange = task;
  }

  /** Returns the statuses. */
  List<Integer> deliverAllAgainNewestFirst() {
    return changes.stream().map(change -> send(change).statusCode()).toList();
  }

  private void pass(HttpExchange exchange, String nodeUrl) throws IOException {
    try (exchange) {
      HttpRequest.Builder copy =
          HttpRequest.newBuilder(URI.create(nodeUrl + exchange.getRequestURI()))
              .method(
                  exchange.getRequestMethod(),
                  HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
      HEADERS.stream()
          .filter(exchange.getRequestHeaders()::containsKey)
          .forEach(name -> copy.header(name, exchange.getRequestHeaders().getFirst(name)));
      if (!exchange.getRequestMethod().equals("GET")) {
        beforeChange.run();
        changes.addFirst(copy.build());
      }
      HttpResponse<byte[]> answer = send(copy.build());
      exchange.sendResponseHeaders(answer.statusCode(), answer.body().length);
      exchange.getResponseBody().write(answer.body());
    }
  }

  private HttpResponse<byte[]> send(HttpRequest request) {
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
