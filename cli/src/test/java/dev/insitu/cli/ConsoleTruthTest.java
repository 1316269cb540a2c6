package dev.insitu.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Page;
import dev.insitu.cli.client.Nodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The console shows things as they are now, and acts only on what it shows. */
@Tag("slow")
@Timeout(300)
class ConsoleTruthTest {
  private static final String RULE =
      "CREATE RULE %s ON pay PARTITION BY buyer WITHIN 1 HOUR WHERE kind = '%1$s' HAVING COUNT(*) >= %d %s;\n";

  private static TestCluster cluster;
  private static Nodes coordinator;
  private static Browser browser;

  private Page page;

  @BeforeAll
  static void start(@TempDir Path root) throws Exception {
    String rules =
        "CREATE STREAM pay (buyer TEXT, kind TEXT);\nCREATE LIST barred;\n"
            + "CREATE TABLE caps (buyer TEXT PRIMARY KEY, cap DECIMAL(18, 4));\n"
            + RULE.formatted("barring", 1, "THEN ADD KEY TO LIST barred FOR 1 DAY")
            + RULE.formatted("grave", 1, "SEVERITY CRITICAL")
            + RULE.formatted("each", 1, "QUIET 0 SECONDS")
            + RULE.formatted("tried", 5, "")
            + "CREATE RULE brief ON pay PARTITION BY buyer WITHIN 1 SECOND WHERE kind = 'brief' HAVING COUNT(*) >= 1;";
    cluster = TestCluster.up(root, 1, rules);
    coordinator = cluster.node("c0");
    browser =
        new Browser(cluster.processes().node("c0").url(), cluster.processes().node("c1").url());
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.processes().close();
    if (browser != null) {
      browser.close();
    }
  }

  @BeforeEach
  void openATab() throws IOException {
    page = browser.newTab(cluster.processes().token());
  }

  @AfterEach
  void closeTheTab() {
    page.evaluate("localStorage.clear()");
    page.close();
  }

  @Test
  void anOfferToLiftABarEndsWithItsFalseAlarm() throws Exception {
    pay("a,barring");
    open("case?id=" + caseOf("a").get("id"));
    click("Close as a false alarm");
    assertThat(page.locator("#notices")).containsText("still on barred");
    click("It was fraud");
    assertThat(page.locator("#notices")).isEmpty();

    click("It was a false alarm");
    assertThat(page.locator("#notices")).containsText("still on barred");
    cluster.run("cases", "reopen", caseOf("a").get("id"));
    click("Take it off barred");
    assertThat(page.locator("#notices")).containsText("no longer a false alarm");
    assertThat(coordinator.get("/v1/lists/barred/a").has("expires_at")).isTrue();
  }

  @Test
  void aCaseShowsItsKeysBarAsItIsNowAndLiftsNoOther() throws Exception {
    pay("b,barring");
    cluster.run("cases", "close", caseOf("b").get("id"), "false_alarm");
    open("case?id=" + caseOf("b").get("id"));
    assertThat(page.locator(".case-bars")).containsText("on barred until");

    cluster.run("lists", "add", "barred", "b", "--reason", "by court order");
    click("Remove from barred");
    assertThat(page.locator(".case-bars")).containsText("Nothing was changed");
    assertThat(page.locator(".case-bars .actions")).containsText("for good, for “by court order”");
    click("Remove from barred");
    assertThat(page.locator(".case-bars")).containsText("on no list now");
    assertThat(cluster.run("lists", "show", "barred", "--entries").out().lines())
        .doesNotContain("b");
  }

  @Test
  void goingOnAtAnotherCoordinatorLeavesNoSignInBehind() throws IOException {
    String other = cluster.processes().node("c1").url();
    page.route(browser.address + "/v1/overview*", route -> route.abort());
    page.click("#health a:text-is('c1')");
    page.waitForURL(url -> url.startsWith(other));
    page.goBack();
    assertThat(page.locator("#sign-in")).isVisible();
  }

  @Test
  void aRevokedTokenLeadsToANewSignIn() throws Exception {
    page.close();
    JsonNode token = cluster.run("token", "add", "iva", "--role=read", "--json").json();
    page = browser.newTab(token.get("token").asText());
    cluster.run("token", "revoke", "iva");
    click("Sign in again");
    assertThat(page.locator("#sign-in")).isVisible();
  }

  @Test
  void ownShadowsMeetNoConflictAndShowTheirCost() throws Exception {
    cluster.run("rules", "put", "--shadow", cluster.file("r.sql", RULE.formatted("tried", 6, "")));
    open("rules?name=tried");
    assertThat(page.locator("#shadow pre")).containsText(">= 6");
    assertThat(page.locator("#rule-list")).containsText("has a shadow, which now takes");

    page.route("**/v1/rules?shadow=true", route -> route.abort());
    page.fill("#rule-text", RULE.formatted("tried", 7, ""));
    page.click("#shadow-rule");
    assertThat(page.locator("#rule-outcome")).containsText("Shadow version");
    click("Promote");
    assertThat(page.locator("#rule-outcome")).containsText("applies from");
    assertThat(coordinator.get("/v1/rules/tried").get("text").asText()).contains(">= 7");

    page.fill("#rule-text", RULE.formatted("tried", 8, ""));
    page.click("#shadow-rule");
    assertThat(page.locator("#rule-outcome")).containsText("Shadow version");
  }

  @Test
  void aTableShowsItsLastUploadAndAllItsDigits() throws Exception {
    open("tables?table=caps");
    for (String cap : List.of("x", "12345678901234.5678")) {
      page.setInputFiles(
          "#tables-view [type=file]",
          Path.of(cluster.file("c.csv", "buyer,cap\nc," + cap + "\n").toString()));
      click("Replace all rows");
      assertThat(page.locator("#notices p"))
          .containsText(new String[] {cap.equals("x") ? "Nothing was changed" : "has 1 row"});
    }
    assertThat(page.locator("#notices p")).hasCount(1);
    assertThat(page.locator("#table-rows td")).hasText(new String[] {"c", "12345678901234.5678"});
  }

  @Test
  void aBusyRuleHidesNoOthersAlert() throws Exception {
    pay("+38591,brief");
    TestCluster.await(
        () -> {
          pay("+38591,each");
          return caseOf("+38591").get("alerts").asInt() > 11;
        });
    open("search?key=%2B385 91");
    page.click("#found a:has-text('instead')");
    assertThat(page.locator("#found .key").first()).hasText("+38591");

    open("investigate?value=%2B38591");
    assertThat(page.locator(".verdict:has-text('brief')")).containsText("It was alerted for");
  }

  @Test
  void aLaterPageOfTheQueueTellsOfAWorseCase() throws Exception {
    pay(IntStream.range(0, 60).mapToObj(i -> "m" + i + ",each").toArray(String[]::new));
    open("cases");
    page.click("#cases a:text-is('Next')");
    assertThat(page.locator("#cases:not([aria-busy]) a:text-is('Worst')")).isVisible();
    pay("worst,grave");
    assertThat(page.locator("#cases .outdated")).containsText("has changed");
  }

  @Test
  void aNarrowWindowHasItsMenu() {
    page.setViewportSize(390, 844);
    assertThat(page.locator("nav").boundingBox().width).isGreaterThan(300);
  }

  private void click(String title) {
    page.click("button:text-is('" + title + "'):visible");
  }

  private void open(String place) {
    page.navigate(browser.address + "/#" + place);
  }

  /** Returns once each row's buyer has a case. */
  private static void pay(String... rows) throws Exception {
    String file = List.of(rows).stream().collect(Collectors.joining("\n", "buyer,kind\n", "\n"));
    cluster.run("send", "--stream=pay", "--site=s0", cluster.file("pay.csv", file));
    for (String row : rows) {
      TestCluster.await(() -> caseOf(row.substring(0, row.indexOf(','))).has("id"));
    }
  }

  private static JsonNode caseOf(String key) throws Exception {
    return coordinator.get("/v1/cases?key=" + Nodes.segment(key)).at("/cases/0");
  }
}
