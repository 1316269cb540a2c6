package dev.insitu.api.routes;

import static dev.insitu.api.routes.TestClient.AUTHORIZATION;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.host.config.Right;
import dev.insitu.host.config.Tokens;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that hoard connections or memory, beside one that behaves. */
@Timeout(120)
class HttpFairnessTest {
  private static final int CONNECTIONS = 40;
  private static final int BODY_BYTES = 1000;
  private static final int HELD_BYTES = 4 * BODY_BYTES;
  private static final int LARGE_BYTES = 4 << 20;
  private static final String READY = "GET /ready HTTP/1.1\r\nHost: node\r\n\r\n";

  private final AtomicLong nowMs = new AtomicLong();
  private final List<Integer> pageSizes = new CopyOnWriteArrayList<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final PrometheusRegistry metrics = new PrometheusRegistry();
  private final CompletableFuture<Reply> never = new CompletableFuture<>();
  private HttpServer server;
  private TestClient client;

  private void serve(long heldBytes) throws IOException {
    HttpServer.Settings usual =
        TestClient.settings(new HttpLimits(CONNECTIONS, BODY_BYTES, heldBytes, 600_000, 1000));
    Reply stream = new Reply.Endless("text/event-stream", () -> now(new byte[LARGE_BYTES]));
    List<Route> routes =
        List.of(
            new Route("GET", "/ready", Route.Access.ANYONE, request -> text(2)),
            new Route("POST", "/save", Route.Access.INGEST, request -> text(2)),
            new Route("POST", "/hang", Route.Access.INGEST, request -> never),
            new Route("GET", "/large", Route.Access.READ, request -> text(LARGE_BYTES)),
            new Route("GET", "/stream", Route.Access.READ, request -> now(stream)),
            new Route("GET", "/wait", Route.Access.READ, this::longPoll).withQuery("wait"));
    server =
        new HttpServer(
            new HttpServer.Settings(
                usual.address(),
                Tokens.of("secret").with(Right.INGEST, "other"),
                usual.https(),
                usual.limits()),
            routes,
            nowMs::get,
            metrics);
    client = new TestClient(server);
  }

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "POST /save HTTP/1.1\r\nHost: node\r\nSlow: he",
        READY,
        "POST /save HTTP/1.1\r\nHost: node\r\n" + AUTHORIZATION + "Content-Length: 0\r\n\r\n",
        "POST /save HTTP/1.1\r\nHost: node\r\n" + AUTHORIZATION + "Content-Length: 9\r\n\r\n",
        "GET /wait HTTP/1.1\r\nHost: node\r\n" + AUTHORIZATION + "\r\n",
        "GET /wait?wait=1 HTTP/1.1\r\nHost: node\r\n" + AUTHORIZATION + "\r\n",
        "GET /stream HTTP/1.1\r\nHost: node\r\n" + AUTHORIZATION + "\r\n"
      })
  void hoardedConnectionsKeepNobodyOutAndCloseNoneOfAnotherToken(String said) throws IOException {
    serve((long) CONNECTIONS * CONNECTIONS * LARGE_BYTES);
    String save = "POST /save HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer other\r\n\r\n";
    Socket established = open(save);
    TestClient.readThrough(established, "xx");

    for (int i = 0; i < 3 * CONNECTIONS; i++) {
      open(said);
    }

    assertThat(save("honest", 10)).isEqualTo(200);
    established.getOutputStream().write(save.getBytes(UTF_8));
    assertThat(TestClient.readThrough(established, "xx")).startsWith("HTTP/1.1 200");
    assertThat(evictions("connection")).isGreaterThan(2 * CONNECTIONS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"greedy", "honest", "many-%d"})
  void unfinishedLargeUploadsGiveWayToASmallOne(String source) throws IOException {
    serve(HELD_BYTES);
    for (int i = 0; i < 8; i++) {
      upload("/save", source.formatted(i), BODY_BYTES, BODY_BYTES - 1);
    }
    await(() -> evictions("upload") >= 4);
    assertThat(save("honest", BODY_BYTES / 2)).isEqualTo(200);
  }

  @Test
  void manySmallUploadsGiveWayToALargeOneOnceTheyStall() throws IOException {
    serve(HELD_BYTES);
    List<Socket> uploads = new ArrayList<>();
    for (int i = 0; i < 21; i++) {
      uploads.add(upload("/save", "many-" + i, 201, 200));
    }
    await(() -> evictions("upload") == 1);
    assertThat(save("honest", BODY_BYTES)).isEqualTo(429);

    nowMs.addAndGet(2000);
    assertThat(save("honest", BODY_BYTES)).isEqualTo(200);
    Socket newest = uploads.get(uploads.size() - 1);
    newest.getOutputStream().write('x');
    assertThat(TestClient.readThrough(newest, "}")).contains("429", "Retry-After");
    uploads.get(0).getOutputStream().write('x');
    assertThat(TestClient.readThrough(uploads.get(0), "xx")).startsWith("HTTP/1.1 200");
  }

  @Test
  void oneSourceWhoseBatchesWaitToBeSavedLeavesRoomForOthers() throws IOException {
    serve(HELD_BYTES);
    for (int i = 0; i < 8; i++) {
      upload("/hang", "greedy", BODY_BYTES, BODY_BYTES);
    }
    await(() -> evictions("upload") == 6);
    assertThat(save("honest", BODY_BYTES)).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/large", "/stream"})
  void readersWhoDoNotReadHoldBoundedMemoryAndGiveWay(String path) throws IOException {
    serve(4L * LARGE_BYTES);
    for (int i = 0; i < 10; i++) {
      open("GET " + path + " HTTP/1.1\r\nHost: node\r\n" + AUTHORIZATION + "\r\n");
    }
    await(() -> evictions("reply") == 8);
    assertThat(save("honest", BODY_BYTES)).isEqualTo(200);
    nowMs.addAndGet(2000);
    assertThat(client.get("/large").body()).hasSize(LARGE_BYTES);
  }

  @Test
  void pagesShrinkWhenManyReadAtOnce() throws IOException {
    serve(HELD_BYTES);
    for (int i = 0; i < 32; i++) {
      open("GET /wait?wait=1 HTTP/1.1\r\nHost: node\r\n" + AUTHORIZATION + "\r\n");
    }
    await(() -> pageSizes.size() == 32);
    assertThat(pageSizes).startsWith(1000, 1000).endsWith(250);
  }

  @Test
  void requestsThatAreCostlyToDecodeAreCutShort() throws IOException {
    serve(HELD_BYTES);
    assertThat(client.converse("GET /ready HTTP/1.1\r\nHost: node\r\n" + "a:b\r\n".repeat(100)))
        .startsWith("HTTP/1.1 400");
    String chunked = "POST /save HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n\r\n";
    assertThat(client.converse(chunked + "1\r\nx\r\n".repeat(300))).startsWith("HTTP/1.1 401");
  }

  @Test
  void aLongPipelineIsAnsweredOneByOne() throws IOException {
    serve(HELD_BYTES);
    String last = "HEAD /ready HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n";
    String answers = client.converse(READY.repeat(500) + last);
    assertThat(answers.split("HTTP/1.1 200", -1)).hasSize(502);
    assertThat(answers).endsWith("\r\n\r\n");
  }

  private CompletableFuture<Reply> longPoll(Request request) {
    pageSizes.add(request.limit(1000, 1000));
    return never;
  }

  private static CompletableFuture<Reply> text(int bytes) {
    return now(Reply.ok("text/plain", "x".repeat(bytes).getBytes(UTF_8)));
  }

  private static <T> CompletableFuture<T> now(T value) {
    return CompletableFuture.completedFuture(value);
  }

  private Socket open(String text) throws IOException {
    sockets.add(client.open(text));
    return sockets.get(sockets.size() - 1);
  }

  /** Waits for the go-ahead, so that the server sees the uploads in this order. */
  private Socket upload(String path, String source, int announced, int sent) throws IOException {
    Socket socket =
        open(
            "POST %s HTTP/1.1\r\nHost: node\r\n%sSource: %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n"
                .formatted(path, AUTHORIZATION, source, announced));
    TestClient.readThrough(socket, "\r\n\r\n");
    socket.getOutputStream().write(new byte[sent]);
    return socket;
  }

  private int save(String source, int bytes) {
    return client.call("POST", "/save", "x".repeat(bytes), "Source", source).status();
  }

  private int evictions(String kind) {
    return (int)
        metrics
            .scrape(name -> name.startsWith("insitu_http_evictions"))
            .get(0)
            .getDataPoints()
            .stream()
            .filter(point -> kind.equals(point.getLabels().get("kind")))
            .mapToDouble(point -> ((CounterDataPointSnapshot) point).getValue())
            .sum();
  }

  private static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(Thread.interrupted()).isFalse();
      Thread.yield();
    }
  }
}
