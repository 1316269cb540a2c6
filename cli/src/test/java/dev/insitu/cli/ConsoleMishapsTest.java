package dev.insitu.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.BoundingBox;
import dev.insitu.cli.client.Nodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The console with pasted keys, slow and lost answers, second tabs, and colleagues at work. */
@Tag("slow")
@Timeout(300)
class ConsoleMishapsTest {
  private static final String RULES =
      """
      CREATE STREAM pay (buyer TEXT, agent TEXT, mail TEXT, amount INT);
      CREATE STREAM visit (guest TEXT, odd UNCERTAIN BOOLEAN);
      CREATE RULE strange ON visit PARTITION BY guest WITHIN 1 HOUR WHERE odd HAVING COUNT(*) >= 1
        WITH PROBABILITY >= 0.7;
      CREATE STREAM calls (sim TEXT);
      CREATE STREAM bills (sim TEXT, real UNCERTAIN BOOLEAN);
      CREATE RULE unbilled ON calls, bills PARTITION BY sim WITHIN 10 SECONDS PATTERN (made NOT billed)
        DEFINE made ON calls AS TRUE, billed ON bills AS real WITH PROBABILITY >= 0.6 SETTLE 0 SECONDS;
      CREATE STREAM talks (talker TEXT, duration INT);
      CREATE RULE lone ON talks PARTITION BY talker WITHIN 1 HOUR
        HAVING COUNT(*) <= 2 AND SUM(duration) >= 100 SETTLE 5 SECONDS;
      CREATE STREAM taps (card TEXT);
      CREATE RULE twice ON taps PARTITION BY card WITHIN 1 MINUTE HAVING COUNT(*) >= 2;
      CREATE RULE by_agent ON pay PARTITION BY agent WITHIN 1 HOUR HAVING COUNT(*) >= 900;
      CREATE RULE by_amount ON pay PARTITION BY amount WITHIN 1 HOUR HAVING COUNT(*) >= 900;
      CREATE RULE large ON pay PARTITION BY buyer WITHIN 1 HOUR WHERE amount = 100 HAVING COUNT(*) >= 1;
      CREATE RULE huge ON pay PARTITION BY buyer WITHIN 1 HOUR WHERE amount = 200 HAVING COUNT(*) >= 1;
      CREATE RULE by_mail ON pay PARTITION BY LOWER(mail) WITHIN 1 HOUR WHERE amount = 300 HAVING COUNT(*) >= 1;
      CREATE RULE by_start ON pay PARTITION BY LEFT(mail, 3) WITHIN 1 HOUR WHERE amount = 400 HAVING COUNT(*) >= 1;
      """;

  private static TestCluster cluster;
  private static Nodes coordinator;
  private static Browser browser;

  private Page page;

  @BeforeAll
  static void start(@TempDir Path root) throws Exception {
    cluster = TestCluster.up(root, 2, RULES);
    coordinator = cluster.node("c0");
    browser = new Browser(cluster.processes().node("c0").url());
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
    page = newTab();
  }

  @AfterEach
  void closeTheTabs() {
    page.context().pages().stream()
        .filter(tab -> !tab.equals(browser.page) && !tab.equals(page))
        .forEach(Page::close);
    page.evaluate("localStorage.clear()");
    page.close();
  }

  @Test
  void aKeyWithStrayMarksIsNotCalledClear() throws Exception {
    caseOf("+101");
    for (String pasted : List.of(" +101", "+101\u00a0", "'+101", "\u202a+101\u202c")) {
      open("investigate?column=buyer");
      assertThat(page.locator("#key-form [name=value]")).isEmpty();
      investigate(pasted);
      assertThat(page.locator("#key-rules")).containsText("very spelling");
      page.click("#key-form .stray a");
      assertThat(page.locator("#key-rules .pill.match")).hasCount(1);
    }
    open("cases?key=%20%2B101");
    assertThat(page.locator("#cases ol")).isAttached();
    assertThat(page.locator("#cases button")).hasCount(0);
    page.click("#cases-form .stray a");
    assertThat(page.locator("#cases a.row")).hasCount(1);
  }

  @Test
  void theEmptyKeyIsAKeyLikeAnyOther() throws Exception {
    caseOf("+100");
    long id = pay("\"\",x,x,100", "", 1);
    Map<String, String> shownByLink =
        Map.of(
            "Investigate this key", "#key-rules .pill.match",
            "All its alerts", "#found a.row",
            "All its cases", "#cases a.row");
    shownByLink.forEach(
        (link, shown) -> {
          open("case?id=" + id);
          page.click("a:text-is('" + link + "'):visible");
          assertThat(page.locator(shown)).hasCount(1);
        });

    open("search?key=");
    page.click("#search-form .stray a");
    assertThat(page.locator("#found")).containsText("+100");
  }

  @Test
  void everyRuleAnswersUnlessAKeyIsChosen() throws Exception {
    caseOf("ada");
    open("investigate");
    investigate("ada");
    assertThat(page.locator("#key-rules .pill.match")).hasCount(1);
    assertThat(page.locator("#key-rules .row > :first-child").allTextContents())
        .contains("large", "huge");
    assertThat(String.join(" ", page.locator("#key-rules .unseen").allTextContents()))
        .contains("agent of pay", "LOWER(mail) of pay", "LEFT(mail, 3) of pay", "guest of visit")
        .doesNotContain("amount");
    open("investigate?rule=gone&value=ada");
    page.reload();
    assertThat(page.locator("#key-rules .pill.match")).hasCount(1);
  }

  @Test
  void anAlertWhoseFirstEventHasLeftTheWindowComesFirst() throws Exception {
    long nowMs = coordinator.get("/v1/streams").get("now").asLong();
    String rows = "time,card\n%d,c7\n%d,c7\n".formatted(nowMs - 70_000, nowMs - 15_000);
    cluster.run("send", "--stream=taps", "--site=s0", cluster.file("taps.csv", rows));
    TestCluster.await(() -> newestCase("c7").has("id"));

    open("investigate?column=card&value=c7");

    assertThat(page.locator("#key-rules .verdict")).containsText("It was alerted for the window");
    assertThat(page.locator("#key-cases")).hasText("Case " + newestCase("c7").get("id") + " open");
    assertThat(page.locator("#key-alerts a.row").boundingBox().y)
        .isLessThan(page.locator("#key-rules").boundingBox().y);
  }

  @Test
  void aKeyThatNoSiteHasSeenIsNotCalledClear() throws Exception {
    caseOf("+385914");
    open("investigate?column=agent&value=x");
    assertThat(page.locator("#key-rules .pill.clear")).hasCount(1);
    investigate("+385914");
    assertThat(page.locator("#key-rules .unseen")).hasText("Not seen lately as agent of pay.");
    assertThat(page.locator("#key-rules .pill")).hasCount(0);
    page.click("#key-rules a:has-text('every rule')");
    assertThat(page.locator("#key-rules .pill.match")).hasCount(1);

    investigate("+385 (91) 4");
    page.click("#key-rules a:has-text('+385914')");
    assertThat(page.locator("#key-rules .pill.match")).hasCount(1);
  }

  @Test
  void aMatchThatCompletesDuringAnInvestigationIsAnnounced() throws Exception {
    open("investigate?column=buyer&value=ned");
    assertThat(page.locator("#key-rules")).containsText("Not seen");
    caseOf("ned");
    page.click("#key-events .outdated:has-text('has changed') button");
    assertThat(page.locator("#key-rules .pill.match")).hasCount(1);
    assertThat(page.locator("#key-alerts a.row")).hasCount(1);
  }

  @Test
  void aVerdictCoversNoUnseenComment() throws Exception {
    long id = caseOf("oda");
    open("case?id=" + id);
    assertThat(page.locator("#one-case .case-alerts tbody tr")).hasCount(1);
    coordinator.change("PATCH", "/v1/cases/" + id, "{\"comment\": \"she confirmed the theft\"}");
    click("Close as a false alarm");
    assertThat(page.locator("#one-case blockquote")).hasText("she confirmed the theft");
    assertThat(statusOf(id)).isEqualTo("open");
    click("Close as fraud");
    assertThat(page.locator("#one-case h2 .pill")).hasText("fraud");
  }

  @Test
  void aShadowThatIsStillPreparingIsPromotedWithItsNewText() throws Exception {
    openNewRule("edited");
    cluster.run("rules", "put", "--shadow", cluster.file("rule.sql", rule("edited", 2)));
    page.reload();
    assertThat(page.locator("#shadow pre")).hasText(rule("edited", 2));
    page.fill("#rule-text", rule("edited", 3));
    page.click("#shadow-rule");
    assertThat(page.locator("#shadow")).containsText("prepared");
    click("Promote");
    assertThat(page.locator("#rule-outcome")).containsText("Version 2 applies from");
    assertThat(coordinator.get("/v1/rules/edited").get("text").asText()).contains("503");
  }

  @Test
  void aLinksWindowDoesNotPassToTheNextKey() throws Exception {
    caseOf("bea");
    open("investigate?column=buyer&value=other&since=1000000&until=2000000");
    assertThat(page.locator("#key-form [name=until]")).not().isEmpty();
    investigate("bea");
    assertThat(page.locator("#key-rules .pill.match")).hasCount(1);
  }

  @Test
  void aComputedKeyLeadsToItsAlertAndCase() throws Exception {
    pay("x,x,Ana@Example.com,300", "ana@example.com", 1);
    pay("x,x,zoe@example.com,400", "zoe", 1);
    open("investigate?rule=by_mail&value=Ana@Example.com");
    assertThat(page.locator("#key-alerts .key")).hasText("ana@example.com");
    open("investigate?rule=by_start&value=zoe@example.com");
    assertThat(page.locator("#key-alerts .key")).hasText("zoe");
    open("search?key=Ana@Example.com");
    assertThat(page.locator("#found .key")).hasText("ana@example.com");
    open("cases?key=Ana@Example.com");
    assertThat(page.locator("#cases .key")).hasText("ana@example.com");
  }

  @Test
  void anOutcomeReachesAUserWhoHasMovedOn() throws Exception {
    long first = caseOf("cid");
    long second = caseOf("dan");
    open("cases?id=" + first);
    Route close = hold("PATCH", () -> click("Close as fraud"));
    row(second).click();
    assertThat(page.locator("#found-case h2 .key")).hasText("dan");
    close.resume();
    assertThat(row(first).locator(".pill")).hasText("fraud");

    cluster.run("cases", "assign", second, "eve");
    close = hold("PATCH", () -> click("Close as fraud"));
    open("lists");
    assertThat(page.locator("#cases")).isHidden();
    close.resume();
    assertThat(page.locator("#notices p:has-text('dan')")).containsText("was not made");
  }

  @Test
  void aVerdictCoversNoUnseenAlert() throws Exception {
    long id = caseOf("eli");
    open("case?id=" + id);
    assertThat(page.locator("#one-case .case-alerts tbody tr")).hasCount(1);
    pay("eli,x,x,200", "eli", 2);
    click("Close as a false alarm");
    assertThat(page.locator("#one-case .case-alerts tbody tr")).hasCount(2);
    assertThat(statusOf(id)).isEqualTo("open");
    click("Close as fraud");
    assertThat(page.locator("#one-case h2 .pill")).hasText("fraud");
  }

  @Test
  void aCommentWhoseAnswerWasLostIsNoDraftAfterAReload() throws Exception {
    open("case?id=" + caseOf("fay"));
    page.fill("#one-case textarea", "called her");
    loseTheAnswersTo("Comment");
    page.reload();
    assertThat(page.locator("#one-case blockquote")).hasText("called her");
    assertThat(page.locator("#one-case textarea")).hasValue("");
  }

  @Test
  void aRepeatedCloseSaysThatTheCaseWasReopened() throws Exception {
    long id = caseOf("gus");
    open("case?id=" + id);
    loseTheAnswersTo("Close as fraud");
    cluster.run("cases", "reopen", id);
    click("Close as fraud");
    assertThat(page.locator("#one-case .problem")).containsText("changed this case again");
    click("Close as fraud");
    assertThat(page.locator("#one-case h2 .pill")).hasText("fraud");
  }

  @Test
  void aLongNoteIsRefusedAndNotCut() throws Exception {
    open("case?id=" + caseOf("hal"));
    page.click("#one-case textarea");
    page.keyboard().insertText("n".repeat(4500));
    click("Comment");
    assertThat(page.locator("#one-case .problem")).containsText("4000 characters");
    assertThat(page.inputValue("#one-case textarea")).hasSize(4500);
  }

  @Test
  void aSecondClickOnAVerdictHitsNoOtherButton() throws Exception {
    open("case?id=" + caseOf("ida"));
    BoundingBox box = page.locator("button:text-is('Close as fraud')").boundingBox();
    click("Close as fraud");
    assertThat(page.locator("button:text-is('Reopen')").boundingBox().x)
        .isGreaterThan(box.x + box.width);
  }

  @Test
  void theQueueSaysThatItIsOutOfDate() throws Exception {
    open("cases");
    assertThat(page.locator("#cases ol")).isAttached();
    long id = caseOf("jon");
    page.click("#cases .outdated:has-text('has changed') button");
    assertThat(row(id)).isVisible();
  }

  @Test
  void aRevisionShowsOnItsOpenAlertAndInASearch() throws Exception {
    String tag;
    cluster.processes().cut("s1");
    try {
      TestCluster.await(
          () -> !coordinator.get("/v1/rules/strange/keys/x").get("unheard").isEmpty());
      Path visits =
          cluster.file("visit.csv", "time,site,guest,odd\n0,s1,max,0.6\n1000,s0,max,0.9\n");
      cluster.run("send", "--end-now", "--stream=visit", visits);
      open("alert?offset=" + new PlantedCalls(cluster).recordsOf("max", 1).get(0).get("offset"));
      assertThat(page.locator("#alert-evidence")).containsText("leaves out s1");
      tag = newestCase("max").get("etag").asText();
    } finally {
      cluster.processes().heal("s1");
      TestCluster.await(() -> cluster.attempt("status").exitCode() == 0);
    }
    page.click("#alert-evidence .outdated:has-text('has changed') button");
    assertThat(page.locator("#alert-evidence")).containsText("which gives 96.0%");
    JsonNode revised = newestCase("max");
    String path = "/v1/cases/" + revised.get("id");
    String verdict = "{\"status\": \"false_alarm\"}";
    Assertions.assertThatThrownBy(() -> coordinator.call("PATCH", path, verdict, "If-Match", tag))
        .hasMessageContaining("revised");
    coordinator.call("PATCH", path, verdict, "If-Match", revised.get("etag").asText());
    open("search?key=max&min_probability=0.95");
    assertThat(page.locator("#found a.row")).hasCount(1);
    assertThat(page.locator("#charts")).containsText("Revisions and gaps are listed");
  }

  @Test
  void anAbsenceIsNotShownAsSurerThanItIs() throws Exception {
    long atMs = coordinator.get("/v1/streams").get("now").asLong() - 60_000;
    Path bills = cluster.file("bills.csv", "time,sim,real\n" + (atMs + 2000) + ",sim7,0.3\n");
    Path calls = cluster.file("calls.csv", "time,sim\n" + atMs + ",sim7\n");
    cluster.run("send", "--stream=bills", "--site=s0", bills);
    cluster.run("send", "--stream=calls", "--site=s0", calls);

    open("alert?offset=" + new PlantedCalls(cluster).recordsOf("sim7", 1).get(0).get("offset"));

    assertThat(page.locator("#alert-evidence")).containsText("All of them give 70.0%");
    assertThat(page.locator("#alert-evidence")).not().containsText("≥ 100");
    assertThat(page.locator("#alert-evidence")).not().containsText("lower bound");
  }

  @Test
  void aPartOfAWindowIsNotShownAsABoundOfTheWhole() throws Exception {
    long sinceMs = coordinator.get("/v1/streams").get("now").asLong() - 120_000;
    String rows = ((sinceMs - 60_000) + ",ana,5\n").repeat(3) + (sinceMs + 60_000) + ",ana,200\n";
    Path talks = cluster.file("talks.csv", "time,talker,duration\n" + rows);
    cluster.run("send", "--stream=talks", "--site=s0", talks);

    open("investigate?rule=lone&value=ana&since=" + sinceMs);

    assertThat(page.locator("#key-rules")).containsText("so far 100.0%");
    assertThat(page.locator("#key-rules")).containsText("so far 1 needs at most 2");
    Assertions.assertThat(cluster.attempt("events", "talker", "ana", "--since", sinceMs).out())
        .contains("1.0000 so far")
        .doesNotContain(">= 1.0000");
  }

  @Test
  void eachTabKeepsItsDraft() throws Exception {
    Page other = newTab();
    for (String place : List.of("rules", "rules?name=large")) {
      for (Page tab : List.of(page, other)) {
        tab.navigate(browser.address + "/#" + place);
        tab.reload();
        tab.fill("#rule-text", place + (tab.equals(page) ? " mine" : " theirs"));
      }
      page.reload();
      other.reload();
      assertThat(page.locator("#rule-text")).hasValue(place + " mine");
      assertThat(other.locator("#rule-text")).hasValue(place + " theirs");
    }
    other.close();
    page.click("#draft-list .entry:has-text('rules theirs') button");
    assertThat(page.locator("#rule-text")).hasValue("rules theirs");
  }

  @Test
  void aRuleWithWindowsLineEndsLeavesNoDraftOnceItIsSaved() throws Exception {
    coordinator.change("PUT", "/v1/rules/crlf", rule("crlf", 1).replace(" HAVING", "\r\nHAVING"));
    open("rules?name=crlf");
    page.click("#save-rule");

    assertThat(page.locator("#rule-outcome")).containsText("Version 1 applies from");
    assertThat(page.locator("#draft-state")).isEmpty();
  }

  @Test
  void aNewShadowKeepsTheDraftOfItsRule() throws Exception {
    openNewRule("drafted");
    page.fill("#rule-text", rule("drafted", 2));
    page.click("#new-rule");
    assertThat(page.locator("#save-rule")).hasText("Create rule");
    page.fill("#rule-text", rule("drafted", 3));
    page.click("#shadow-rule");
    assertThat(page.locator("#draft-list")).containsText(rule("drafted", 2));
  }

  @Test
  void shadowsAndPromotionsReplaceNobodysWork() throws Exception {
    openNewRule("shared");
    page.fill("#rule-text", rule("shared", 2));
    cluster.run("rules", "put", "--shadow", cluster.file("rule.sql", rule("shared", 3)));
    assertThat(page.locator("#shadow pre")).hasText(rule("shared", 3));
    page.click("#shadow-rule");
    assertThat(page.locator("#rule-conflict pre")).hasText(rule("shared", 3));
    page.click("#rule-conflict button");
    assertThat(page.locator("#shadow pre")).hasText(rule("shared", 2));

    cluster.run("rules", "put", cluster.file("rule.sql", rule("shared", 4)));
    assertThat(page.locator("#rule-outdated")).containsText("has been changed");
    click("Promote");
    assertThat(page.locator("#rule-conflict pre")).hasText(rule("shared", 4));
    page.click("#rule-outdated button");
    assertThat(page.locator("#rule-text")).hasValue(rule("shared", 4));
  }

  @Test
  void aStoppedShadowLeavesItsText() {
    open("rules");
    assertThat(page.locator("#rule-text")).not().isEmpty();
    page.fill("#rule-text", rule("lone", 1));
    page.click("#shadow-rule");
    click("Stop");
    assertThat(page.locator("#rule-outcome")).containsText("has stopped");
    page.reload();
    assertThat(page.locator("#rule-text")).hasValue(rule("lone", 1));
  }

  @Test
  void aSaveLeavesNoDraftThoughItsUserHasMovedOn() throws Exception {
    openNewRule("hasty");
    page.fill("#rule-text", rule("hasty", 2));
    Route save = hold("PUT", () -> page.click("#save-rule"));
    open("rules?name=large");
    assertThat(page.locator("#save-rule")).hasText("Replace large");
    save.resume();
    assertThat(page.locator("#notices")).containsText("Version 2 is saved");
    page.click("#notices a");
    assertThat(page.locator("#rule-text")).hasValue(rule("hasty", 2));
    assertThat(page.locator("#discard-draft")).isHidden();
  }

  @Test
  void theRulesCostsAreKeptCurrent() {
    page.waitForResponse("**/v1/costs", () -> open("rules"));
    assertThat(page.waitForResponse("**/v1/costs", () -> {}).status()).isEqualTo(200);
  }

  @Test
  void addingAnEntryAgainKeepsItsReason() throws Exception {
    cluster.run("lists", "put", "again", cluster.file("list.txt", "a\n"));
    open("lists?list=again");
    page.fill("#list-add [name=entry]", "b");
    page.fill("#list-add [name=reason]", "stolen");
    click("Add");
    assertThat(page.locator("#list-outcome")).containsText("has b");
    page.fill("#list-add [name=entry]", "b");
    click("Add");
    assertThat(page.locator("#list-outcome")).containsText("already on again, for “stolen”");
    assertThat(coordinator.get("/v1/lists/again/b").path("reason").asText()).isEqualTo("stolen");
    page.click("#list-outcome button");
    assertThat(page.locator("#list-outcome")).containsText("has b");
    assertThat(coordinator.get("/v1/lists/again/b").has("reason")).isFalse();
  }

  @Test
  void replacingAnEntryTakesWhatWasTypedAtTheWarning() throws Exception {
    cluster.run("lists", "put", "exempt", cluster.file("list.txt", "a\n"));
    coordinator.change("PUT", "/v1/lists/exempt/a", "{\"reason\": \"a test line\"}");
    open("lists?list=exempt");
    page.fill("#list-add [name=entry]", "a");
    click("Add");
    assertThat(page.locator("#list-outcome")).containsText("already on exempt");
    page.fill("#list-add [name=reason]", "travelling");
    page.selectOption("#list-add [name=life]", "in a day");
    page.click("#list-outcome button");
    assertThat(page.locator("#list-outcome")).containsText("has a");
    JsonNode entry = coordinator.get("/v1/lists/exempt/a");
    assertThat(entry.path("reason").asText()).isEqualTo("travelling");
    assertThat(entry.has("expires_at")).isTrue();
  }

  @Test
  void theRowsOfTheLastListDoNothingWhileTheNextLoads() throws Exception {
    for (String list : List.of("former", "latter")) {
      cluster.run("lists", "put", list, cluster.file("list.txt", "both\n"));
    }
    List<String> questions = new ArrayList<>();
    page.onDialog(dialog -> questions.add(dialog.message()));
    open("lists?list=former");
    assertThat(page.locator("#list-entries button")).isVisible();
    page.route("**/v1/lists/latter?*", unanswered -> {});
    open("lists?list=latter");
    assertThat(page.locator("#list-title")).containsText("latter");
    page.click("#list-entries button", new Page.ClickOptions().setForce(true));
    assertThat(questions).isEmpty();
  }

  @Test
  void aLinkWithATokenSignsInAnOpenTab() throws Exception {
    page.evaluate("location.hash = '#token=wrong'");
    assertThat(page.locator("#sign-in")).isVisible();
    page.evaluate("token => { location.hash = '#token=' + token; }", cluster.processes().token());
    assertThat(page.locator("#health")).containsText("reachable");
    assertThat(page.url()).doesNotContain("token");
  }

  @Test
  void anExportAgreesWithTheForm() throws Exception {
    caseOf("kim");
    caseOf("lou");
    for (String place : List.of("search", "cases")) {
      open(place);
      page.fill("#" + place + "-form [name=key]", "kim");
      Path file = page.waitForDownload(() -> click("Export CSV")).path();
      assertThat(Files.readString(file)).contains("kim").doesNotContain("lou");
    }
  }

  @Test
  void aTimeInTheRepeatedHourStaysAsItIs() {
    long since = Instant.parse("2026-10-25T01:30:00Z").toEpochMilli();
    open("search?since=" + since);
    page.fill("#search-form [name=key]", "k");
    page.click("#search-form button");
    assertThat(page).hasURL(browser.address + "/#search?key=k&since=" + since);
  }

  private static Page newTab() throws IOException {
    return browser.newTab(cluster.processes().token());
  }

  private void open(String place) {
    page.navigate(browser.address + "/#" + place);
  }

  private void click(String title) {
    page.click("button:text-is('" + title + "'):visible");
  }

  private Locator row(long id) {
    return page.locator("#cases [data-offset='" + id + "']");
  }

  private void investigate(String key) {
    page.fill("#key-form [name=value]", key);
    page.click("#key-form button");
  }

  private void intercept(String method, Consumer<Route> handler) {
    page.route(
        "**/v1/**",
        route -> {
          if (route.request().method().equals(method)) {
            handler.accept(route);
          } else {
            route.resume();
          }
        });
  }

  /** The request that the action makes. It goes no further until it is resumed. */
  private Route hold(String method, Runnable action) {
    List<Route> held = new ArrayList<>();
    intercept(method, held::add);
    action.run();
    page.waitForCondition(() -> !held.isEmpty());
    return held.get(0);
  }

  private void loseTheAnswersTo(String button) {
    intercept(
        "PATCH",
        route -> {
          route.fetch();
          route.abort();
        });
    click(button);
    assertThat(page.locator("#one-case .problem")).containsText("not confirmed");
    page.unrouteAll();
  }

  private static String rule(String name, int variant) {
    return "CREATE RULE %s ON pay PARTITION BY buyer WITHIN 1 MINUTE HAVING COUNT(*) >= %d;"
        .formatted(name, 500 + variant);
  }

  private void openNewRule(String name) throws IOException {
    cluster.run("rules", "put", cluster.file("rule.sql", rule(name, 1)));
    open("rules?name=" + name);
    assertThat(page.locator("#rule-text")).hasValue(rule(name, 1));
  }

  private static long caseOf(String buyer) throws Exception {
    return pay(buyer + ",x,x,100", buyer, 1);
  }

  /** Sends a row, and gives the id of the key's case once that has so many alerts. */
  private static long pay(String row, String key, int alerts) throws Exception {
    cluster.run(
        "send",
        "--stream=pay",
        "--site=s0",
        cluster.file("pay.csv", "buyer,agent,mail,amount\n" + row + "\n"));
    TestCluster.await(() -> newestCase(key).path("alerts").asInt() == alerts);
    return newestCase(key).get("id").asLong();
  }

  private static JsonNode newestCase(String key) throws Exception {
    return coordinator.get("/v1/cases?key=" + key).at("/cases/0");
  }

  private static String statusOf(long id) throws Exception {
    return coordinator.get("/v1/cases/" + id).get("status").asText();
  }
}
