package dev.insitu.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.host.config.Tokens;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Calls one server with its token, politely or through a bare socket. */
final class TestClient {
  static final String AUTHORIZATION = "Authorization: Bearer secret\r\n";

  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  record Answer(HttpResponse<String> response) {
    int status() {
      return response.statusCode();
    }

    String body() {
      return response.body();
    }

    String header(String name) {
      return response.headers().firstValue(name).orElse("");
    }

    JsonNode json() {
      try {
        return new ObjectMapper().readTree(body());
      } catch (IOException notJson) {
        throw new UncheckedIOException(notJson);
      }
    }
  }

  private final InetSocketAddress address;

  TestClient(HttpServer server) {
    this.address = server.address();
  }

  static HttpServer.Settings settings(HttpLimits limits) {
    return new HttpServer.Settings(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        Tokens.of("secret"),
        Optional.empty(),
        limits);
  }

  Answer get(String path, String... headers) {
    return call("GET", path, "", headers);
  }

  Answer call(String method, String path, String body, String... headers) {
    return start(method, path, body, headers).join();
  }

  /** Headers are given as names and values in turn. */
  CompletableFuture<Answer> start(String method, String path, String body, String... headers) {
    return start(method, path, body.getBytes(UTF_8), headers);
  }

  CompletableFuture<Answer> start(String method, String path, byte[] body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://localhost:" + address.getPort() + path))
            .timeout(PATIENCE)
            .header("Authorization", "Bearer secret")
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    for (int i = 0; i < headers.length; i += 2) {
      request.setHeader(headers[i], headers[i + 1]);
    }
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
        .thenApply(Answer::new);
  }

  Socket open(String text) throws IOException {
    Socket socket = new Socket(address.getAddress(), address.getPort());
    socket.setSoTimeout((int) PATIENCE.toMillis());
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  /** All that the server says to this text before it hangs up. */
  String converse(String text) throws IOException {
    try (Socket socket = open(text)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  static String readThrough(Socket socket, String ending) throws IOException {
    StringBuilder text = new StringBuilder();
    while (text.indexOf(ending, Math.max(0, text.length() - ending.length())) < 0) {
      int next = socket.getInputStream().read();
      if (next < 0) {
        throw new IOException("the server hung up after: " + text);
      }
      text.append((char) next);
    }
    return text.toString();
  }
}
