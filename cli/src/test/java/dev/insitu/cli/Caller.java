package dev.insitu.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;

/** Calls whichever of some nodes serves, for as long as that takes. */
record Caller(String token, List<String> urls) {
  static final ObjectMapper JSON = new ObjectMapper();
  private static final String EVENTS = "/v1/streams/calls/events";
  private static final long AWAIT_LIMIT_MS = 120_000;
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Returns when the condition holds or patience ends. An assertion then says what is amiss. */
  static void await(Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call() && (System.nanoTime() - startNanos) / 1_000_000 < AWAIT_LIMIT_MS) {
      Thread.sleep(250);
    }
  }

  String get(String path) throws InterruptedException {
    return call(path, request -> request);
  }

  void save(String lines) throws InterruptedException {
    save("application/x-ndjson", lines, UUID.randomUUID().toString());
  }

  /** Returns the receipt. */
  String save(String type, String lines, String key) throws InterruptedException {
    return call(
        EVENTS,
        request ->
            request
                .header("Content-Type", type)
                .header("Idempotency-Key", key)
                .POST(HttpRequest.BodyPublishers.ofString(lines)));
  }

  List<JsonNode> events() throws Exception {
    return all(EVENTS, "events");
  }

  List<JsonNode> alerts() throws Exception {
    return all("/v1/alerts", "records");
  }

  private List<JsonNode> all(String path, String field) throws Exception {
    List<JsonNode> items = new ArrayList<>();
    for (int before = -1; before < items.size(); ) {
      before = items.size();
      JSON.readTree(get(path + "?limit=5000&from=" + before)).get(field).forEach(items::add);
    }
    return items;
  }

  String call(String path, UnaryOperator<HttpRequest.Builder> complete)
      throws InterruptedException {
    for (int tries = 0; ; tries++) {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(URI.create(urls.get(tries % urls.size()) + path))
              .header("Authorization", "Bearer " + token)
              .timeout(Duration.ofSeconds(10));
      try {
        var answer =
            HTTP.send(complete.apply(request).build(), HttpResponse.BodyHandlers.ofString());
        if (answer.statusCode() == 200) {
          return answer.body();
        }
        if (answer.statusCode() != 503 && answer.statusCode() != 429) {
          throw new AssertionError(answer.body());
        }
      } catch (IOException down) {
        // The next one may be up.
      }
      Thread.sleep(50);
    }
  }
}
