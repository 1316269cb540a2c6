package dev.insitu.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.oauth2.sdk.RefreshTokenGrant;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.insitu.cli.Output;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The provider's first token has expired, and each of its refresh tokens is good once. */
@Timeout(120)
class SessionTest {
  private static final List<String> URLS = List.of("https://coordinator.invalid");

  @TempDir Path home;
  private final AtomicInteger grants = new AtomicInteger();
  private HttpServer provider;
  private volatile boolean renewsIdToken = true;
  private volatile long delayMs;
  private final AtomicInteger outages = new AtomicInteger();

  /** Another command, which asks for the token once its input ends. */
  public static void main(String[] home) throws IOException {
    Session session = sessionIn(home[0]);
    System.out.println("ready");
    System.in.readAllBytes();
    session.token();
  }

  @BeforeEach
  void signIn() throws IOException {
    provider = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    provider.createContext("/", this::grant);
    provider.start();
    Session.begin(
        URLS,
        Map.of("XDG_CONFIG_HOME", home.toString()),
        URI.create("http://127.0.0.1:" + provider.getAddress().getPort()),
        "insitu",
        new RefreshTokenGrant(new RefreshToken("r0")));
  }

  @AfterEach
  void stop() {
    provider.stop(0);
  }

  @Test
  void aRenewalWithoutAnIdTokenGoesOnWithTheAccessToken() throws IOException {
    renewsIdToken = false;

    assertThat(sessionIn(home.toString()).token()).isEqualTo(jwt(1));
  }

  @Test
  void aCallOutlastsAPassingFailureOfTheProvider() throws Exception {
    provider.createContext(
        "/v1/me",
        exchange ->
            reply(
                exchange, 200, '"' + exchange.getRequestHeaders().getFirst("Authorization") + '"'));
    String url = "http://127.0.0.1:" + provider.getAddress().getPort();
    Nodes nodes = new Nodes(List.of(url, url), sessionIn(home.toString())::token, null);
    outages.set(1);

    assertThat(nodes.get("/v1/me").asText()).isEqualTo("Bearer " + jwt(1));
  }

  private static void reply(HttpExchange exchange, int status, String json) throws IOException {
    exchange.getResponseHeaders().add("Content-Type", "application/json");
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(json.getBytes(UTF_8));
    exchange.close();
  }

  @Test
  void twoCommandsAtOnceRenewOnce() throws Exception {
    delayMs = 3_000;
    Process other =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                SessionTest.class.getName(),
                home.toString())
            .start();
    try {
      assertThat(other.inputReader(UTF_8).readLine()).isEqualTo("ready");
      other.getOutputStream().close();

      assertThat(sessionIn(home.toString()).token()).isEqualTo(jwt(1));
      assertThat(other.waitFor()).isZero();
      assertThat(grants).hasValue(2);
    } finally {
      other.destroyForcibly();
    }
  }

  private static Session sessionIn(String home) throws IOException {
    return Session.find(URLS, Map.of("XDG_CONFIG_HOME", home)).orElseThrow();
  }

  private void grant(HttpExchange exchange) throws IOException {
    if (outages.getAndDecrement() > 0) {
      reply(exchange, 503, "{\"error\": \"temporarily_unavailable\"}");
      return;
    }
    int number = grants.getAndIncrement();
    boolean good =
        new String(exchange.getRequestBody().readAllBytes(), UTF_8)
            .contains("refresh_token=r" + number);
    ObjectNode answer =
        Output.JSON
            .createObjectNode()
            .put("token_type", "Bearer")
            .put("access_token", jwt(number))
            .put("refresh_token", "r" + (number + 1));
    if (renewsIdToken) {
      answer.put("id_token", jwt(number));
    }
    new CompletableFuture<>().completeOnTimeout("", delayMs, TimeUnit.MILLISECONDS).join();
    reply(exchange, good ? 200 : 400, good ? answer.toString() : "{\"error\":\"invalid_grant\"}");
  }

  private static String jwt(int number) {
    String claims = "{\"aud\":\"insitu\",\"exp\":" + (1 + number * 9_000_000_000L) + "}";
    return Base64URL.encode("{\"alg\":\"RS256\"}") + "." + Base64URL.encode(claims) + ".c2ln";
  }
}
