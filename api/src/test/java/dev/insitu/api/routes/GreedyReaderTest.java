package dev.insitu.api.routes;

import static dev.insitu.api.routes.TestClient.AUTHORIZATION;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.api.console.Explanation;
import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.api.routes.TestClient.Answer;
import dev.insitu.rules.Rule;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.DeflaterInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A token that may only read can hold up nobody else. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GreedyReaderTest {
  private static final int BODY_BYTES = 1000;
  private static final String RULE = FakeCoordinator.TWO_PREMIUM_CALLS;

  private final CompletableFuture<Void> explaining = new CompletableFuture<>();
  private final CompletableFuture<Void> explained = new CompletableFuture<>();
  private final FakeCoordinator coordinator =
      new FakeCoordinator() {
        @Override
        public Explanation explain(Rule rule) {
          explaining.complete(null);
          explained.join();
          return super.explain(rule);
        }
      };
  private final HttpServer server;
  private final TestClient client;

  GreedyReaderTest() throws IOException {
    HttpLimits limits = new HttpLimits(2048, BODY_BYTES, BODY_BYTES, 60_000, 1_000);
    server = Api.forCoordinator(TestClient.settings(limits), coordinator);
    client = new TestClient(server);
  }

  @AfterEach
  void stop() {
    explained.complete(null);
    server.close();
  }

  @Test
  void aSlowExplanationHoldsUpNoOtherCall() {
    CompletableFuture<Answer> explanation = client.start("POST", "/v1/explain", RULE);
    explaining.join();

    assertThat(client.get("/ready").status()).isEqualTo(200);
    explained.complete(null);
    assertThat(explanation.join().status()).isEqualTo(200);
  }

  @Test
  void theBodyOfALongPollLeavesRoomForARule() throws Exception {
    String head = "GET /v1/alerts?wait=60000 HTTP/1.1\r\nHost: node\r\n" + AUTHORIZATION;
    String body = "Content-Length: " + BODY_BYTES + "\r\n\r\n" + "x".repeat(BODY_BYTES);
    try (Socket poll = client.open(head + body)) {
      while (coordinator.readOffsets.isEmpty()) {
        Thread.sleep(10);
      }

      assertThat(client.call("PUT", "/v1/rules/two", RULE).status()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/rules/two/keys/", "/v1/pending?key="})
  void questionsAboutKeysCannotFillTheLinks(String path) {
    // The node's clock stands still, so all of these come at once.
    List<CompletableFuture<Answer>> answers =
        IntStream.range(0, 80)
            .mapToObj(i -> client.start("GET", path + "k".repeat(1000), ""))
            .toList();

    assertThat(answers.stream().map(answer -> answer.join().status()).filter(it -> it == 429))
        .hasSizeBetween(30, 70);
    assertThat(client.get(path + "+385911234567").status()).isEqualTo(200);
  }

  @Test
  void norCanOneShortCursorThatHoldsAHugeKey() throws IOException {
    byte[] text = ("5/r/" + "k".repeat(32_000)).getBytes(UTF_8);
    String path = "/v1/pending?after=" + packed(text);
    assertThat(client.get(path).status()).isEqualTo(200);
    client.get(path);

    assertThat(client.get(path).status()).isEqualTo(429);
    assertThat(client.get("/v1/pending?key=+385911234567").status()).isEqualTo(200);
    Arrays.fill(text, 4, text.length, (byte) 0xFF);
    assertThat(client.get("/v1/pending?after=" + packed(text)).status()).isEqualTo(400);
  }

  private static String packed(byte[] text) throws IOException {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(new DeflaterInputStream(new ByteArrayInputStream(text)).readAllBytes());
  }
}
