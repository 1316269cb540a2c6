package dev.insitu.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;

/** Searches more alerts than the start page shows. */
final class SearchTour {
  private static final int ALERTS = 240;
  private static final String RULE = "probe_then_pump";

  private final TestCluster cluster;
  private final Browser browser;
  private final Page page;
  private final Locator found;

  SearchTour(TestCluster cluster, Browser browser) {
    this.cluster = cluster;
    this.browser = browser;
    this.page = browser.page;
    this.found = page.locator("#found a.row");
  }

  /** A quarter of them have 96% and the others 92%, which no other alert of the rule reaches. */
  void plantAlerts() throws Exception {
    PlantedCalls planted = new PlantedCalls(cluster);
    planted.rows(IntStream.range(0, ALERTS).boxed().flatMap(SearchTour::probeThenPump));
    TestCluster.await(() -> alerts("--min-probability", "0.9", "--json").lines().size() == ALERTS);
  }

  private static Stream<String> probeThenPump(int i) {
    String caller = i == 0 ? "=1+1" : "+38597%07d".formatted(i);
    return Stream.of(
        "%d,s0,%s,+4411,3,0,%s".formatted(3000 * i, caller, i % 4 == 0 ? "0.96" : "0.92"),
        "%d,s1,%s,+8821%d,700,true,0".formatted(3000 * i + 500, caller, i),
        "%d,s1,%s,+8821%d,700,true,0".formatted(3000 * i + 900, caller, i));
  }

  void searchOnTheCommandLine() throws IOException {
    Assertions.assertThat(alerts("--min-probability", "0.96", "--json").lines())
        .hasSize(ALERTS / 4);
    Assertions.assertThat(alerts("--min-probability", "0.9", "--counts").out())
        .containsPattern(RULE + " +240 +.*█");

    Run newest = alerts("--newest", "3", "--json");
    Assertions.assertThat(newest.lines()).hasSize(3);
    String before = newest.lines().get(2).get("offset").asText();
    Assertions.assertThat(newest.err()).contains("--before " + before);
    Assertions.assertThat(alerts("--newest", "999", "--before", before, "--json").lines())
        .hasSize(alerts("--json").lines().size() - 3);
  }

  void searchAndTurnPages() {
    page.click("nav a:has-text('Search')");
    page.fill("#search-form [name=rule]", RULE);
    page.fill("#search-form [name=min_probability]", "95");
    page.click("#search-form button");
    assertThat(page.locator("#found-total")).hasText("60 alerts");
    assertThat(found).hasCount(50);
    assertThat(found.first()).containsText(Pattern.compile("20\\d\\d-\\d\\d-\\d\\d .* CES?T"));
    page.click("#found a:has-text('Older')");
    assertThat(found).hasCount(10);
    String key = found.first().locator(".key").textContent();
    found.first().click();
    assertThat(page.locator("#found-evidence h2 .key")).hasText(key);

    // The address holds the filters, the page and the chosen alert.
    page.reload();
    assertThat(found).hasCount(10);
    assertThat(page.locator("#search-form [name=min_probability]")).hasValue("95");
    assertThat(page.locator("#found-evidence h2 .key")).hasText(key);

    browser.open("search?key=+385970000001");
    assertThat(found).hasCount(1);
  }

  void zoomIntoAChart() {
    browser.open("search");
    assertThat(page.locator("#charts svg")).hasCount(3);
    found.first().click();
    assertThat(page.locator("#found-evidence .timeline")).isVisible();
    browser.photograph("search");
    page.locator("#charts svg a").nth(3).click();

    // A bar is half a minute, and an alert came every three seconds.
    assertThat(found).hasCount(10);
    assertThat(page.locator("#search-form [name=since]")).not().hasValue("");
    page.click("#search-form button");
    assertThat(page.locator("#found-total")).hasText("10 alerts");
  }

  void export() throws IOException {
    browser.open("search?rule=" + RULE + "&min_probability=0.9");
    assertThat(page.locator("#found-total")).hasText("240 alerts");
    String file = Files.readString(page.waitForDownload(() -> page.click("#export")).path());

    Assertions.assertThat(file)
        .contains("\"'=1+1\"", "\"'+385970000001\"", "probe pump pump")
        .hasLineCount(1 + ALERTS)
        .isEqualTo(alerts("--min-probability", "0.9", "--newest", "999", "--csv").out());
  }

  void tryAgainAfterAFailure() {
    String call = "**/v1/alerts/search?key=*";
    page.route(call, route -> route.fulfill(new Route.FulfillOptions().setStatus(500).setBody("")));
    browser.open("search?key=+385970000002");
    assertThat(page.locator("#found")).containsText("can't be shown");
    page.unroute(call);
    page.click("#found button:has-text('Try again')");
    assertThat(found).hasCount(1);
  }

  void searchOnAPhone() {
    browser.beNarrow();
    browser.open("search");
    assertThat(found).hasCount(50);
    browser.photograph("phone-search");
    found.first().click();
    assertThat(page.locator("#alert-evidence h2")).isInViewport();
    page.goBack();
    assertThat(found).hasCount(50);
  }

  private Run alerts(String... options) {
    return cluster.run(
        Stream.concat(List.of("alerts", "--rule", RULE).stream(), Stream.of(options)).toArray());
  }
}
