package dev.insitu.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import java.io.IOException;
import org.assertj.core.api.Assertions;

/** Writes a rule in the console, while someone else changes it. */
final class EditorTour {
  private static final String RULE =
      """
      CREATE RULE marathon ON calls
      PARTITION BY caller WITHIN 1 HOUR
      WHERE abroad
      HAVING SUM(duration) > 20000
      WITH PROBABILITY >= 0.9;""";

  private final TestCluster cluster;
  private final Browser browser;
  private final Page page;

  EditorTour(TestCluster cluster, Browser browser) {
    this.cluster = cluster;
    this.browser = browser;
    this.page = browser.page;
  }

  void createARuleAfterAMistake() {
    page.click("nav a:has-text('Rules')");
    page.fill("#rule-text", RULE.replace("duration", "duraton"));
    assertThat(page.locator("#rule-problem")).containsText("Line 4, column 12");
    assertThat(page.locator("#rule-marks mark")).hasText("duraton");
    assertThat(page.locator("#save-rule")).isDisabled();
    browser.photograph("mistake");

    page.fill("#rule-text", RULE);
    assertThat(page.locator("#derived")).containsText("SUM(duration) must reach 20001");
    Assertions.assertThat(
            page.waitForRequest("**/v1/rules/marathon", () -> page.click("#save-rule")).headers())
        .containsKey("asked-at");
    assertThat(page.locator("#rule-outcome")).containsText("Version 1 applies from");
    assertThat(page.locator("#rule-list li:has-text('marathon')")).containsText("live");
    browser.photograph("rule");
    Assertions.assertThat(cluster.run("rules", "list").out()).contains("marathon");
  }

  void keepADraftThroughAReloadAndAConflict() throws IOException {
    String mine = RULE.replace("20000", "30000");
    page.fill("#rule-text", mine);
    page.reload();
    assertThat(page.locator("#rule-text")).hasValue(mine);

    cluster.run("rules", "put", cluster.file("theirs.sql", RULE.replace("20000", "25000")));
    page.click("#save-rule");
    assertThat(page.locator("#rule-conflict")).containsText("Someone has changed marathon");
    assertThat(page.locator("#rule-conflict pre")).containsText("25000");
    assertThat(page.locator("#rule-text")).hasValue(mine);
    Assertions.assertThat(cluster.run("rules", "list", "--json").out()).doesNotContain("30000");
    browser.photograph("conflict");
    browser.beNarrow();
    browser.photograph("phone-conflict");
    browser.beWide();

    page.click("#rule-conflict button");
    assertThat(page.locator("#rule-outcome")).containsText("Version 3 applies from");
    Assertions.assertThat(cluster.run("rules", "list", "--json").out()).contains("30000");
    assertThat(page.locator("#discard-draft")).isHidden();
  }

  void keepAnExistingRuleFromANewOneOfItsName() {
    page.click("#new-rule");
    assertThat(page.locator("#save-rule")).hasText("Create rule");
    page.fill("#rule-text", RULE);
    page.click("#save-rule");
    assertThat(page.locator("#rule-conflict")).containsText("already is a rule named marathon");
    page.click("#discard-draft");
    assertThat(page.locator("#rule-text")).not().hasValue(RULE);
  }

  /** A longer window is refused while a site can't say whether it has the events. */
  void seeARuleStayLiveAfterARefusedEdit() throws IOException {
    Locator row = page.locator("#rule-list li:has-text('marathon')");
    row.click();
    assertThat(page.locator("#save-rule")).hasText("Replace marathon");
    cluster.processes().cut("s2");
    assertThat(row.locator(".pill")).hasText("pending");
    page.fill("#rule-text", RULE.replace("1 HOUR", "5 HOURS"));
    page.click("#save-rule");
    assertThat(page.locator("#rule-outcome")).containsText("Version 4 was refused");
    cluster.processes().heal("s2");

    assertThat(row.locator(".pill")).hasText("live");
    assertThat(row).containsText("v4 was not accepted, so v3 stays");
    browser.photograph("refused");
  }

  void deleteTheRule() {
    page.click("#delete-rule");
    assertThat(page.locator("#rule-outcome")).containsText("marathon no longer applies");
    assertThat(page.locator("#rule-list li:has-text('marathon')")).hasCount(0);
  }
}
