package dev.insitu.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.BoundingBox;
import dev.insitu.cli.client.Nodes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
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

/** An analyst works off a queue of cases in the console, on a real cluster. */
@Tag("slow")
@Timeout(300)
class QueueTest {
  private static final String RULE =
      """
      CREATE RULE %s ON pay PARTITION BY buyer WITHIN 1 HOUR WHERE kind = '%1$s' AND odd
        HAVING COUNT(*) >= %d WITH PROBABILITY >= 0.5 %s;
      """;

  private static TestCluster cluster;
  private static Nodes coordinator;
  private static Browser browser;

  private Page page;

  @BeforeAll
  static void start(@TempDir Path root) throws Exception {
    String rules =
        "CREATE STREAM pay (buyer TEXT, kind TEXT, odd UNCERTAIN BOOLEAN);\n"
            + "CREATE TABLE caps (buyer TEXT PRIMARY KEY, cap INT);\nCREATE LIST barred;\n"
            + RULE.formatted("barring", 1, "THEN ADD KEY TO LIST barred FOR 1 DAY")
                .replace("AND odd", "AND odd AND LOOKUP(caps.cap, buyer) > 5")
            + RULE.formatted("grave", 1, "SEVERITY HIGH")
            + RULE.formatted("slight", 1, "SEVERITY LOW")
            + RULE.formatted("many", 1, "")
            + RULE.formatted("bulk", 1, "")
            + RULE.formatted("paged", 1, "")
            + RULE.formatted("typed", 1, "")
            + RULE.formatted("strayed", 1, "")
            + RULE.formatted("skimmed", 1, "")
            + RULE.formatted("other", 1, "")
            + RULE.formatted("busy", 100_000, "");
    cluster = TestCluster.up(root, 2, rules);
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
    page = browser.newTab(cluster.processes().token());
  }

  @AfterEach
  void closeTheTab() {
    page.evaluate("localStorage.clear()");
    page.close();
  }

  @Test
  void theWorstComeFirstAndEachTakesOneKey() throws Exception {
    pay("a,slight,0.99", "b,grave,0.6", "c,grave,0.9", "d,slight,0.7");
    assertThat(cluster.run("cases", "--worst-first", "--min-severity=low", "--json").lines())
        .extracting(one -> one.get("key").asText())
        .containsExactly("c", "b", "a", "d");
    open("cases?min_severity=low");
    assertThat(page.locator("#cases .key")).hasText(new String[] {"c", "b", "a", "d"});

    press("j", "c");
    assertThat(page.locator("#found-case .case-evidence table")).isInViewport();
    assertThat(page.locator("#found-case button:text-is('Close as fraud')")).isInViewport();
    page.screenshot(new Page.ScreenshotOptions().setPath(Path.of("target/screenshots/queue.png")));
    press("f", "b");
    page.fill("#found-case textarea", "a");
    page.keyboard().type("f test phone");
    page.keyboard().press("Escape");
    press("a", "a");
    assertThat(page.locator("#cases .pill"))
        .hasText(new String[] {"fraud", "false alarm", "open", "open"});
    assertThat(coordinator.get("/v1/cases/" + caseOf("b").get("id") + "/history").toString())
        .contains("af test phone");

    cluster.run("cases", "comment", caseOf("a").get("id"), "Wait, I am calling them.");
    page.keyboard().press("f");
    assertThat(page.locator("#found-case .problem")).containsText("was not made");
    assertThat(page.locator("#found-case blockquote")).hasText("Wait, I am calling them.");
    assertThat(caseOf("a").get("status").asText()).isEqualTo("open");
  }

  @Test
  void aReaderKeepsTheirPlaceWhileCasesAreClosed() throws Exception {
    pay(
        IntStream.range(0, 60)
            .mapToObj(i -> "m%d,many,0.%d".formatted(i, 900 - i))
            .toArray(String[]::new));
    open("cases?rule=many&id=" + caseOf("m49").get("id"));
    assertThat(page.locator("#cases [aria-current]")).isInViewport();
    assertThat(page.locator("#found-case:not([aria-busy]) h2 .key")).hasText("m49");
    press("f", "m50");
    page.reload();
    assertThat(page.locator("#cases .key")).hasCount(10);
    assertThat(page.locator("#cases [aria-current] .key")).hasText("m50");

    List<String> keys = new ArrayList<>();
    for (String query = ""; query != null; ) {
      JsonNode some = coordinator.get("/v1/queue?rule=many&limit=7" + query);
      some.get("cases").forEach(one -> keys.add(one.get("key").asText()));
      query = some.has("next") ? "&before=" + some.get("next").asText() : null;
    }
    assertThat(keys).isEqualTo(IntStream.range(0, 60).mapToObj(i -> "m" + i).toList());
    assertThatThrownBy(() -> coordinator.get("/v1/queue?before=17"))
        .hasMessageContaining("an earlier page");
  }

  @Test
  void severalAreClosedAtOnceButNoneThatHasChanged() throws Exception {
    pay("k1,bulk,0.9", "k2,bulk,0.8", "k3,bulk,0.7", "k4,bulk,0.6");
    open("cases?rule=bulk");
    assertThat(page.locator("#cases .key")).hasCount(4);
    page.check("#cases-all");
    page.uncheck("[aria-label='Select k4']");
    cluster.run("cases", "comment", caseOf("k2").get("id"), "This one is real.");
    page.click("#cases-together button[value=false_alarm]");
    assertThat(page.locator("#cases-problem")).containsText("of k2 was not closed");
    assertThat(page.locator("#cases .pill"))
        .hasText(new String[] {"false alarm", "open", "false alarm", "open"});
    assertThat(caseOf("k2").get("status").asText()).isEqualTo("open");
  }

  @Test
  void aNoteThatIsTypedWhileTheCardIsBusyGoesIntoItsBox() throws Exception {
    pay("t1,typed,0.9", "t2,typed,0.8", "t3,typed,0.7", "t4,typed,0.6");
    open("cases?rule=typed");
    assertThat(page.locator("#cases .key")).hasCount(4);
    press("j", "t1");

    typeANoteAcross("**/v1/cases/*", () -> page.click("#found-case button:text-is('Take it')"));
    assertThat(page.locator("#found-case h2 .key")).hasText("t1");
    page.keyboard().press("Escape");
    press("j", "t2");

    typeANoteAcross("**/v1/cases/*", () -> page.keyboard().press("f"));
    assertThat(page.locator("#found-case h2 .key")).hasText("t2");
    page.keyboard().press("Escape");
    press("j", "t3");

    typeANoteAcross("**/v1/cases/*/history", () -> page.keyboard().press("f"));
    assertThat(page.locator("#found-case h2 .key")).hasText("t4");
    assertThat(page.locator("#cases .pill"))
        .hasText(new String[] {"open", "fraud", "fraud", "open"});
  }

  @Test
  void soDoesOneThatIsTypedWhileThePageTurns() throws Exception {
    pay(
        IntStream.range(0, 51)
            .mapToObj(i -> "p%d,paged,0.%d".formatted(i, 900 - i))
            .toArray(String[]::new));
    open("cases?rule=paged&id=" + caseOf("p49").get("id"));
    assertThat(page.locator("#cases .key")).hasCount(50);
    assertThat(page.locator("#found-case:not([aria-busy]) h2 .key")).hasText("p49");

    typeANoteAcross("**/v1/queue?*before=*", () -> page.keyboard().press("f"));
    assertThat(page.locator("#found-case h2 .key")).hasText("p50");
    assertThat(caseOf("p50").get("status").asText()).isEqualTo("open");
  }

  /** Types half of it while the calls that the deed causes are held up, and the rest afterwards. */
  private void typeANoteAcross(String calls, Runnable deed) {
    List<Route> held = holdUp(calls);
    deed.run();
    page.waitForCondition(() -> !held.isEmpty());
    BoundingBox box = page.locator("#found-case textarea").boundingBox();
    page.mouse().click(box.x + box.width / 2, box.y + box.height / 2);
    page.keyboard().type("a fake ");
    release(calls, held);
    page.keyboard().type("affair");
    assertThat(page.locator("#found-case textarea")).hasValue("a fake affair");
  }

  private List<Route> holdUp(String calls) {
    List<Route> held = new ArrayList<>();
    page.route(calls, held::add);
    return held;
  }

  private void release(String calls, List<Route> held) {
    List.copyOf(held).forEach(Route::resume);
    page.unroute(calls);
    assertThat(page.locator("#cases-view [aria-busy]")).hasCount(0);
  }

  @Test
  void aSentenceThatMissesItsFieldGivesNoVerdict() throws Exception {
    pay("u1,strayed,0.9", "u2,strayed,0.8");
    open("cases?rule=strayed");
    assertThat(page.locator("#cases .key")).hasCount(2);
    press("j", "u1");

    page.keyboard().type("Called, a fake");
    assertThat(page.locator("#found-case textarea")).hasValue("Called, a fake");

    page.fill("#found-case [name=assignee]", "ana");
    page.keyboard().press("Enter");
    assertThat(page.locator("#found-case")).containsText("assigned it to ana");
    page.keyboard().type("f");
    assertThat(page.locator("#found-case [name=assignee]")).hasValue("anaf");
    assertThat(page.locator("#cases .pill")).hasText(new String[] {"open", "open"});
  }

  @Test
  void aCaseIsClosedAmongSeveralOnlyAsItWasSeenWhenItWasSelected() throws Exception {
    pay("v1,skimmed,0.9", "v2,skimmed,0.8", "v3,skimmed,0.7", "v4,skimmed,0.6");
    open("cases?rule=skimmed");
    assertThat(page.locator("#cases .key")).hasCount(4);
    press("j", "v1");
    for (String key : List.of("v2", "v3")) {
      cluster.run("cases", "comment", caseOf(key).get("id"), "This one is real.");
    }

    // The card of v2 is never shown, and that of v3 only after it was selected.
    List<Route> held = holdUp("**/v1/cases/*/history");
    page.keyboard().type("sjsjs");
    page.waitForCondition(() -> held.size() == 2);
    release("**/v1/cases/*/history", held);
    press("j", "v4");
    page.click("#cases-together button[value=false_alarm]");
    assertThat(page.locator("#cases-problem p")).hasCount(2);
    assertThat(page.locator("#cases .pill"))
        .hasText(new String[] {"false alarm", "open", "open", "open"});

    page.check("#cases-all");
    page.click("#cases-together button[value=fraud]");
    assertThat(page.locator("#cases .pill"))
        .hasText(new String[] {"false alarm", "open", "fraud", "fraud"});
  }

  @Test
  void aCommentThatOneTabSendsLeavesTheDraftOfAnother() throws Exception {
    pay("w,other,0.9");
    String place = "case?id=" + caseOf("w").get("id");
    open(place);
    page.fill("#one-case textarea", "half a thought");
    Page first = page;
    page = browser.newTab(cluster.processes().token());
    open(place);
    page.fill("#one-case textarea", "a whole one");
    page.click("#one-case button:text-is('Comment')");
    assertThat(page.locator("#one-case blockquote")).hasText("a whole one");
    assertThat(page.locator("#one-case textarea")).isEmpty();
    first.close();

    page.reload();
    assertThat(page.locator("#one-case textarea")).hasValue("half a thought");
  }

  @Test
  void aLookupBarsAKeyAndAFalseAlarmOffersToLiftThat() throws Exception {
    open("tables?table=caps");
    Path rows = Path.of(cluster.file("caps.csv", "buyer,cap\n<b>x,77\n+9/9,88\n").toString());
    page.setInputFiles("#tables-view [type=file]", rows);
    page.click("button:text-is('Replace all rows')");
    assertThat(page.locator("#table-rows td")).hasText(new String[] {"+9/9", "88", "<b>x", "77"});
    assertThat(page.locator("#table-names")).containsText("At all sites");
    page.click("#notices button");

    pay("+9/9,barring,0.9");
    open("cases?rule=barring");
    assertThat(page.locator("#cases .key")).hasCount(1);
    press("j", "+9/9");
    assertThat(page.locator(".case-evidence")).containsText("put the key on barred until");
    assertThat(page.locator(".case-evidence td:text-is('88')")).isVisible();
    page.keyboard().press("a");
    assertThat(page.locator("#notices")).containsText("still on barred");
    assertThat(coordinator.get("/v1/lists/barred").get("size").asInt()).isOne();
    page.click("button:text-is('Take it off barred')");
    assertThat(page.locator("#notices")).containsText("no longer on barred");
    assertThat(coordinator.get("/v1/lists/barred").get("size").asInt()).isZero();

    open("rules?name=barring");
    page.check("#try-current");
    page.waitForRequest("**/v1/backtests/*lists=current", () -> page.click("#try-rule"));
    assertThat(page.locator("#backtest-alerts")).containsText("+9/9");
  }

  @Test
  void aCaseGoesToNobodyAndToAnUnknownNameOnlyAfterAQuestion() throws Exception {
    pay("n,other,0.9");
    List<String> questions = new ArrayList<>();
    page.onDialog(dialog -> questions.add(dialog.message()));
    open("case?id=" + caseOf("n").get("id"));
    for (String name : List.of("anna", "Nobody")) {
      page.fill("#one-case [name=assignee]", name);
      page.click("#one-case button:text-is('Assign')");
      assertThat(page.locator("#one-case"))
          .containsText("assigned it to " + name.replace('N', 'n'));
    }
    assertThat(questions).singleElement().asString().contains("anna");
    assertThat(caseOf("n").get("assignee").isNull()).isTrue();
  }

  @Test
  void unsentTextsOutlastTheirTabAndTheirRule() throws Exception {
    pay("t,other,0.9");
    String place = "case?id=" + caseOf("t").get("id");
    open(place);
    page.fill("#one-case textarea", "half a thought");
    page.close();
    page = browser.newTab(cluster.processes().token());
    open(place);
    assertThat(page.locator("#one-case textarea")).hasValue("half a thought");

    cluster.run("rules", "put", cluster.file("brief.sql", RULE.formatted("brief", 5, "")));
    open("rules?name=brief");
    assertThat(page.locator("#save-rule")).hasText("Replace brief");
    page.fill("#rule-text", RULE.formatted("brief", 12345, ""));
    page.click("#delete-rule");
    assertThat(page.locator("#rule-outcome")).containsText("no longer applies");
    assertThat(page.locator("#draft-list")).containsText("12345");
  }

  @Test
  void aSearchIncludesItsLastMinute() throws Exception {
    pay("late,other,0.9");
    Instant end = Instant.ofEpochMilli(caseOf("late").get("last_end").asLong());
    open("search?key=late&rule=grave");
    page.fill("#search-form [name=rule]", "other");
    page.fill(
        "#search-form [name=until]",
        DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm")
            .format(end.atZone(ZoneId.of("Europe/Zagreb"))));
    page.click("#search-form button");
    assertThat(page.locator("#found .key")).hasText("late");
  }

  @Test
  void theCostliestRuleOfTheMomentIsNamed() throws Exception {
    open("rules");
    assertThat(page.locator("#rule-list li:has-text('busy')")).containsText("now takes");
    String rows = "flood,busy,0.5\n".repeat(80_000);
    cluster.run(
        "send", "--stream=pay", "--site=s0", cluster.file("flood.csv", "buyer,kind,odd\n" + rows));
    assertThat(page.locator("#rule-list li:has-text('busy')"))
        .containsText("the most of all rules");
  }

  @Test
  void aRefusalIsSeenWhereverTheUserIs() throws Exception {
    cluster.run("rules", "put", cluster.file("long.sql", RULE.formatted("longer", 5, "")));
    open("rules?name=longer");
    assertThat(page.locator("#rule-list li:has-text('longer') .pill")).hasText("live");
    cluster.processes().cut("s1");
    try {
      assertThat(page.locator("#rule-list li:has-text('longer') .pill")).hasText("pending");
      page.fill("#rule-text", RULE.formatted("longer", 5, "").replace("1 HOUR", "5 HOURS"));
      page.click("#save-rule");
      open("cases");
      assertThat(page.locator("#notices p:has-text('was refused')")).isInViewport();
    } finally {
      cluster.processes().heal("s1");
      TestCluster.await(() -> cluster.attempt("status").exitCode() == 0);
    }
  }

  @Test
  void aReaderIsOfferedNoChangeButAWayOutAndOtherCoordinators() throws Exception {
    pay("r,other,0.9");
    page.close();
    page =
        browser.newTab(
            cluster
                .run("token", "add", "iva", "--role=read", "--json")
                .json()
                .get("token")
                .asText());
    assertThat(page.locator("#account")).hasText("iva read only Sign out");
    open("cases?key=r&id=" + caseOf("r").get("id"));
    assertThat(page.locator("#found-case h2 .key")).hasText("r");
    page.keyboard().press("f");
    assertThat(page.locator("#found-case button, #cases input")).hasCount(0);
    open("rules?name=other");
    assertThat(page.locator("#try-rule")).isVisible();
    assertThat(page.locator("#save-rule")).isHidden();
    open("lists");
    assertThat(page.locator("#list-create")).isHidden();

    page.route("**/v1/overview*", route -> route.abort());
    assertThat(page.locator("#health a")).hasText(new String[] {"c1", "c2"});
    assertThat(page.locator("#health a").first().getAttribute("href"))
        .isEqualTo(cluster.processes().node("c1").url() + "/#lists");
    page.click("#account button");
    assertThat(page.locator("#sign-in")).isVisible();
    assertThat(page.locator("#token")).isEmpty();
    assertThat(caseOf("r").get("status").asText()).isEqualTo("open");
  }

  private void open(String place) {
    page.navigate(browser.address + "/#" + place);
  }

  private void press(String key, String nextKey) {
    page.keyboard().press(key);
    assertThat(page.locator("#found-case:not([aria-busy]) h2 .key")).hasText(nextKey);
  }

  /** Returns once each row's buyer has a case. */
  private static void pay(String... rows) throws Exception {
    String file =
        List.of(rows).stream().collect(Collectors.joining("\n", "buyer,kind,odd\n", "\n"));
    cluster.run("send", "--stream=pay", "--site=s0", cluster.file("pay.csv", file));
    for (String row : rows) {
      TestCluster.await(() -> caseOf(row.substring(0, row.indexOf(','))).has("id"));
    }
  }

  private static JsonNode caseOf(String key) throws Exception {
    return coordinator.get("/v1/cases?key=" + key).at("/cases/0");
  }
}
