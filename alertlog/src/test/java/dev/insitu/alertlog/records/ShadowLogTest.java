package dev.insitu.alertlog.records;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.catalog.RuleHistory;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.rules.Shadow;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShadowLogTest {
  private static final String SHADOW = Shadow.nameOf("each");

  private final InMemoryStore store = new InMemoryStore();
  private final TestLog log = new TestLog(store);
  private final RecordLog shadows = log.state.records().shadows().records();

  ShadowLogTest() {
    log.apply(new Command.PutRule(Shadow.of(TestLog.SCRIPT.rules().get(0)).text(), 1));
    log.apply(TestLog.activation(log.state, SHADOW, 2));
  }

  @Test
  void eachLogHasItsOwnOffsetsAndItsOwnSearches() {
    for (int i = 0; i < 3_000; i++) {
      assertThat(log.apply(TestLog.alert(SHADOW, "+" + i, 10 + i))).isFalse();
    }
    assertThat(log.apply(TestLog.alert("each", "+7", 17), TestLog.alert(SHADOW, "+7", 17)))
        .isTrue();
    assertThat(shadows.writeNextColumns()).isTrue();

    RecordLog reopened = new AlertLogStateMachine(TestLog.TOPOLOGY, store).records();
    AlertFilter seven = new AlertFilter("each", "+7", 0, 100);
    assertThat(reopened.newest(seven, Long.MAX_VALUE, 5).items())
        .map(AlertPage.Item::offset)
        .containsExactly(0L);
    assertThat(reopened.shadows().records().newest(seven.amongShadows(), Long.MAX_VALUE, 5).items())
        .map(AlertPage.Item::offset)
        .containsExactly(7L);
    assertThat(reopened.shadows().records().nextOffset()).isEqualTo(3_000);
  }

  @Test
  void aShadowsGapStaysOutOfTheAlertLog() {
    log.apply(new Command.DeleteRule(SHADOW, 50, 50, 50));

    assertThat(log.apply(new Command.Gap(Command.Gap.ALL_SITES, 2, 50, 60, SHADOW))).isFalse();
    assertThat(shadows.nextOffset()).isEqualTo(1);
  }

  @Test
  void aPromotedRuleKeepsWhatItsShadowHasCountedSinceItsFromNow() {
    Rule weekly =
        Script.parseRule(
            "CREATE RULE weekly ON calls PARTITION BY caller WITHIN 7 DAYS FROM NOW HAVING COUNT(*) >= 9",
            TestLog.SCRIPT.streams());
    log.apply(
        new Command.PutRule(Shadow.of(weekly).text(), 10),
        new Command.ActivateRule(Shadow.nameOf("weekly"), 1, 20));

    log.apply(new Command.PutRule(weekly.text(), TestLog.DAY_MS));

    assertThat(log.state.catalog().lanes())
        .filteredOn(lane -> lane.keep() != null)
        .map(lane -> lane.members().size() + " from " + lane.countsFromMs())
        .containsExactly("2 from 10");
  }

  @Test
  void itsRecordsGoAfterAWeek() {
    log.apply(TestLog.alert(SHADOW, "+1", 10), TestLog.alert(SHADOW, "+2", 3 * TestLog.DAY_MS));
    for (long hour = 1; hour <= 8 * 24; hour++) {
      log.apply(TestLog.settled(hour * 3_600_000));
    }

    assertThat(shadows.firstOffset()).isEqualTo(1);
  }

  @Test
  void aRefusedPromotionLeavesTheShadowAndTheHistoryHasTheSpanOfEachEndedVersion() {
    Rule other =
        Script.parseRule(
            TestLog.SCRIPT.rules().get(0).text().replace(">= 2", ">= 5"), TestLog.SCRIPT.streams());
    log.apply(
        new Command.PutRule(Shadow.of(other).text(), 10), new Command.ActivateRule(SHADOW, 2, 20));
    log.apply(new Command.PutRule(other.text(), 30), new Command.RefuseRule("each", 2, "no", 40));
    assertThat(log.state.ruleSet().named()).containsKey(SHADOW);

    log.apply(new Command.PutRule(other.text(), 50), new Command.ActivateRule("each", 3, 60));

    assertThat(log.state.ruleSet().named()).doesNotContainKey(SHADOW);
    assertThat(
            Stream.of("each", SHADOW)
                .flatMap(name -> log.state.ruleSet().history().versionsOf(name, 9, 9).stream()))
        .map(it -> it.version() + " until " + it.untilMs().orElse(0))
        .containsExactly("3 until 0", "1 until 60", "2 until 60", "1 until 20");
    assertThat(log.state.ruleSet().history().versionsOf("each", 3, 9))
        .map(RuleHistory.Recorded::version)
        .containsExactly(1);
    assertThat(log.state.ruleSet().history().versionsOf("each", 9, 1))
        .map(RuleHistory.Recorded::version)
        .containsExactly(3);
  }
}
