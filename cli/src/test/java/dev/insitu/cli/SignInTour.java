package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.WaitUntilState;
import dev.insitu.cli.client.Nodes;
import dev.insitu.host.Folders;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import no.nav.security.mock.oauth2.MockOAuth2Server;
import no.nav.security.mock.oauth2.OAuth2Config;

/**
 * Signs in to the API, the command line and the console, at a provider that runs in this process.
 */
final class SignInTour implements AutoCloseable {
  private static final String ISSUER = "staff";
  private static final Map<String, Object> IVA =
      Map.of("email", "iva@example.com", "groups", List.of("canteen", "fraud"));

  /** No retry can begin between the renewal's end and the leaving. */
  private static final String LEAVE_AFTER_A_RENEWAL =
      """
      import('/console/openid.js').then(async (openid) => {
        sessionStorage.setItem('renew-at', 0);
        await openid.resume();
        dispatchEvent(new Event('pagehide'));
        return sessionStorage.getItem('refresh') !== null;
      })""";

  private final MockOAuth2Server provider = new MockOAuth2Server(new OAuth2Config(true));

  SignInTour() {
    provider.start(InetAddress.getLoopbackAddress(), 0);
  }

  JsonNode settings() {
    return Output.JSON.valueToTree(
        Map.of(
            "issuer",
            provider.issuerUrl(ISSUER).toString(),
            "clientId",
            "insitu",
            "roles",
            Map.of("rules", List.of("fraud"), "administer", List.of("platform"))));
  }

  private String token(String issuer, String audience, Map<String, Object> claims, long seconds) {
    return provider.issueToken(issuer, "7", audience, claims, seconds).serialize();
  }

  void useTheApi(String url) throws Exception {
    String good = token(ISSUER, "insitu", IVA, 3600);
    assertThat(new Caller(good, List.of(url)).get("/v1/me"))
        .isEqualTo(
            "{\"user\":\"iva@example.com\",\"rights\":[\"metrics\",\"read\",\"cases\",\"rules\"]}");
    assertThatThrownBy(() -> new Nodes(List.of(url), good, null).get("/v1/tokens"))
        .hasMessageContaining("administer");

    List<String> groups = new ArrayList<>(List.of("fraud"));
    IntStream.range(0, 400).forEach(i -> groups.add(new UUID(0, i).toString()));
    String large =
        token(ISSUER, "insitu", Map.of("email", "iva@example.com", "groups", groups), 3600);
    assertThat(new Caller(large, List.of(url)).get("/v1/me")).contains("iva@example.com");

    String[] parts = good.split("\\.", -1);
    String wider =
        token(ISSUER, "insitu", Map.of("email", "iva@example.com", "groups", "platform"), 3600)
            .split("\\.", -1)[1];
    String unsigned =
        Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString("{\"alg\":\"none\"}".getBytes(UTF_8));
    Map.of(
            token(ISSUER, "another-program", IVA, 3600),
            "aud",
            token(ISSUER, "insitu", IVA, -3600),
            "Expired",
            token("strangers", "insitu", IVA, 3600),
            "not valid",
            parts[0] + "." + wider + "." + parts[2],
            "signature",
            unsigned + "." + wider + ".",
            "the cluster's tokens",
            token(ISSUER, "insitu", Map.of("groups", "fraud"), 3600),
            "email",
            token(
                ISSUER,
                "insitu",
                Map.of("email", "x@example.com", "email_verified", false, "groups", "fraud"),
                3600),
            "not verified",
            token(ISSUER, "insitu", Map.of("email", "x@example.com"), 3600),
            "names no group")
        .forEach(
            (token, reason) ->
                assertThatThrownBy(() -> new Nodes(List.of(url), token, null).get("/v1/rules"))
                    .isInstanceOf(Nodes.Refused.class)
                    .hasMessageContaining(reason));
  }

  void useTheConsoleAndTheCommandLine(String url, Path home) throws Exception {
    try (Browser browser =
        new Browser(url, provider.issuerUrl(ISSUER).toString(), "http://127.0.0.1:")) {
      Page page = browser.page;
      signInToTheConsole(browser);

      Object first = page.evaluate("sessionStorage.token");
      reloadWhenDue(page);
      page.locator("#search-view").waitFor();
      assertThat(page.evaluate("sessionStorage.token")).as("the renewed token").isNotEqualTo(first);

      Process login = command(home, "login", "--url", url, "--port", "0");
      try {
        BufferedReader lines = login.inputReader(UTF_8);
        page.navigate(
            lines.lines().filter(line -> line.startsWith("http")).findFirst().orElseThrow());
        signIn(page);
        assertThat(lines.lines()).contains("Signed in as iva@example.com.");
      } finally {
        login.destroyForcibly();
      }
    }
    File session = Folders.list(home.resolve("insitu/sessions")).get(0).toFile();
    ObjectNode expired =
        ((ObjectNode) Output.JSON.readTree(session))
            .put("expires_ms", 0)
            .put("id_token", "expired");
    Output.JSON.writeValue(session, expired);
    assertThat(outputOf(command(home, "rules", "list", "--url", url))).contains("premium_roaming");
    assertThat(outputOf(command(home, "rules", "list", "--url", url + "/elsewhere")))
        .contains("needs a token");
    assertThat(command(home, "logout", "--url", url).waitFor()).isZero();
    assertThat(outputOf(command(home, "rules", "list", "--url", url))).contains("needs a token");
  }

  void renewThroughAFailure(String url) throws IOException {
    try (Browser browser = new Browser(url, provider.issuerUrl(ISSUER).toString())) {
      Page page = browser.page;
      signInToTheConsole(browser);
      Object first = page.evaluate("sessionStorage.token");
      AtomicInteger renewals = new AtomicInteger();
      page.route(
          "**/token",
          route -> {
            if (renewals.incrementAndGet() > 1) {
              route.resume();
              return;
            }
            route.fulfill(
                new com.microsoft.playwright.Route.FulfillOptions()
                    .setStatus(503)
                    .setHeaders(Map.of("Access-Control-Allow-Origin", "*"))
                    .setBody("{\"error\": \"temporarily_unavailable\"}"));
          });

      reloadWhenDue(page);
      page.waitForCondition(() -> !first.equals(page.evaluate("sessionStorage.token")));

      assertThat(renewals).hasValueGreaterThan(1);
      assertThat(
              page.evaluate(
                  "import('/console/api.js').then(api => api.get('v1/me')).then(me => me.user)"))
          .isEqualTo("iva@example.com");

      page.route("**/token", Route::abort);
      assertThat(page.evaluate(LEAVE_AFTER_A_RENEWAL))
          .as("the next page gets the refresh token")
          .isEqualTo(true);
    }
  }

  /** A refresh token may be good only once, so none is sent by two pages. */
  void reloadAndCopyTheTab(String url) throws IOException {
    try (Browser browser = new Browser(url, provider.issuerUrl(ISSUER).toString())) {
      Page page = browser.page;
      signInToTheConsole(browser);
      List<String> renewals = new ArrayList<>();
      page.context()
          .route(
              "**/token",
              route -> {
                String form = String.valueOf(route.request().postData());
                if (!form.contains("grant_type=refresh_token")) {
                  route.resume();
                } else {
                  // It is never answered.
                  renewals.add(form);
                }
              });
      List<String> silentVisits = new ArrayList<>();
      Predicate<String> isSilent = address -> address.contains("prompt=none");
      Consumer<Route> knowsTheUser =
          route -> {
            silentVisits.add(route.request().url());
            route.resume(
                new Route.ResumeOptions()
                    .setMethod("POST")
                    .setHeaders(Map.of("Content-Type", "application/x-www-form-urlencoded"))
                    .setPostData(
                        "username=7&claims="
                            + URLEncoder.encode(Output.JSON.valueToTree(IVA).toString(), UTF_8)));
          };
      page.route(isSilent, knowsTheUser);
      page.context().route(isSilent, knowsTheUser);

      page.reload();
      page.locator("#search-view").waitFor();
      assertThat(renewals).as("renewals of a fresh token").isEmpty();
      assertThat(silentVisits).isEmpty();

      String first = tokenOf(page);
      Page copy = page.waitForPopup(() -> page.evaluate("void open(location.href)"));
      copy.setDefaultTimeout(TestCluster.TIMEOUT_MS);
      awaitAnotherToken(copy, first);
      assertThat(silentVisits).hasSize(1);
      copy.close();

      reloadWhenDue(page);
      page.waitForCondition(() -> !renewals.isEmpty());
      page.reload(new Page.ReloadOptions().setWaitUntil(WaitUntilState.COMMIT));
      awaitAnotherToken(page, first);
      assertThat(silentVisits).hasSize(2);
      assertThat(page.url()).isEqualTo(url + "/#search");
    }
  }

  private static String tokenOf(Page page) {
    return (String) page.evaluate("sessionStorage.token");
  }

  private static void awaitAnotherToken(Page page, String old) {
    page.locator("#search-view").waitFor();
    assertThat(tokenOf(page)).isNotEqualTo(old);
  }

  private static void reloadWhenDue(Page page) {
    page.evaluate("sessionStorage.setItem('renew-at', 0)");
    page.reload();
  }

  private static void signInToTheConsole(Browser browser) throws IOException {
    Page page = browser.page;
    // The provider's own form would fetch its fonts and styles from the internet.
    page.route(
        address -> address.contains("/authorize"),
        route -> {
          if (route.request().method().equals("GET")) {
            route.fulfill(
                new com.microsoft.playwright.Route.FulfillOptions()
                    .setContentType("text/html")
                    .setBody(
                        "<form method=post><input name=username value=7><input name=claims><button>Go</button></form>"));
          } else {
            route.resume();
          }
        });
    browser.open("search");
    page.locator("#single-sign-on").waitFor();
    browser.photograph("single-sign-on");
    page.locator("#single-sign-on").click();
    signIn(page);
    page.locator("#search-view").waitFor();
    assertThat(page.url()).isEqualTo(browser.address + "/#search");
  }

  private static void signIn(Page page) throws IOException {
    assertThat(page.locator("[name=username]").inputValue()).isEqualTo("7");
    assertThat(page.url()).contains("code_challenge_method=S256");
    page.locator("[name=claims]").fill(Output.JSON.writeValueAsString(IVA));
    page.locator("button").click();
  }

  private static String outputOf(Process process) throws IOException {
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }

  private static Process command(Path home, String... arguments) throws IOException {
    List<String> words =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Insitu.class.getName()));
    words.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(words).redirectErrorStream(true);
    builder.environment().put("XDG_CONFIG_HOME", home.toString());
    builder.environment().remove("INSITU_TOKEN");
    return builder.start();
  }

  @Override
  public void close() {
    provider.shutdown();
  }
}
