package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.alertlog.RuleStatus;
import dev.insitu.alertlog.RuleStatus.State;
import dev.insitu.alertlog.catalog.NamedRule;
import dev.insitu.alertlog.catalog.RuleVersion;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.rules.Script;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rule is put whose window is longer than that of any rule before it. */
class LongerWindowTest {
  private static final long MINUTE_MS = 60_000;
  private static final String RULE =
      "CREATE RULE long ON calls PARTITION BY caller WITHIN %d MINUTES WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6;";

  private final Stage stage = new Stage(Stage.RULES.replace(">= 2", ">= 100"));

  @Test
  @Tag("slow")
  void itIsRefusedIfEventsHaveExpiredAndCanBePutWhenTheSitesHaveKeptEnough() {
    stage.call("s0", 1, 0.9);
    stage.pass(81 * MINUTE_MS);
    stage.call("s0", 1, 0.5);
    put(100);
    assertThat(status().state()).isEqualTo(State.REFUSED);
    assertThat(status().refusal()).contains("expired at s0", "Put it again after");

    stage.restartCoordinators();
    stage.pass(85 * MINUTE_MS);
    put(100);
    stage.call("s1", 2, 0.9);
    stage.pass(2_000);

    assertThat(status().state()).isEqualTo(State.LIVE);
    assertOneExactAlert(0.9);
  }

  @Test
  void theSitesStopKeepingEventsForARefusedRuleThatIsDeleted() {
    stage.call("s0", 1, 0.9);
    stage.cut("s1");
    put(180);
    assertThat(stage.world.sites.get("s0").get(0).site().catalog().wantedWindowMs()).isPositive();

    submit(new Command.DeleteRule("long", nowMs()));
    assertThat(stage.world.sites.get("s0").get(0).site().catalog().wantedWindowMs()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1800, LIVE", "1801, REFUSED"})
  void aLongerSettleNeedsNoWordOfACutOffSiteUnlessTheWindowGrowsToo(int minutes, State state) {
    submit(new Command.PutRule(RULE.formatted(1800).replace(";", " SETTLE 10 SECONDS;"), nowMs()));
    stage.call("s1", 1, 0.9);
    stage.cut("s1");
    stage.pass(3_000);

    submit(
        new Command.PutRule(RULE.formatted(minutes).replace(";", " SETTLE 10 MINUTES;"), nowMs()));
    stage.pass(MINUTE_MS);

    NamedRule rule = stage.active().coordinator().alertLog().ruleSet().rule("long");
    assertThat(rule.refusal() != null).isEqualTo(state == State.REFUSED);
    assertThat(rule.current())
        .extracting(RuleVersion::version)
        .isEqualTo(state == State.LIVE ? 2 : 1);
  }

  @Test
  void aWholeDayIsPossibleWhileNothingHasExpired() {
    stage.call("s0", 1, 0.5, nowMs() - 59 * MINUTE_MS);
    stage.pass(20 * MINUTE_MS);
    put(24 * 60);
    stage.call("s1", 2, 0.9);
    stage.pass(2_000);

    assertOneExactAlert(0.9);
  }

  @Test
  @Tag("slow")
  void aSiteThatIsCutOffKeepsTheEventsForARuleOfAnHour() {
    stage.call("s0", 1, 0.5);
    stage.pass(55 * MINUTE_MS);
    stage.cut("s0");
    put(60);
    stage.call("s0", 2, 0.9);
    stage.pass(MINUTE_MS);
    stage.world.sites.get("s0").forEach(Machine::kill);
    stage.world.sites.get("s0").forEach(Machine::start);
    stage.pass(30 * MINUTE_MS);
    stage.heal("s0");
    stage.pass(MINUTE_MS);

    assertOneExactAlert(0.9);
  }

  @Test
  void aRuleOfOverAnHourNeedsAllItsSitesUnlessOneAsLongIsInForce() {
    stage.cut("s0");
    put(180);
    assertThat(status().refusal()).contains("s0 has not said");

    stage.heal("s0");
    stage.pass(5_000);
    put(180);
    assertThat(status().state()).isEqualTo(State.LIVE);

    stage.cut("s0");
    put(179);
    assertThat(status().live().number()).isEqualTo(3);
  }

  @Test
  @Tag("slow")
  void expiredEventsOfAnotherStreamAreNoReasonToRefuseIt() {
    stage.call("s0", 1, 0.9);
    stage.pass(81 * MINUTE_MS);
    submit(
        new Command.PutStream(
            Script.parseStream("CREATE STREAM texts (caller TEXT, premium UNCERTAIN BOOLEAN);"),
            nowMs()));
    stage.world.sites.get("s0").forEach(Machine::kill);
    stage.world.sites.get("s0").forEach(Machine::start);
    stage.pass(10_000);
    submit(new Command.PutRule(RULE.formatted(24 * 60).replace("calls", "texts"), nowMs()));
    assertThat(status().state()).isEqualTo(State.LIVE);

    put(100);
    assertThat(status().refusal()).contains("expired at s0");
  }

  /** Senders are refused when the memory is full, and rules that may never come are no reason. */
  @Test
  void aSiteThatIsShortOfMemoryKeepsNoEventsForRulesThatAreNotInForce() {
    stage.call("s0", 1, 0.5);
    stage.pass(55 * MINUTE_MS);
    stage.cut("s1");
    put(180);
    stage.cut("s0");
    stage.pass(30 * MINUTE_MS);
    List<SiteMachine> members = stage.world.sites.get("s0");
    assertThat(members.get(0).site().read("calls", 0, 1).events()).hasSize(1);

    members.forEach(member -> member.site().admission().setRoomForRules(false));
    stage.pass(MINUTE_MS);
    assertThat(members.get(0).site().read("calls", 0, 1).events()).isEmpty();
  }

  /** Only s0 has heard of the rule when the log loses it, so s1 keeps no events for it. */
  @Test
  @Tag("slow")
  void aRuleThatACutOffSiteBringsBackAfterARestoreGivesNoWrongProbability() {
    stage.call("s1", 1, 0.5);
    stage.pass(55 * MINUTE_MS);
    int copy = stage.world.alertLog.length();
    stage.cut("s1");
    stage.cut("s2");
    put(60);
    stage.cut("s0");
    stage.restoreLog(copy);
    stage.heal("s1");
    stage.heal("s2");
    stage.call("s1", 2, 0.9);
    stage.pass(30 * MINUTE_MS);
    stage.heal("s0");
    stage.pass(MINUTE_MS);

    assertThat(stage.alerts())
        .allSatisfy(alert -> assertThat(alert.probability()).isCloseTo(0.9, within(1e-9)));
  }

  /** The alert of "away" is raised during the cut, and a revision could not count s0 in full. */
  @Test
  @Tag("slow")
  void aWindowThatLacksEventsGetsARecordOnlyIfItsHitIsCertain() {
    stage.save("s0", List.of("+1", "away"), 0.5, nowMs());
    stage.pass(55 * MINUTE_MS);
    stage.cut("s0");
    stage.world.sites.get("s0").forEach(member -> member.site().admission().setRoomForRules(false));
    put(60);
    long endMs = nowMs();
    stage.save("s0", List.of("+1", "+1", "away"), 0.9, endMs);
    stage.save("s0", List.of("certain", "certain"), 1, endMs);
    stage.save("s1", List.of("away", "away"), 0.9, endMs);
    stage.pass(30 * MINUTE_MS);
    stage.save("s0", List.of("whole", "whole"), 0.9, nowMs());
    stage.heal("s0");
    stage.pass(MINUTE_MS);

    assertThat(stage.alerts())
        .extracting(alert -> alert.key() + alert.unheard())
        .containsExactlyInAnyOrder("away[s0]", "certain[]", "whole[]");
    assertThat(stage.gaps())
        .anyMatch(gap -> gap.concerns("long") && gap.fromMs() <= endMs && endMs < gap.untilMs());
  }

  @Test
  @Tag("slow")
  void aKeyIsNotCalledClearOnAWindowThatLacksEvents() {
    loseARuleThatOnlyS0Knows();
    // The archive goes once an event has expired that was saved after its last lane had gone.
    stage.pass(80 * MINUTE_MS);
    stage.save("s1", List.of("+2"), 0.9, nowMs());
    stage.pass(81 * MINUTE_MS);

    assertThat(completeTheMatchAsS0Returns().verdict()).isEqualTo(KeyStatus.Verdict.PENDING);
  }

  @Test
  @Tag("slow")
  void itIsAMatchWhileTheDeletedRulesArchiveStillHasThem() {
    loseARuleThatOnlyS0Knows();
    stage.pass(85 * MINUTE_MS);

    KeyStatus status = completeTheMatchAsS0Returns();
    assertThat(status.verdict()).isEqualTo(KeyStatus.Verdict.MATCH);
    assertThat(status.probability()).isCloseTo(0.81, within(1e-9));
    assertThat(stage.alerts()).extracting(Command.Alert::key).containsExactly("+1");
  }

  /** The other sites had kept that rule's events only for another rule, which is deleted. */
  private void loseARuleThatOnlyS0Knows() {
    stage.call("s1", 1, 0.9);
    submit(new Command.PutRule(RULE.formatted(180).replace("long", "other"), nowMs()));
    int copy = stage.world.alertLog.length();
    stage.cut("s1");
    stage.cut("s2");
    put(179);
    stage.cut("s0");
    stage.restoreLog(copy);
    stage.heal("s1");
    stage.heal("s2");
    stage.pass(10_000);
    submit(new Command.DeleteRule("other", nowMs()));
  }

  private KeyStatus completeTheMatchAsS0Returns() {
    stage.heal("s0");
    stage.call("s1", 1, 0.9);
    stage.pass(MINUTE_MS);
    var answer = stage.active().coordinator().keyStatus("long", "+1", nowMs());
    stage.pass(2_000);

    assertThat(answer).isCompleted();
    assertThat(answer.join().unheard()).isEmpty();
    return answer.join();
  }

  private void assertOneExactAlert(double probability) {
    assertThat(stage.gaps()).isEmpty();
    assertThat(stage.alerts()).hasSize(1);
    assertThat(stage.alerts().get(0).unheard()).isEmpty();
    assertThat(stage.alerts().get(0).probability()).isCloseTo(probability, within(1e-9));
  }

  private RuleStatus status() {
    return stage.active().coordinator().ruleStatuses(nowMs()).orElseThrow().stream()
        .filter(status -> status.name().equals("long"))
        .findFirst()
        .orElseThrow();
  }

  private void put(int minutes) {
    submit(new Command.PutRule(RULE.formatted(minutes), nowMs()));
  }

  private void submit(Command command) {
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(command)));
    stage.pass(10_000);
  }

  private long nowMs() {
    return stage.active().nowMs();
  }
}
