package dev.insitu.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Runs backtests on a few frauds, and on a crowd of phones with one call each. */
final class BacktestTour {
  private static final int CROWD = 12_000;
  private static final String RULE =
      """
      CREATE RULE long_calls ON calls
      PARTITION BY caller WITHIN 10 MINUTES
      WHERE abroad
      HAVING SUM(duration) > 2400
      WITH PROBABILITY >= 0.8
      QUIET 10 MINUTES;""";
  private static final String MISTYPED = RULE.replace("2400", "24");

  private final TestCluster cluster;
  private final Browser browser;
  private final Page page;

  BacktestTour(TestCluster cluster, Browser browser) {
    this.cluster = cluster;
    this.browser = browser;
    this.page = browser.page;
    browser.open("rules");
  }

  static void plantCalls(TestCluster cluster) throws IOException {
    PlantedCalls calls = new PlantedCalls(cluster);
    calls.rows(
        IntStream.range(0, CROWD)
            .mapToObj(
                i ->
                    "%d,s%d,+38592%07d,+1,%d,0,0.%d"
                        .formatted(10 * i, i % 3, i, 25 + i % 200, 80 + i % 19)));
    calls.fraud("+385911111111", "+88216000001");
    calls.fraud("<b>bold</b>", "+88216000002");
  }

  void findTheLiveAlertsOnTheCommandLine() throws Exception {
    TestCluster.await(() -> cluster.alerts("premium_roaming").size() == 2);
    JsonNode outcome =
        cluster.run("rules", "backtest", TestCluster.RULES, "premium_roaming", "--json").json();

    assertThat(outcome.at("/result/exact").asBoolean()).isTrue();
    assertThat(outcome.at("/result/events").asInt()).isEqualTo(CROWD + 6);
    assertThat(outcome.get("records"))
        .map(BacktestTour::essence)
        .hasSize(2)
        .containsExactlyInAnyOrderElementsOf(
            cluster.alerts("premium_roaming").stream().map(BacktestTour::essence).toList());
    assertThat(outcome.at("/records/0/events/0").fieldNames())
        .toIterable()
        .containsExactly("site", "seq", "time", "caller", "duration", "premium");
    assertThat(cluster.run("rules", "backtest", TestCluster.RULES).out())
        .contains(
            "premium_roaming would have raised 2 alerts for 2 keys",
            "hot_number would have raised 0 alerts",
            "+385911111111")
        .containsPattern("2400 +2 +as written\\s+3000 +0");
  }

  private static String essence(JsonNode alert) {
    return "%s %s %.9f %s"
        .formatted(
            alert.get("key"),
            alert.get("end"),
            alert.get("probability").asDouble(),
            alert.get("event_count"));
  }

  void tryAListAndTwoStreams() throws IOException {
    cluster.run(
        "streams",
        "put",
        cluster.file("swaps.sql", "CREATE STREAM swaps (shop TEXT, caller TEXT);"));
    cluster.run("lists", "put", "hot", cluster.file("hot.txt", "+88216000001\n"));
    cluster.run(
        "send",
        "--end-now",
        "--stream",
        "swaps",
        cluster.file(
            "swaps.csv", "time,site,shop,caller\n0,s1,web,+385911111111\n0,s1,web,<b>bold</b>\n"));
    Path rule =
        cluster.file(
            "joined.sql",
            """
        CREATE RULE call_then_swap ON calls, swaps PARTITION BY caller WITHIN 1 HOUR PATTERN (dial swap)
        DEFINE dial ON calls AS callee IN LIST hot, swap ON swaps AS shop = 'web';""");

    JsonNode records = cluster.run("rules", "backtest", rule, "--json").json().get("records");

    assertThat(records).map(it -> it.get("key").asText()).containsExactly("+385911111111");
    assertThat(records.at("/0/events"))
        .map(
            it -> it.get("stream").asText() + it.path("callee").asText() + it.path("shop").asText())
        .containsOnly("calls+88216000001", "swapsweb");
  }

  void beToldOfMistakes() throws IOException {
    Path rule = cluster.file("long.sql", RULE);
    assertThat(cluster.attempt("rules", "backtest", rule, "--seconds", 901).err())
        .contains("from 1 to 900");
    assertThat(cluster.attempt("rules", "backtest", rule, "--since", "2200-01-01T00:00:00Z").err())
        .contains("than the present");
    Path elsewhere =
        cluster.file("elsewhere.sql", RULE.replace("ON calls", "ON calls AT SITES (s9)"));
    assertThat(cluster.attempt("rules", "backtest", elsewhere).err())
        .contains("s9, which is not a site");
  }

  void catchAMistypedThreshold() {
    tryInEditor(MISTYPED);
    assertThat(page.locator("#backtest-progress")).isVisible();
    browser.photograph("backtest-running");
    assertThat(page.locator(".headline")).hasText("12,002 alerts for 12,002 keys");
    assertThat(page.locator(".sweep [aria-current]"))
        .hasText(new String[] {"0.812,002", "2412,002"});
    page.click("#backtest-alerts button:has-text('Next')");
    assertThat(page.locator("#backtest-alerts h3")).containsText("51 to 100 of 12,002");
    browser.photograph("backtest-mistyped");

    page.fill("#rule-text", RULE);
    assertThat(page.locator("#backtest-stale")).hasText("of an earlier text");
    page.click("#try-rule");
    assertThat(page.locator(".headline")).hasText("2 alerts for 2 keys");
    assertThat(page.locator("#save-rule")).hasClass("primary");
    page.click("#backtest-alerts summary:has-text('<b>bold</b>')");
    assertThat(page.locator("#backtest-alerts [open] .total"))
        .containsText("2,650 needs more than 2,400");
    browser.photograph("backtest");
    browser.beNarrow();
    browser.photograph("phone-backtest");
    browser.beWide();
    assertThat(cluster.run("rules", "list").out() + cluster.run("alerts").out())
        .doesNotContain("long_calls");
  }

  void cancel() {
    tryInEditor(MISTYPED);
    page.click("#backtest-cancel");
    assertThat(page.locator("#backtest-summary")).containsText("it was cancelled");
    assertThat(page.locator("#backtest-progress")).isHidden();
  }

  void seeACutSiteNamed() throws Exception {
    cluster.processes().cut("s2");
    try {
      tryInEditor(MISTYPED);
      assertThat(page.locator(".headline")).hasText("8,002 alerts for 8,002 keys");
      assertThat(page.locator("#backtest-summary")).containsText("leaves out s2");
      browser.photograph("backtest-unheard");
    } finally {
      cluster.processes().heal("s2");
      TestCluster.await(() -> cluster.attempt("status").exitCode() == 0);
    }
  }

  /** The command first asks c0, and that a site's last member. The crowd takes seconds to fetch. */
  void loseTheCoordinatorAndAMember() throws Exception {
    Path rule = cluster.file("mistyped.sql", MISTYPED);
    CompletableFuture<Run> run =
        CompletableFuture.supplyAsync(() -> cluster.run("rules", "backtest", rule, "--json"));
    Thread.sleep(2_000);
    cluster.processes().kill("c0");
    cluster.processes().kill("s1c");

    assertThat(run.get().json().at("/result/exact").asBoolean())
        .as(run.get().json().get("result").toString())
        .isTrue();
    assertThat(run.get().json().get("records").findValuesAsText("key"))
        .doesNotHaveDuplicates()
        .hasSize(CROWD + 2);
  }

  /** As a load balancer would do it. */
  void beMovedToAnotherCoordinator() throws IOException {
    String other = cluster.processes().node("c1").url();
    tryInEditor(MISTYPED);
    assertThat(page.locator("#backtest-cancel")).isEnabled();
    page.route(
        "**/v1/backtests/**",
        route ->
            route.fulfill(
                new Route.FulfillOptions()
                    .setResponse(
                        route.fetch(
                            new Route.FetchOptions()
                                .setUrl(route.request().url().replace(browser.address, other))))));
    assertThat(page.locator(".headline")).hasText("12,002 alerts for 12,002 keys");
    assertThat(page.locator("#backtest-alerts h3")).containsText("1 to 50");
  }

  private void tryInEditor(String text) {
    page.fill("#rule-text", text);
    page.click("#try-rule");
  }
}
