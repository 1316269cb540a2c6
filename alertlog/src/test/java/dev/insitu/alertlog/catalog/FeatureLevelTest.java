package dev.insitu.alertlog.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.RaiseLevel;
import dev.insitu.rules.Rule;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How the alert log comes by its feature level. */
class FeatureLevelTest {
  private static final Command RAISE = raiseTo(FeatureLevel.V9);

  @Test
  void aNewClusterStartsAtTheNewestLevel() {
    assertThat(new TestLog(new InMemoryStore()).state.catalog().level())
        .isEqualTo(FeatureLevel.NEWEST);
  }

  @Test
  void aRaiseGivesTheSitesANewCatalogOnceAndIsNeverUndone() {
    AlertLogStateMachine log = foundedAt(FeatureLevel.V8, 100);
    Message.Catalog before = log.catalog();

    Message.Catalog raised = apply(log, RAISE);

    assertThat(raised.level()).isEqualTo(FeatureLevel.V9);
    assertThat(raised.version()).isGreaterThan(before.version());
    assertThat(raised.lanes()).isEqualTo(before.lanes());
    assertThat(apply(log, RAISE)).isEqualTo(raised);
    assertThat(apply(log, raiseTo(FeatureLevel.V8))).isEqualTo(raised);
  }

  @Test
  void aCopyOfBeforeTheRaiseTakesTheLevelBackFromASite() {
    Message.Catalog atSite = apply(foundedAt(FeatureLevel.V8, 100), RAISE);
    Command recover = new Command.Recover(atSite, 0, 900);

    assertThat(apply(foundedAt(FeatureLevel.V8, 100), recover).level()).isEqualTo(FeatureLevel.V9);
    assertThat(CommandCodec.encode(List.of(recover))).as("0.1.0 stops at it").startsWith(2);
  }

  @Test
  void anEmptiedLogDoesNotRaiseAClusterThatMayHaveOldSites() {
    Message.Catalog atSite = foundedAt(FeatureLevel.V8, 100).catalog();
    AlertLogStateMachine emptied = foundedAt(FeatureLevel.NEWEST, 800);

    Message.Catalog recovered = apply(emptied, new Command.Recover(atSite, 0, 900));

    assertThat(recovered.level()).isEqualTo(FeatureLevel.V8);
    assertThat(recovered.extras().getSerializedSize()).isZero();
  }

  @Test
  void norDoesAChangeThatComesBeforeTheFirstSite() {
    Message.Catalog atSite = foundedAt(FeatureLevel.V11, 100).catalog();
    AlertLogStateMachine emptied = foundedAt(FeatureLevel.NEWEST, 800);
    apply(
        emptied,
        new Command.PutRule(
            "CREATE RULE early ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= 2;",
            850));

    assertThat(apply(emptied, new Command.Recover(atSite, 0, 900)).level())
        .isEqualTo(FeatureLevel.V11);
    assertThat(emptied.ruleSet().named()).containsKey("early");
  }

  @Test
  void aSiteThatMissedTheRaiseDoesNotLowerTheLevelOfAnEmptiedLog() {
    AlertLogStateMachine lost = foundedAt(FeatureLevel.V8, 100);
    Command old = new Command.Recover(lost.catalog(), 0, 900);
    Command raised = new Command.Recover(apply(lost, RAISE), 0, 900);

    for (List<Command> returns : List.of(List.of(old, raised), List.of(raised, old))) {
      AlertLogStateMachine emptied = foundedAt(FeatureLevel.NEWEST, 800);
      returns.forEach(recover -> apply(emptied, recover));
      assertThat(emptied.catalog().level()).isEqualTo(FeatureLevel.V9);
    }
  }

  @Test
  void onlyALogThatAllowsThemGivesANewRuleItsFinerFilter() {
    Command put =
        new Command.PutRule(
            "CREATE RULE share ON calls PARTITION BY caller WITHIN 1 MINUTE"
                + " HAVING SUM(1 / HOUR(time, 'UTC')) > 1;",
            850);
    RaiseLevel.Builder withFinerSums = RaiseLevel.newBuilder().setLevel(15).setFinerSums(true);
    AlertLogStateMachine raised = foundedAt(FeatureLevel.V14, 100);
    apply(
        raised,
        new Command.Envelope(CommandBody.newBuilder().setRaiseLevel(withFinerSums).build()));
    AlertLogStateMachine raisedWithout = foundedAt(FeatureLevel.V14, 100);
    apply(raisedWithout, raiseTo(FeatureLevel.V15));

    assertThat(
            List.of(
                foundedAt(FeatureLevel.V14, 100),
                raisedWithout,
                raised,
                foundedAt(FeatureLevel.V15, 100)))
        .extracting(
            log ->
                apply(log, put).lanes().stream()
                    .flatMap(lane -> lane.members().stream())
                    .anyMatch(member -> member.preparing() && member.filter() != 0))
        .containsExactly(false, false, true, true);
  }

  @Test
  void theRaiseTo16OpensOnlyTheLanesAnewThatReadPhoneNumbers() {
    AlertLogStateMachine log = foundedAt(FeatureLevel.V15, 100);
    String rule =
        "CREATE RULE spelt ON calls PARTITION BY E164(caller, 'HR') WITHIN 1 MINUTE HAVING COUNT(*) >= 2;";
    List<LaneSpec> others = log.catalog().lanes();
    List<LaneSpec> before = apply(log, new Command.PutRule(rule, 850)).lanes();

    List<LaneSpec> after = apply(log, raiseTo(FeatureLevel.V16)).lanes();

    assertThat(after).hasSameSizeAs(before).filteredOn(before::contains).isEqualTo(others);
  }

  private static Command raiseTo(FeatureLevel level) {
    return new Command.Envelope(
        CommandBody.newBuilder()
            .setRaiseLevel(RaiseLevel.newBuilder().setLevel(level.number()))
            .build());
  }

  private static AlertLogStateMachine foundedAt(FeatureLevel level, long atMs) {
    AlertLogStateMachine log = new AlertLogStateMachine(TestLog.TOPOLOGY, new InMemoryStore());
    List<String> rules = TestLog.SCRIPT.rules().stream().map(Rule::text).toList();
    apply(
        log,
        new Command.Found("c0", 1, Plan.ADAPTIVE, TestLog.SCRIPT.streams(), rules, atMs, level));
    return log;
  }

  /** Returns the catalog as a restart would find it. */
  private static Message.Catalog apply(AlertLogStateMachine log, Command command) {
    assertThat(log.apply(log.appliedIndex() + 1, CommandCodec.encode(List.of(command)))).isEmpty();
    log.load();
    return log.catalog();
  }
}
