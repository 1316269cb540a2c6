package dev.insitu.alertlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.catalog.RuleVersion;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.util.List;
import org.junit.jupiter.api.Test;

class AlertLogStateMachineTest {
  private static final Script SCRIPT =
      Script.parse(
          """
      CREATE STREAM calls (caller TEXT, callee TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE quiet ON calls PARTITION BY caller WITHIN 1 MINUTE WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.8 QUIET 10 SECONDS;
      CREATE RULE loud ON calls PARTITION BY caller WITHIN 1 MINUTE WHERE premium HAVING COUNT(*) >= 3 WITH PROBABILITY >= 0.8;
      CREATE RULE dialed ON calls PARTITION BY callee WITHIN 1 MINUTE WHERE premium HAVING COUNT(*) >= 3 WITH PROBABILITY >= 0.8;""");

  private final AlertLogStateMachine state =
      new AlertLogStateMachine(new Topology(List.of(), List.of(), 500), new InMemoryStore());

  AlertLogStateMachineTest() {
    apply(
        new Command.Found(
            "c0",
            1,
            Plan.ADAPTIVE,
            SCRIPT.streams(),
            SCRIPT.rules().stream().map(Rule::text).toList(),
            0));
  }

  private void apply(Command... commands) {
    state.apply(state.appliedIndex() + 1, CommandCodec.encode(List.of(commands)));
  }

  private boolean accepts(boolean revision, String rule, long endMs, String... unheard) {
    long before = state.records().nextOffset();
    apply(
        new Command.Alert(
            revision,
            rule,
            1,
            "calls",
            "+1",
            endMs,
            0.9,
            endMs,
            endMs,
            List.of(unheard),
            List.of()));
    return state.records().nextOffset() > before;
  }

  @Test
  void aMatchIsAlertedOnce() {
    assertThat(accepts(false, "loud", 100)).isTrue();
    assertThat(accepts(false, "loud", 100)).isFalse();
    assertThat(accepts(false, "loud", 101)).isTrue();
  }

  @Test
  void anAlertStandsForItsQuietOnBothSides() {
    assertThat(accepts(false, "quiet", 50_000)).isTrue();
    assertThat(accepts(false, "quiet", 40_001)).isFalse();
    assertThat(accepts(false, "quiet", 59_999)).isFalse();
    assertThat(accepts(false, "quiet", 40_000)).isTrue();
    assertThat(accepts(false, "quiet", 60_000)).isTrue();
  }

  @Test
  void aRevisionMustHearAnotherSite() {
    assertThat(accepts(true, "loud", 100)).isFalse();
    assertThat(accepts(false, "loud", 100, "s1", "s2")).isTrue();
    assertThat(accepts(true, "loud", 100, "s2")).isTrue();
    assertThat(accepts(true, "loud", 100, "s2")).isFalse();
    assertThat(accepts(true, "loud", 100)).isTrue();
    assertThat(state.unrevised().read(Shards.of("+1"), 0, 1)).isEmpty();
  }

  @Test
  void rulesWithTheSameKeyShareALane() {
    assertThat(state.catalog().lanes())
        .extracting(lane -> lane.members().size())
        .containsExactly(2, 1);
  }

  @Test
  void aReplacedRuleEndsWhereItsSuccessorBegins() {
    Command.PutRule put =
        new Command.PutRule(SCRIPT.rules().get(2).text().replace(">= 3", ">= 4"), 5_000);
    apply(put);
    apply(put);
    apply(new Command.ActivateRule("dialed", 2, 7_000));

    assertThat(state.rules()).extracting(RuleVersion::version).containsExactly(1, 1, 2);
    assertThat(state.catalog().lanes()).hasSize(2);
    List<LaneSpec.Member> members = state.catalog().lanes().get(1).members();
    assertThat(members).extracting(LaneSpec.Member::untilMs).containsExactly(7_000L, Time.MAX_TIME);
    assertThat(members.get(1).fromMs()).isEqualTo(7_000);
  }

  @Test
  void anAlertThatAnActivationHasOvertakenIsRefused() {
    apply(new Command.PutRule(SCRIPT.rules().get(1).text().replace(">= 3", ">= 4"), 5_000));
    // Its event is dated ahead, or else it would put the activation off.
    apply(
        new Command.Alert(
            false, "loud", 1, "calls", "+1", 7_001, 0.9, 5_500, 5_500, List.of(), List.of()));
    assertThat(state.records().count()).isOne();
    apply(new Command.ActivateRule("loud", 2, 7_000));

    assertThat(accepts(false, "loud", 7_000)).isFalse();
    assertThat(accepts(false, "loud", 6_999)).isTrue();
  }

  @Test
  void changesThatCrossOnTheirWayToTheLogLeaveOneVersionForEachWindow() {
    String text = SCRIPT.rules().get(2).text();
    apply(new Command.PutRule(text.replace(">= 3", ">= 4"), 5_000));
    apply(new Command.ActivateRule("dialed", 2, 7_000));
    apply(new Command.PutRule(text.replace(">= 3", ">= 5"), 4_000));
    apply(new Command.ActivateRule("dialed", 3, 6_000));

    List<LaneSpec.Member> members = state.catalog().lanes().get(1).members();
    assertThat(members.get(2).fromMs()).isEqualTo(members.get(0).untilMs());
  }
}
