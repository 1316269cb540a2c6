package dev.insitu.lab.field;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;

/** How the machines of a field test read each other's results: files over HTTP, with the token. */
public final class Shelf {
  /** Below the ports that a deployment gives its nodes. */
  private static final int PORT = 7399;

  private static final int THREADS = 8;
  private static final Pattern OFFERED = Pattern.compile("/([a-z]+\\.json|dealt/[0-9]+)");

  private final String authorization;
  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .connectTimeout(Duration.ofSeconds(5))
          .build();

  public Shelf(Fleet fleet) {
    this.authorization = "Bearer " + fleet.token;
  }

  /** Offers this machine's results, until what is returned is closed. */
  public Closeable offer(Host host) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress(host.name(), PORT), 1024);
    ExecutorService threads = Executors.newFixedThreadPool(THREADS);
    server.setExecutor(threads);
    server.createContext("/", exchange -> answer(host, exchange));
    server.start();
    return () -> {
      server.stop(0);
      threads.shutdownNow();
    };
  }

  private void answer(Host host, HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      if (!authorization.equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
        exchange.sendResponseHeaders(401, -1);
      } else if (!OFFERED.matcher(path).matches() || !Files.exists(host.file(path.substring(1)))) {
        exchange.sendResponseHeaders(404, -1);
      } else {
        try (FileChannel file = FileChannel.open(host.file(path.substring(1)))) {
          exchange.sendResponseHeaders(200, file.size());
          Channels.newInputStream(file).transferTo(exchange.getResponseBody());
        }
      }
    }
  }

  /** Copies a machine's file here, and returns false if it can't be had now. */
  boolean fetch(String host, String fileName, Path copy) throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://%s:%d/%s".formatted(host, PORT, fileName)))
            .header("Authorization", authorization)
            .timeout(Duration.ofMinutes(2))
            .build();
    try {
      Files.deleteIfExists(copy);
      return http.send(request, HttpResponse.BodyHandlers.ofFile(copy)).statusCode() == 200;
    } catch (IOException unreachable) {
      return false;
    }
  }
}
