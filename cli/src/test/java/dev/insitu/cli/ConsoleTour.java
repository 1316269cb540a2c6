package dev.insitu.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.util.stream.Collectors.joining;

import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.assertions.LocatorAssertions;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import dev.insitu.cli.client.Nodes;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;

/** Uses the console in a real browser, and leaves pictures of it in target/screenshots. */
final class ConsoleTour implements AutoCloseable {
  private static final String HEADER = "time,site,caller,callee,duration,premium,abroad\n";
  private static final String MARKUP = "<img src=x onerror=alert(1)><script>alert(2)</script>";

  private final TestCluster cluster;
  private final String address;
  private final Playwright playwright;
  private final Page page;
  private final List<String> complaints = new ArrayList<>();

  ConsoleTour(TestCluster cluster, Path chromium) throws IOException {
    this.cluster = cluster;
    // The last coordinator is seldom the active one, so the overview has to cross a link.
    address = cluster.processes().node("c2").url();
    playwright =
        Playwright.create(
            new Playwright.CreateOptions().setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1")));
    page =
        playwright
            .chromium()
            .launch(new BrowserType.LaunchOptions().setExecutablePath(chromium))
            .newPage();
    page.setViewportSize(1440, 900);
    page.setDefaultTimeout(TestCluster.TIMEOUT_MS);
    PlaywrightAssertions.setDefaultAssertionTimeout(TestCluster.TIMEOUT_MS);
    page.onPageError(complaints::add);
    page.onDialog(dialog -> complaints.add("a script opened a dialog"));
    page.onConsoleMessage(
        message -> {
          if (message.type().equals("error")
              && !message.text().contains("responded with a status")) {
            complaints.add(message.text());
          }
        });
    page.onRequest(
        request -> {
          if (!request.url().startsWith(address)) {
            complaints.add("fetched " + request.url());
          }
        });
  }

  static Optional<Path> findChromium() {
    Stream<Path> onPath =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .flatMap(
                folder -> Stream.of(Path.of(folder, "chromium"), Path.of(folder, "google-chrome")));
    return Stream.concat(Stream.ofNullable(System.getenv("CHROMIUM")).map(Path::of), onPath)
        .filter(Files::isExecutable)
        .findFirst();
  }

  /** Script errors, breaches of the content security policy, and fetches from elsewhere. */
  List<String> complaints() {
    return complaints;
  }

  void signIn() throws IOException {
    String policy = page.navigate(address + "/#token=wrong").headerValue("Content-Security-Policy");
    Assertions.assertThat(policy).contains("default-src 'none'").doesNotContain("unsafe");
    assertThat(page.locator("#sign-in-problem")).containsText("not a token");
    assertThat(page).hasURL(address + "/");
    page.fill("#token", cluster.processes().token());
    page.click("#sign-in button");
    assertThat(page.locator("#health")).containsText("3 of 3 sites reachable");
  }

  void followAFraudToItsEvidence() throws IOException {
    plant("+385911234567", "+88216000001");
    open("+385911234567");
    assertThat(page.locator("#evidence h2")).containsText("91.2%");
    assertThat(page.locator("#timeline text"))
        .hasText(new String[] {"s0", "0.97", "s1", "0.95", "s2", "0.99"});
    assertThat(page.locator("#evidence tbody td:last-child"))
        .hasText(new String[] {"0.0%", "0.0%", "91.2%"});
    assertThat(page.locator("#traffic canvas")).isVisible();
    photograph("fraud");
  }

  void seeEachStepOfAPattern() throws IOException {
    plant(
        "+385913333333",
        "+88216000003",
        "0,s0,%s,%s,3,0.01,0.9",
        "20000,s1,%s,%s,700,0.97,0.1",
        "40000,s1,%s,%s,700,0.97,0.1");
    open("+385913333333");
    assertThat(page.locator("#evidence h2")).containsText("84.6%");
    assertThat(page.locator("#evidence tbody td:last-child"))
        .hasText(new String[] {"0.0%", "0.0%", "84.6%"});
    photograph("pattern");
  }

  /** A few of 5,000 callers prove nothing by themselves, which is no probability to show. */
  void seeNoZeroUnderAnAlertWithPartOfItsEvents() throws IOException {
    String rows =
        IntStream.range(0, 5_000)
            .mapToObj(i -> "0,s%d,+38592%05d,+88216000004,30,true,0\n".formatted(i % 3, i))
            .collect(joining());
    cluster.run("send", "--end-now", cluster.file("planted.csv", HEADER + rows));
    open("+88216000004");
    assertThat(page.locator("#evidence")).containsText("only some of its window's events");
    assertThat(page.locator("#evidence table")).not().containsText("%");
    assertThat(page.locator("#rise")).hasCount(0);
    photograph("partial");
  }

  void seeThatThePendingListIsUnknownWhileItsCallFails() {
    String call = "**/v1/pending*";
    page.route(
        call, route -> route.fulfill(new Route.FulfillOptions().setStatus(503).setBody("{}")));
    assertThat(page.locator("#pending")).containsText("not known now");
    page.unroute(call);
    assertThat(page.locator("#pending")).not().containsText("not known now");
  }

  void seeThatThePageIsOutOfDateWhileItsCoordinatorIsSilent() {
    String call = "**/v1/overview*";
    page.route(call, unanswered -> {});
    assertThat(page.locator("#health"))
        .containsText(
            "Out of date", new LocatorAssertions.ContainsTextOptions().setTimeout(25_000));
    page.unroute(call);
    assertThat(page.locator("#health")).containsText("sites reachable");
  }

  void seeThePendingListKeptBehindTheRules() {
    String call = "**/v1/pending*";
    String list =
        "{\"windows\": [{\"rule\": \"r\", \"key\": \"held\", \"end\": 1, \"reason\": \"evaluating\"}]}";
    page.click("nav a[href='#rules']");
    page.route(call, route -> route.fulfill(new Route.FulfillOptions().setBody(list)));
    assertThat(page.locator("#pending")).containsText("held");
    page.unroute(call);
    page.click("nav a[href='#watch']");
    assertThat(page.locator("#pending")).not().containsText("held");
  }

  void readALongDecimalExactly() {
    String amount = "1234567890123456.78";
    String event = "{\"seq\": 1, \"amount\": " + amount + "}";
    page.route("**/v1/example", route -> route.fulfill(new Route.FulfillOptions().setBody(event)));
    Object read =
        page.evaluate(
            "async () => String((await (await import(document.querySelector('script[type=module]').src.replace('main.js', 'api.js'))).get('v1/example')).amount)");
    Assertions.assertThat(read).isEqualTo(amount);
  }

  void seeMarkupAsText() throws IOException {
    plant(MARKUP, "<b>" + MARKUP);
    open(MARKUP);
    assertThat(page.locator("#evidence tbody")).containsText("<b>" + MARKUP);
    assertThat(page.locator("main img, main script, #evidence b")).hasCount(0);
    photograph("markup");
  }

  /**
   * Asking for a key's verdict pulls its calls, so its window is known to involve s2. The key sorts
   * before those of earlier tests, as the console shows only the first pending windows.
   */
  void seeACutSite() throws IOException, InterruptedException {
    Locator rule = page.locator("#rule-states li:has-text('premium_roaming')");
    plant("+385022222222", "+88216000002", "0,s2,%s,%s,2400,0.7,true", "1,s0,%s,%s,900,0.99,true");
    new Nodes(List.of(address), cluster.processes().token(), null)
        .get("/v1/rules/premium_roaming/keys/+385022222222");
    cluster.processes().cut("s2");
    assertThat(rule).containsText("pending");
    assertThat(rule).containsText("can't hear s2");
    assertThat(page.locator("#sites .poor")).hasAttribute("aria-label", "s2: unheard");
    Assertions.assertThat(cluster.attempt("status").exitCode()).isEqualTo(Failures.FOUND_WANTING);

    plant("+385022222222", "+88216000002", "0,s1,%s,%s,900,0.99,true");
    assertThat(page.locator("#pending li:has-text('+385022222222')").first())
        .containsText("waits for s2");
    photograph("cut");

    cluster.processes().heal("s2");
    assertThat(rule).containsText("live");
    assertThat(page.locator("#sites .good")).hasCount(TestCluster.SITES);
    assertThat(page.locator("#pending li")).hasCount(0);
  }

  void createARuleAfterAMistake() {
    String text =
        """
        CREATE RULE marathon ON calls
        PARTITION BY caller WITHIN 1 HOUR
        WHERE abroad
        HAVING SUM(duraton) > 20000
        WITH PROBABILITY >= 0.9;""";
    page.click("nav a:has-text('Rules')");
    page.fill("#rule-text", text);
    assertThat(page.locator("#rule-problem")).containsText("Line 4, column 12");
    assertThat(page.locator("#rule-marks mark")).hasText("duraton");
    assertThat(page.locator("#save-rule")).isDisabled();
    photograph("mistake");

    page.fill("#rule-text", text.replace("duraton", "duration"));
    assertThat(page.locator("#derived")).containsText("SUM(duration) must reach 20001");
    Assertions.assertThat(
            page.waitForRequest("**/v1/rules/marathon", () -> page.click("#save-rule")).headers())
        .containsKey("asked-at");
    assertThat(page.locator("#rule-outcome")).containsText("Version 1 applies from");
    assertThat(page.locator("#rule-list li:has-text('marathon')")).containsText("live");
    photograph("rule");
    Assertions.assertThat(cluster.run("rules", "list").out()).contains("marathon");
  }

  /** No test can start 1,200 processes, so this one answer is made up. */
  void seeFourHundredSites() {
    String site = "{\"name\":\"s%d\",\"reachable\":%s,\"lag_ms\":%d,\"clock_offset_ms\":%d}";
    String overview =
        IntStream.range(0, 400)
            .mapToObj(
                i ->
                    site.formatted(
                        i,
                        i != 137,
                        i == 137 ? 9000 : i % 53 == 0 ? 1200 : 300,
                        i % 100 == 0 ? -8000 : 4))
            .collect(joining(",", "{\"active\":\"west\",\"traffic\":[],\"sites\":[", "]}"));
    page.route(
        "**/v1/overview*", call -> call.fulfill(new Route.FulfillOptions().setBody(overview)));
    page.click("nav a:has-text('Watch')");
    assertThat(page.locator("#sites .good")).hasCount(399);
    page.click("#lenses button:has-text('Clock')");
    assertThat(page.locator("#sites .poor")).hasCount(4);
    page.click("#lenses button:has-text('Lag')");
    assertThat(page.locator("#sites .fair")).hasCount(8);
    photograph("400-sites");
  }

  @Override
  public void close() {
    photograph("last");
    playwright.close();
  }

  private void plant(String caller, String callee) throws IOException {
    plant(
        caller,
        callee,
        "0,s0,%s,%s,900,0.97,true",
        "95000,s1,%s,%s,840,0.95,true",
        "160000,s2,%s,%s,910,0.99,true");
  }

  private void plant(String caller, String callee, String... calls) throws IOException {
    String rows =
        Stream.of(calls).map(call -> call.formatted(caller, callee)).collect(joining("\n"));
    cluster.run("send", "--end-now", cluster.file("planted.csv", HEADER + rows));
  }

  private void open(String key) {
    page.locator("#alerts").getByText(key).first().click();
    assertThat(page.locator("#evidence h2 .key")).hasText(key);
  }

  private void photograph(String name) {
    page.screenshot(
        new Page.ScreenshotOptions().setPath(Path.of("target/screenshots", name + ".png")));
  }
}
