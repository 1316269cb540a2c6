package dev.insitu.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import java.io.IOException;
import java.nio.file.Files;
import org.assertj.core.api.Assertions;

/** Takes cases from their first alert to a verdict. */
final class CaseTour {
  private static final String PHONE = "+385930000001";
  private static final String MARKUP = "<img src=x onerror=alert(1)> čćž\n=1+1";

  private final TestCluster cluster;
  private final Browser browser;
  private final Page page;
  private final Locator card;

  CaseTour(TestCluster cluster, Browser browser) {
    this.cluster = cluster;
    this.browser = browser;
    page = browser.page;
    card = page.locator(".case:visible");
  }

  void goFromAnAlertToItsCase() throws Exception {
    PlantedCalls planted = new PlantedCalls(cluster);
    planted.calls(
        PHONE,
        "+88213",
        "0,s0,%s,%s,3,0,0.85",
        "500,s0,%s,%s,900,0.99,true",
        "900,s1,%s,%s,840,0.99,true",
        "1300,s2,%s,%s,910,0.99,true");
    browser.open("alert?offset=" + planted.recordsOf(PHONE, 2).get(0).get("offset"));
    cluster.run("lists", "put", "barred", cluster.file("barred.txt", "+1\n"));
    page.click("#alert-evidence a:has-text('Its cases')");
    page.click("#cases a.row");
    assertThat(card.locator(".case-alerts")).containsText("premium_roaming");
    assertThat(card.locator(".case-alerts")).containsText("probe_then_pump");
  }

  void keepADraftAndCommentOnceThoughTheAnswerIsLost() throws IOException {
    card.locator("textarea").fill(MARKUP);
    click("Take it");
    assertThat(card.locator(".deed")).hasCount(1);
    page.reload();
    assertThat(card.locator("textarea")).hasValue(MARKUP);

    page.route(
        "**/v1/cases/" + idOf(PHONE),
        route -> {
          route.fetch();
          route.abort();
        },
        new Page.RouteOptions().setTimes(1));
    click("Comment");
    assertThat(card.locator("blockquote")).hasText(MARKUP);
    assertThat(card.locator("textarea")).isEmpty();
    Assertions.assertThat(cluster.run("cases", "show", idOf(PHONE)).out()).containsOnlyOnce("čćž");
  }

  void learnThatAColleagueWasFaster() throws IOException {
    cluster.run("cases", "close", idOf(PHONE), "fraud", "-m", "The customer denies these calls.");
    card.locator("textarea").fill("a test phone");
    click("Close as a false alarm");
    assertThat(card.locator(".problem")).containsText("changed this case meanwhile");
    assertThat(card.locator("h2 .pill")).hasText("fraud");
    assertThat(card.locator("textarea")).hasValue("a test phone");
    Assertions.assertThat(cluster.attempt("cases", "close", idOf(PHONE), "false-alarm").err())
        .contains("closed as fraud", "--force");

    click("Reopen");
    assertThat(page.locator("#cases .pill")).hasText("open");
    click("Close as fraud");
    assertThat(page.locator("#cases .pill")).hasText("fraud");
  }

  void barThePhoneWithOneClick() throws IOException {
    click("barred");
    assertThat(card).containsText("put the key on barred");
    Assertions.assertThat(cluster.run("lists", "show", "barred", PHONE).out())
        .contains("case " + idOf(PHONE));
  }

  void seeEachRulesPrecision() throws IOException {
    for (JsonNode open :
        cluster.run("cases", "--rule", "probe_then_pump", "--newest", 3, "--json").lines()) {
      cluster.run("cases", "close", open.get("id"), "false_alarm");
    }
    Assertions.assertThat(cluster.run("cases", "precision").out())
        .containsPattern("probe_then_pump +\\d+ +1 +3 +25.0%");
    browser.open("rules");
    assertThat(page.locator("#rule-list")).containsText("precision 25.0% in 4 closed cases");
    browser.open("cases?status=all&id=" + idOf(PHONE));
    assertThat(page.locator("#precision")).containsText("25.0%");
    assertThat(page.locator("#cases a.row")).hasCount(50);
    browser.photograph("cases");
  }

  void turnPagesAndExport() throws IOException {
    String first = page.locator("#cases .key").first().textContent();
    page.click("#cases a:has-text('Next')");
    assertThat(page.locator("#cases .key").first()).not().hasText(first);

    cluster.run("cases", "assign", idOf("=1+1"), "@SUM(A1)");
    String file = Files.readString(page.waitForDownload(() -> page.click("#cases-export")).path());
    Assertions.assertThat(file)
        .contains("\"'=1+1\",open,\"'@SUM(A1)\"", "\"'" + PHONE + "\",fraud")
        .isEqualTo(cluster.run("cases", "--status", "all", "--worst-first", "--csv").out());
  }

  void openACaseOnAPhone() throws IOException {
    browser.beNarrow();
    browser.open("cases?key=+385930000002");
    page.click("#cases button:has-text('Open a case')");
    assertThat(card).containsText("opened it");
    browser.open("cases?assignee=nobody");
    assertThat(page.locator("#cases a.row")).hasCount(50);
    browser.photograph("phone-cases");
    browser.open("case?id=" + idOf(PHONE));
    assertThat(card.locator("h2 .key")).hasText(PHONE);
    browser.photograph("phone-case");
  }

  void workThroughAFailover() throws Exception {
    String phone = "+385930000003";
    PlantedCalls planted = new PlantedCalls(cluster);
    planted.fraud(phone, "+88214");
    planted.recordsOf(phone, 1);
    cluster.run("cases", "comment", idOf(phone), "while c0 is dead");
    browser.open("case?id=" + idOf(phone));
    click("Close as fraud");
    assertThat(card.locator("h2 .pill")).hasText("fraud");
    assertThat(card.locator("blockquote")).hasText("while c0 is dead");
  }

  private void click(String title) {
    card.locator("button:text-is('" + title + "')").click();
  }

  private long idOf(String key) throws IOException {
    return cluster.run("cases", "--key", key, "--json").json().get("id").asLong();
  }
}
