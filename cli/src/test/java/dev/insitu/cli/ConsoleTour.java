package dev.insitu.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import java.io.IOException;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;

/** Signs in, and reads alerts as they are raised. */
final class ConsoleTour {
  private static final String MARKUP = "<img src=x onerror=alert(1)><script>alert(2)</script>";

  private final TestCluster cluster;
  private final Browser browser;
  private final Page page;
  private final PlantedCalls planted;

  ConsoleTour(TestCluster cluster, Browser browser) {
    this.cluster = cluster;
    this.browser = browser;
    this.page = browser.page;
    this.planted = new PlantedCalls(cluster);
  }

  void signInWithADoubleClick() throws IOException {
    String policy =
        page.navigate(browser.address + "/#token=wrong").headerValue("Content-Security-Policy");
    Assertions.assertThat(policy).contains("default-src 'none'").doesNotContain("unsafe");
    assertThat(page.locator("#sign-in-problem")).containsText("not a token");
    assertThat(page).hasURL(browser.address + "/");
    page.fill("#token", cluster.processes().token());
    // Both clicks come before any answer can.
    page.locator("#sign-in button").evaluate("button => { button.click(); button.click(); }");
    assertThat(page.locator("#health")).containsText("3 of 3 sites reachable");
  }

  void followAFraudToItsEvidence() throws IOException {
    planted.fraud("+385911234567", "+88216000001");
    open("+385911234567");
    assertThat(page.locator("#evidence h2")).containsText("91.2%");
    assertThat(page.locator("#evidence .timeline text"))
        .hasText(new String[] {"s0", "0.97", "s1", "0.95", "s2", "0.99"});
    assertThat(page.locator("#evidence tbody td:last-child"))
        .hasText(new String[] {"0.0%", "0.0%", "91.2%"});
    assertThat(page.locator("#evidence .total"))
        .hasText(
            new String[] {
              "COUNT(DISTINCT site)2.91 needs at least 3",
              "SUM(duration)2,571.9 needs more than 2,400"
            });
    assertThat(page.locator("#evidence")).containsText("the window's 3 relevant events");
    assertThat(page.locator("#traffic canvas")).isVisible();
    browser.photograph("fraud");
  }

  void seeEachStepOfAPattern() throws IOException {
    planted.calls(
        "+385913333333",
        "+88216000003",
        "0,s0,%s,%s,3,0.01,0.9",
        "20000,s1,%s,%s,700,0.97,0.1",
        "40000,s1,%s,%s,700,0.97,0.1");
    open("+385913333333");
    assertThat(page.locator("#evidence h2")).containsText("84.6%");
    assertThat(page.locator("#evidence tbody td:last-child"))
        .hasText(new String[] {"0.0%", "0.0%", "84.6%"});
    assertThat(page.locator("#evidence tbody td:first-child"))
        .hasText(new String[] {"probe", "pump", "pump"});
    assertThat(page.locator("#alerts .key"))
        .hasText(new String[] {"+385913333333", "+385911234567"});
    browser.photograph("pattern");
  }

  /** A few of 5,000 callers prove nothing by themselves, which is no probability to show. */
  void seeNoZeroUnderAnAlertWithPartOfItsEvents() throws IOException {
    planted.rows(
        IntStream.range(0, 5_000)
            .mapToObj(i -> "0,s%d,+38592%05d,+88216000004,30,true,0".formatted(i % 3, i)));
    open("+88216000004");
    assertThat(page.locator("#evidence")).containsText("only some of its window's events");
    assertThat(page.locator("#evidence table")).not().containsText("%");
    assertThat(page.locator("#evidence .rising")).hasCount(0);
    assertThat(page.locator("#evidence .total")).containsText("5,000 needs at least 5,000");
    browser.photograph("partial");
  }

  void seeMarkupAsText() throws IOException {
    planted.fraud(MARKUP, "<b>" + MARKUP);
    open(MARKUP);
    assertThat(page.locator("#evidence tbody")).containsText("<b>" + MARKUP);
    assertThat(page.locator("main img, main script, #evidence td b")).hasCount(0);
    browser.photograph("markup");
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

  void readAnAlertOnAPhone() {
    browser.beNarrow();
    browser.photograph("phone-watch");
    page.locator("#alerts").getByText("+385911234567").click();
    assertThat(page.locator("#alert-evidence .totals")).isInViewport();
    browser.photograph("phone-alert");
  }

  private void open(String key) {
    page.locator("#alerts").getByText(key).first().click();
    assertThat(page.locator("#evidence h2 .key")).hasText(key);
  }
}
