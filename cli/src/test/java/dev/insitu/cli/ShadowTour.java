package dev.insitu.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Page;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;

/** Runs a lower bound as a shadow, promotes it, and goes back. */
final class ShadowTour {
  private final TestCluster cluster;
  private final Browser browser;
  private final Page page;

  ShadowTour(TestCluster cluster, Browser browser) {
    this.cluster = cluster;
    this.browser = browser;
    this.page = browser.page;
  }

  private static String rule(String name, int bound) {
    return "CREATE RULE %s ON calls\nPARTITION BY caller WITHIN 1 MINUTE\nWHERE callee = '%s'\nHAVING SUM(duration) > %d SEVERITY HIGH;"
        .formatted(name, name, bound);
  }

  private void call(String rule, String caller, int duration) throws IOException {
    new PlantedCalls(cluster).calls(caller, rule, "0,s1,%s,%s," + duration + ",0,0");
  }

  void runAShadowInTheConsole() throws IOException {
    cluster.run("rules", "put", cluster.file("seen.sql", rule("seen", 900)));
    browser.open("rules?name=seen");
    assertThat(page.locator("#rule-text")).hasValue(rule("seen", 900));
    page.fill("#rule-text", rule("seen", 90));
    page.click("#shadow-rule");
    assertThat(page.locator("#shadow .pill")).hasText("running");
    call("seen", "short", 100);
    call("seen", "long", 1_000);
    assertThat(page.locator("#shadow-counts"))
        .containsText("raised 2 alerts, and the rule in force 1 alert.");
    assertThat(page.locator("#rule-list li:has-text('seen')")).containsText("has a shadow");
    photographBoth("shadow");

    page.click("#shadow-counts a:has-text('2 alerts')");
    page.click("#found a:has-text('short')");
    assertThat(page.locator("#found-evidence h2")).containsText("seen shadow v1");
    assertThat(page.locator("#found-evidence .severity")).hasText("high");
    photographBoth("shadow-alerts");
    browser.open("watch");
    assertThat(page.locator("#alerts")).containsText("long");
    assertThat(page.locator("#alerts")).not().containsText("short");
  }

  void promoteItAndRollBack() {
    browser.open("rules?name=seen");
    page.click("#shadow button:has-text('Promote')");
    assertThat(page.locator("#rule-outcome")).containsText("Version 2 applies from");
    assertThat(page.locator("#shadow-card")).isHidden();
    assertThat(page.locator("#rule-history .pill")).hasText(new String[] {"live", "ended"});
    page.click("#rule-history summary:has-text('Version 1')");
    photographBoth("history");

    page.click("#rule-history button:has-text('Roll back')");
    assertThat(page.locator("#rule-outcome")).containsText("Version 3 applies from");
    assertThat(page.locator("#rule-text")).hasValue(rule("seen", 900));
  }

  void runAndStopTheShadowOfANewRule() {
    page.click("#new-rule");
    assertThat(page.locator("#save-rule")).hasText("Create rule");
    page.fill("#rule-text", rule("fresh", 5));
    page.click("#shadow-rule");
    assertThat(page.locator("#rule-list li:has-text('fresh shadow v1') .pill")).hasText("running");
    page.reload();
    assertThat(page.locator("#rule-text")).hasValue(rule("fresh", 5));
    assertThat(cluster.run("rules", "list").out()).doesNotContain("fresh");
    page.click("#shadow button:has-text('Stop')");
    assertThat(page.locator("#rule-list")).not().containsText("fresh");
  }

  void runAShadowOnTheCommandLine() throws Exception {
    cluster.run("rules", "put", cluster.file("typed.sql", rule("typed", 900)));
    Path edited =
        cluster.file(
            "typed.sql", cluster.run("rules", "get", "typed").out().replace("> 900", "> 90"));
    assertThat(cluster.run("rules", "put", "--shadow", edited).out())
        .contains("shadow version 1 of typed applies");
    call("typed", "before", 100);

    assertThat(awaitKeys(1, "--shadow")).containsExactly("before");
    assertThat(cluster.run("rules", "list", "--shadow").out()).contains("typed");
    assertThat(cluster.run("rules", "get", "typed").out()).contains("> 900");
    assertThat(cluster.attempt("rules", "promote", "hot_number").err())
        .contains("has had no shadow");
    assertThat(cluster.attempt("rules", "rollback", "typed").err()).contains("no earlier version");
  }

  void promoteItAfterAFailover() throws Exception {
    call("typed", "after", 100);
    assertThat(awaitKeys(2, "--shadow")).containsExactly("before", "after");

    assertThat(cluster.run("rules", "promote", "typed").out())
        .contains("version 2 of typed applies");
    call("typed", "promoted", 100);
    assertThat(awaitKeys(1, "--from=0")).containsExactly("promoted");
    assertThat(cluster.run("rules", "list", "--shadow").out()).doesNotContain("typed");

    cluster.run("rules", "rollback", "typed");
    assertThat(cluster.run("rules", "history", "typed").out())
        .containsSubsequence(
            "version 3 (live), from",
            "> 900 ",
            "version 2 (ended), from",
            " until ",
            "> 90 ",
            "version 1 (ended)");
    cluster.run("rules", "put", "--shadow", cluster.file("typed.sql", rule("typed", 900)));
    assertThat(cluster.run("rules", "promote", "typed").out())
        .contains("version 3 of typed applies");
    assertThat(cluster.run("rules", "list", "--shadow").out()).doesNotContain("typed");
    cluster.run("rules", "delete", "typed");
    assertThat(cluster.run("rules", "rollback", "typed", 2).out())
        .contains("version 4 of typed applies");
  }

  void findNoTraceOfThemInTheAlertLog() throws IOException {
    List<JsonNode> records = cluster.run("alerts", "--json").lines();
    assertThat(records)
        .map(it -> it.get("offset").asInt())
        .isEqualTo(IntStream.range(0, records.size()).boxed().toList());
    assertThat(records.toString()).doesNotContain("shadow", "short", "before", "after");
  }

  private List<String> awaitKeys(int count, String option) throws Exception {
    Callable<List<JsonNode>> read =
        () -> cluster.run("alerts", "--rule", "typed", "--json", option).lines();
    TestCluster.await(() -> read.call().size() >= count);
    return read.call().stream().map(it -> it.get("key").asText()).toList();
  }

  private void photographBoth(String name) {
    browser.photograph(name);
    browser.beNarrow();
    browser.photograph("phone-" + name);
    browser.beWide();
  }
}
