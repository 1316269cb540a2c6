package dev.insitu.api.routes;

import static dev.insitu.api.routes.TestClient.AUTHORIZATION;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.api.routes.TestClient.Answer;
import dev.insitu.host.config.Tokens;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HttpServerTest {
  private static final String EVENTS = "/v1/streams/calls/events";
  private static final String BATCH = "caller,premium\n" + "x".repeat(700) + ",1\n";
  private static final String POST =
      "POST "
          + EVENTS
          + " HTTP/1.1\r\nHost: node\r\n"
          + AUTHORIZATION
          + "Content-Type: text/csv\r\n";
  private static final String READY = "GET /ready HTTP/1.1\r\nHost: node\r\n\r\n";

  private final FakeSite site = new FakeSite();
  private HttpServer server;

  private TestClient serve(HttpLimits limits) throws IOException {
    server = Api.forSite(TestClient.settings(limits), site);
    return new TestClient(server);
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void onlyHttp10MayLackAHost() throws IOException {
    TestClient client = serve(HttpLimits.DEFAULT);
    assertThat(client.converse("GET /ready HTTP/1.1\r\nConnection: close\r\n\r\n"))
        .startsWith("HTTP/1.1 400");
    assertThat(client.converse("GET /ready HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 200");
  }

  @Test
  void aReaderWhoHasTheTagGets304() throws IOException {
    server = Api.forCoordinator(TestClient.settings(HttpLimits.DEFAULT), new FakeCoordinator());
    TestClient client = new TestClient(server);
    String tag = client.get("/v1/rules/a").header("ETag");

    Answer same = client.get("/v1/rules/a", "If-None-Match", tag);
    assertThat(List.of(same.status(), same.header("ETag"), same.body()))
        .containsExactly(304, tag, "");
    assertThat(client.get("/v1/rules/a", "If-None-Match", "\"other\"").status()).isEqualTo(200);
  }

  @Test
  void onlyReadinessNeedsNoToken() throws IOException {
    TestClient client = serve(HttpLimits.DEFAULT);
    for (String offered : new String[] {"Bearer secre", "Bearer secret2", "Digest secret", "x"}) {
      assertThat(client.get("/ready", "Authorization", offered).status()).isEqualTo(200);
      for (String path : new String[] {"/metrics", EVENTS, "/nowhere"}) {
        Answer answer = client.get(path, "Authorization", offered);
        assertThat(answer.status()).isEqualTo(401);
        assertThat(answer.header("WWW-Authenticate")).isEqualTo("Bearer");
      }
    }
    assertThat(client.get("/metrics", "Authorization", "bearer secret").status()).isEqualTo(200);
  }

  @Test
  void headAndAbsoluteTargetsAreServedAndUnknownEncodingsRefused() throws IOException {
    TestClient client = serve(HttpLimits.DEFAULT);

    assertThat(client.converse("HEAD /ready HTTP/1.0\r\n\r\n"))
        .startsWith("HTTP/1.1 200")
        .endsWith("\r\n\r\n");
    assertThat(client.converse("GET http://localhost/ready HTTP/1.0\r\n\r\n"))
        .startsWith("HTTP/1.1 200");
    Answer compressed =
        client.call("POST", EVENTS, BATCH, "Content-Type", "text/csv", "Content-Encoding", "br");
    assertThat(compressed.status()).isEqualTo(415);
    assertThat(compressed.body()).contains("Content-Encoding");
  }

  @Test
  void answersAreDatedAndUnknownTransferCodingsRefused() throws IOException {
    String rest = "Connection: close\r\nTransfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n";

    assertThat(serve(HttpLimits.DEFAULT).converse(POST + rest))
        .startsWith("HTTP/1.1 501")
        .containsPattern("Date: \\w{3}, \\d\\d \\w{3} \\d{4} [\\d:]{8} GMT");
  }

  @Test
  void aGzipBodyIsSavedIfItIsWholeAndFitsOnceInflated() throws IOException {
    TestClient client = serve(HttpLimits.DEFAULT);
    byte[] whole = gzip(BATCH);
    String largest = BATCH + "\n".repeat(HttpLimits.DEFAULT.bodyBytes() - BATCH.length());

    assertThat(postGzip(client, whole).json().get("count").asLong())
        .isEqualTo(BATCH.lines().count() - 1);
    assertThat(postGzip(client, gzip(largest + "\n")).status()).isEqualTo(413);
    assertThat(postGzip(client, Arrays.copyOf(whole, whole.length - 1)).body())
        .contains("400", "cut short");
    byte[] withCutMember = Arrays.copyOf(whole, whole.length + 6);
    System.arraycopy(whole, 0, withCutMember, whole.length, 6);
    assertThat(postGzip(client, withCutMember).body()).contains("400", "cut short");
    for (int moreThanTheBudget = 0; moreThanTheBudget < 10; moreThanTheBudget++) {
      assertThat(postGzip(client, gzip(largest)).status()).isEqualTo(200);
    }
  }

  private static Answer postGzip(TestClient client, byte[] body) {
    return client
        .start("POST", EVENTS, body, "Content-Type", "text/csv", "Content-Encoding", "gzip")
        .join();
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  @Test
  void anEventStreamHasNoChunksForAnOldClientAndNoBodyForHead() throws IOException {
    server = Api.forCoordinator(TestClient.settings(HttpLimits.DEFAULT), new FakeCoordinator());
    TestClient client = new TestClient(server);
    String rest =
        "\r\nHost: node\r\nAccept: text/event-stream\r\n" + TestClient.AUTHORIZATION + "\r\n";

    try (Socket socket = client.open("GET /v1/alerts HTTP/1.0" + rest)) {
      assertThat(TestClient.readThrough(socket, "\r\n\r\n"))
          .contains("text/event-stream")
          .doesNotContainIgnoringCase("chunked");
    }
    assertThat(client.converse("HEAD /v1/alerts HTTP/1.1" + rest)).endsWith("nosniff\r\n\r\n");
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    TestClient client = serve(HttpLimits.DEFAULT);
    site.disk = new CompletableFuture<>();
    String post = POST + "Content-Length: " + BATCH.length() + "\r\n\r\n" + BATCH;
    try (Socket socket = client.open(post + READY + post)) {
      awaitSaved(1);
      site.disk.complete(null);
      assertThat(TestClient.readThrough(socket, "\"first\":1"))
          .containsSubsequence("\"first\":0", "\"ready\":true");
    }
  }

  @Test
  void aLargeBodyIsRefusedHoweverItIsSent() throws IOException {
    TestClient client = serve(new HttpLimits(10, 1000, 1000, 60_000, 1000));
    assertThat(client.call("POST", EVENTS, "x".repeat(3 << 20)).status()).isEqualTo(413);
    assertThat(client.converse(POST + "Content-Length: 1001\r\nExpect: 100-continue\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
    String chunks = ("200\r\n" + "x".repeat(512) + "\r\n").repeat(2) + "0\r\n\r\n";
    assertThat(
            client.converse(
                POST + "Connection: close\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks))
        .startsWith("HTTP/1.1 413");
    assertThat(client.call("POST", EVENTS, BATCH, "Content-Type", "text/csv").status())
        .isEqualTo(200);
  }

  @Test
  void aClientWhoAsksFirstIsToldToGoOn() throws IOException {
    String head = POST + "Content-Length: " + BATCH.length() + "\r\nExpect: 100-continue\r\n\r\n";
    try (Socket socket = serve(HttpLimits.DEFAULT).open(head)) {
      assertThat(TestClient.readThrough(socket, "\r\n\r\n")).startsWith("HTTP/1.1 100");
      socket.getOutputStream().write(BATCH.getBytes());
      assertThat(TestClient.readThrough(socket, "}")).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void unansweredBodiesAreBounded() throws IOException {
    TestClient client = serve(new HttpLimits(10, 1000, 1000, 60_000, 1000));
    site.disk = new CompletableFuture<>();
    CompletableFuture<Answer> first =
        client.start("POST", EVENTS, BATCH, "Content-Type", "text/csv");
    awaitSaved(1);
    assertThat(client.call("POST", EVENTS, BATCH, "Content-Type", "text/csv").status())
        .isEqualTo(429);
    site.disk.complete(null);
    assertThat(first.join().status()).isEqualTo(200);
    assertThat(client.call("POST", EVENTS, BATCH, "Content-Type", "text/csv").status())
        .isEqualTo(200);
  }

  @Test
  void strangersTakeNoRoom() throws IOException {
    TestClient client = serve(new HttpLimits(10, 1000, 1000, 60_000, 1000));
    String unfinished = "GET /ready HTTP/1.1\r\nHost: node\r\nContent-Length: 1000\r\n\r\n" + BATCH;
    try (Socket stranger = client.open(READY + unfinished)) {
      TestClient.readThrough(stranger, "}");
      assertThat(client.call("POST", EVENTS, BATCH, "Content-Type", "text/csv").status())
          .isEqualTo(200);
    }
  }

  @Test
  void connectionsAreBounded() throws IOException {
    TestClient client = serve(new HttpLimits(1, 1000, 1000, 60_000, 1000));
    try (Socket first = client.open(READY)) {
      TestClient.readThrough(first, "}");
      assertThat(client.get("/ready").status()).isEqualTo(200);
      assertThat(first.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void aClientWhoStallsIsDropped() throws IOException {
    TestClient client = serve(new HttpLimits(10, 1000, 1000, 100, 100));
    assertThat(client.converse(POST + "Content-Length: 900\r\n\r\n" + BATCH)).isEmpty();
  }

  @Test
  void nonsenseGetsAProblemDocument() throws IOException {
    TestClient client = serve(HttpLimits.DEFAULT);
    assertThat(client.converse("hello\r\n\r\n")).contains("400", "application/problem+json");
    assertThat(client.converse("GET /%zz HTTP/1.0\r\n\r\n")).contains("400", "hexadecimal");
  }

  @Test
  void aTakenPortIsExplained() throws IOException {
    serve(HttpLimits.DEFAULT);
    var taken =
        new HttpServer.Settings(
            server.address(), Tokens.of("secret"), Optional.empty(), HttpLimits.DEFAULT);
    assertThatThrownBy(() -> Api.forSite(taken, new FakeSite()))
        .hasMessageContaining("can't serve HTTP on");
  }

  private void awaitSaved(int count) {
    while (site.events.size() < count) {
      assertThat(Thread.interrupted()).isFalse();
      Thread.yield();
    }
  }
}
