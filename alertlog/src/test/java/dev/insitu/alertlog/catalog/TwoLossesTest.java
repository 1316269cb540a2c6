package dev.insitu.alertlog.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Only a cut-off site knows of a rule's change. The coordinators lose their disks, take an older
 * catalog back, change other rules, and lose their disks again before they hear that site.
 */
class TwoLossesTest {
  private static final String CHANGED = text("kept", 3);
  private static final String DELETED = "";

  private long nowMs = 1_000;

  @Test
  void theChangeHolds() {
    assertThat(textsAfterTwoLosses(FeatureLevel.NEWEST, 1)).containsOnly(CHANGED);
  }

  @Test
  @ExpectedToFail(value = "A catalog of level 8 has no stamps.", withExceptions = KnownBug.class)
  void soItDoesAtLevel8() {
    List<String> texts = textsAfterTwoLosses(FeatureLevel.V8, 1);

    assertThat(texts).isSubsetOf(CHANGED, text("kept", 2));
    KnownBug.breaks(() -> assertThat(texts).containsOnly(CHANGED));
  }

  @Test
  void andAfterThousandsOfOtherChanges() {
    List<String> texts = textsAfterTwoLosses(FeatureLevel.NEWEST, CatalogMerge.MOST_STAMPS);

    assertThat(texts).isSubsetOf(CHANGED, text("kept", 2));
    assertThat(texts).containsOnly(CHANGED);
  }

  @Test
  void aNewRuleHoldsToo() {
    assertThat(newRulesAfterTwoLosses(1)).containsOnly(CHANGED);
  }

  @Test
  @Tag("slow")
  void soItDoesAfterThousandsOfOtherChanges() {
    assertThat(newRulesAfterTwoLosses(CatalogMerge.MOST_STAMPS)).containsOnly(CHANGED);
  }

  @Test
  @Tag("slow")
  void aDeletionThatHasLeftTheCatalogStillHoldsAgainstARuleThatItsLogKnew() {
    AlertLogStateMachine first = emptied(FeatureLevel.NEWEST);
    put(first, "kept", CHANGED);
    AlertLogStateMachine second = emptied(FeatureLevel.NEWEST);
    apply(second, new Command.Recover(first.catalog(), 0, ++nowMs));
    apply(second, new Command.DeleteRule("kept", ++nowMs));
    changeOthers(second, CatalogMerge.MOST_STAMPS);

    assertThat(merged(FeatureLevel.NEWEST, first, second)).isEqualTo(DELETED);
    assertThat(merged(FeatureLevel.NEWEST, second, first)).isEqualTo(DELETED);
  }

  /** One loss is enough. The stale catalog may also bring a change that only its site knew of. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("slow")
  void aSiteThatMissedADeletionAndThousandsOfChangesDoesNotBringTheRuleBack(boolean bringsMore) {
    AlertLogStateMachine first = emptied(FeatureLevel.NEWEST);
    put(first, "kept", CHANGED);
    Message.Catalog stale = first.catalog();
    apply(first, new Command.DeleteRule("kept", ++nowMs));
    changeOthers(first, CatalogMerge.MOST_STAMPS);
    if (bringsMore) {
      AlertLogStateMachine apart = emptied(FeatureLevel.NEWEST);
      apply(apart, new Command.Recover(stale, 0, ++nowMs));
      put(apart, "new", text("new", 2));
      stale = apart.catalog();
    }

    AlertLogStateMachine last = emptied(FeatureLevel.NEWEST);
    apply(last, new Command.Recover(first.catalog(), 0, ++nowMs));
    apply(last, new Command.Recover(stale, 0, ++nowMs));

    assertThat(last.ruleSet().rule("kept").newest()).isEmpty();
    assertThat(last.ruleSet().rule("new").newest().isPresent()).isEqualTo(bringsMore);
    assertThat(last.catalog().lanes().stream().flatMap(lane -> lane.members().stream()))
        .noneMatch(member -> member.text().equals(CHANGED) && member.untilMs() > nowMs);
  }

  private List<String> textsAfterTwoLosses(FeatureLevel level, int otherNames) {
    AlertLogStateMachine first = emptied(level);
    put(first, "kept", text("kept", 2));
    return textsAfterTwoLosses(level, first, otherNames);
  }

  private List<String> newRulesAfterTwoLosses(int otherNames) {
    AlertLogStateMachine first = emptied(FeatureLevel.NEWEST);
    put(first, "older", text("older", 2));
    return textsAfterTwoLosses(FeatureLevel.NEWEST, first, otherNames);
  }

  /** For either order in which the sites give their catalogs. */
  private List<String> textsAfterTwoLosses(
      FeatureLevel level, AlertLogStateMachine first, int otherNames) {
    Message.Catalog stale = first.catalog();
    put(first, "kept", CHANGED);

    AlertLogStateMachine second = emptied(level);
    apply(second, new Command.Recover(stale, 0, ++nowMs));
    changeOthers(second, otherNames);

    return List.of(merged(level, first, second), merged(level, second, first));
  }

  private void changeOthers(AlertLogStateMachine log, int names) {
    for (int other = 0; other < names; other++) {
      put(log, "other" + other, text("other" + other, 2));
      apply(log, new Command.DeleteRule("other" + other, ++nowMs));
      if (other % 20 == 19) {
        // Deleted rules count against the limits until they expire.
        nowMs += 2 * Time.KEPT_MS;
        apply(log, TestLog.settled(nowMs));
      }
    }
  }

  private String merged(FeatureLevel level, AlertLogStateMachine one, AlertLogStateMachine other) {
    AlertLogStateMachine third = emptied(level);
    apply(third, new Command.Recover(one.catalog(), 0, ++nowMs));
    apply(third, new Command.Recover(other.catalog(), 0, ++nowMs));
    return third.ruleSet().rule("kept").newest().map(it -> it.rule().text()).orElse(DELETED);
  }

  private AlertLogStateMachine emptied(FeatureLevel level) {
    AlertLogStateMachine log = new AlertLogStateMachine(TestLog.TOPOLOGY, new InMemoryStore());
    nowMs += 60_000;
    apply(
        log,
        new Command.Found(
            "c0", 1, Plan.ADAPTIVE, TestLog.SCRIPT.streams(), List.of(), nowMs, level));
    return log;
  }

  private void put(AlertLogStateMachine log, String name, String text) {
    nowMs += 1_000;
    apply(log, new Command.PutRule(text, nowMs));
    apply(log, TestLog.activation(log, name, nowMs));
    assertThat(log.ruleSet().rule(name).hasCurrent(text)).isTrue();
  }

  private static void apply(AlertLogStateMachine log, Command command) {
    assertThat(log.apply(log.appliedIndex() + 1, CommandCodec.encode(List.of(command)))).isEmpty();
  }

  private static String text(String name, int count) {
    return "CREATE RULE %s ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= %d;"
        .formatted(name, count);
  }
}
