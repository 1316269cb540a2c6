package dev.insitu.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.util.stream.Collectors.joining;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.assertions.LocatorAssertions;
import dev.insitu.cli.client.Nodes;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;

/** Sees how the cluster is doing while parts of it fail. */
final class StatusTour {

  private final TestCluster cluster;
  private final Browser browser;
  private final Page page;
  private final PlantedCalls planted;

  StatusTour(TestCluster cluster, Browser browser) {
    this.cluster = cluster;
    this.browser = browser;
    this.page = browser.page;
    this.planted = new PlantedCalls(cluster);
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
    assertThat(page.locator("#sites .good")).hasCount(0);
    page.unroute(call);
    assertThat(page.locator("#health")).containsText("sites reachable");
  }

  void seeWhetherTheStandbyIsWarm() {
    assertThat(page.locator("#teams")).containsText("is warm, and");
    browser.photograph("standby");
    String call = "**/v1/overview*";
    page.route(
        call,
        route ->
            route.fulfill(
                new Route.FulfillOptions()
                    .setBody(route.fetch().text().replace("\"warm\"", "\"copying\""))));
    assertThat(page.locator("#teams .pending")).hasText("copying");
    assertThat(page.locator("#health")).containsText("no warm standby");
    page.unroute(call);
    assertThat(page.locator("#health")).not().containsText("no warm standby");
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

  /**
   * Asking for a key's verdict pulls its calls, so its window is known to involve s2. The key sorts
   * before those of earlier tests, as the console shows only the first pending windows.
   */
  void seeACutSite() throws IOException, InterruptedException {
    Locator rule = page.locator("#rule-states li:has-text('premium_roaming')");
    planted.calls(
        "+385022222222", "+88216000002", "0,s2,%s,%s,2400,0.7,true", "1,s0,%s,%s,900,0.99,true");
    new Nodes(List.of(browser.address), cluster.processes().token(), null)
        .get("/v1/rules/premium_roaming/keys/+385022222222");
    cluster.processes().cut("s2");
    assertThat(rule).containsText("pending");
    assertThat(rule).containsText("can't reach s2");
    assertThat(page.locator("#sites .poor")).hasAttribute("aria-label", "s2: unreachable");
    Assertions.assertThat(cluster.attempt("status").exitCode()).isEqualTo(Failures.FOUND_WANTING);

    planted.calls("+385022222222", "+88216000002", "0,s1,%s,%s,900,0.99,true");
    assertThat(page.locator("#pending li:has-text('+385022222222')").first())
        .containsText("waits for s2");
    browser.photograph("cut");

    cluster.processes().heal("s2");
    assertThat(rule).containsText("live");
    assertThat(page.locator("#sites .good")).hasCount(TestCluster.SITES);
    assertThat(page.locator("#pending li")).hasCount(0);
  }

  void seeDeadMachines(String coordinator, String member) {
    assertThat(page.locator("#health")).containsText("3 of 3 sites reachable · 2 machines down");
    assertThat(page.locator("#health .good")).hasCount(0);
    assertThat(page.locator("#machines li:has(.down)"))
        .containsText(new String[] {coordinator, member});
    assertThat(page.locator("#sites .fair")).hasAttribute("aria-label", "s1: 1 down");
    browser.photograph("dead-machines");
  }

  /** The pages are made up, as pending windows come and go. */
  void turnThePagesOfThePendingList() {
    String call = "**/v1/pending*";
    String list =
        "{\"windows\": [{\"rule\": \"r\", \"key\": \"%s\", \"end\": 1, \"reason\": \"evaluating\"}]%s}";
    page.route(
        call,
        route ->
            route.fulfill(
                new Route.FulfillOptions()
                    .setBody(
                        route.request().url().endsWith("after=more")
                            ? list.formatted("second", "")
                            : list.formatted("first", ", \"next\": \"more\""))));
    page.click("#pending-pages button:has-text('Next')");
    assertThat(page.locator("#pending .key")).hasText("second");
    page.click("#pending-pages button:has-text('Previous')");
    assertThat(page.locator("#pending .key")).hasText("first");
    page.unroute(call);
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
    assertThat(page.locator("#site-worst")).hasText("s137");
    page.fill("#site-filter", "s212");
    assertThat(page.locator("#site-detail")).containsText("s212: lag 1.2 s");
    page.fill("#site-filter", "");
    page.locator("#sites button").first().press("ArrowDown");
    assertThat(page.locator("#site-detail")).containsText("s20:");
    page.click("#lenses button:has-text('Clock')");
    assertThat(page.locator("#sites .poor")).hasCount(4);
    page.click("#lenses button:has-text('Lag')");
    assertThat(page.locator("#sites .fair")).hasCount(8);
    browser.photograph("400-sites");
    browser.beNarrow();
    browser.photograph("phone-400-sites");
  }
}
