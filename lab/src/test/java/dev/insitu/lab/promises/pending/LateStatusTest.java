package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.RuleStatus;
import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One owner's workers get no processor time, while its other threads run on. */
class LateStatusTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theRuleLagsAndTheGaugesRiseUntilTheAlertsAreOut(int member) {
    Stage stage = new Stage(Stage.RULES, 2);
    stage.pass(15_000);
    CoordinatorMachine stuck =
        stage.world.coordinators.stream()
            .filter(machine -> machine.coordinator().isActive())
            .toList()
            .get(member);
    stuck.workersStuckUntilMs = stage.world.timeline.nowMs() + 20_000;
    List<String> phones = IntStream.range(0, 200).mapToObj(i -> "+" + i / 2).toList();
    stage.save("s0", phones, 0.9, stuck.nowMs());
    stage.pass(4_000);

    for (long stuckMs = 4_000; stuckMs < 20_000; stuckMs += 500) {
      assertThat(status(stuck).state()).isEqualTo(RuleStatus.State.LAGGING);
      assertThat(status(stuck).lagMs()).isBetween(stuckMs - 4_000, stuckMs);
      assertThat(
              stuck.coordinator().stats().stream()
                  .mapToLong(ShardStats::delayMs)
                  .min()
                  .orElseThrow())
          .isBetween(stuckMs - 1_000, stuckMs);
      stage.pass(500);
    }
    stage.pass(10_000);

    assertThat(stage.alerts()).hasSize(phones.size() / 2);
    assertThat(status(stuck).state()).isEqualTo(RuleStatus.State.LIVE);
  }

  /** Further takeovers make the matches over a minute old, though no outage is that long. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void aLongReplayLagsOnceOneOfItsFewMatchesIsLate(int takeovers) {
    Stage stage =
        new Stage(
            Stage.RULES,
            1,
            world -> world.pieceLimits = new PieceLimits(1, 32, Long.MAX_VALUE, Long.MAX_VALUE));
    stage.pass(15_000);
    long nowMs = stage.active().nowMs();
    stage.world.coordinators.forEach(Machine::kill);
    List<String> phones = IntStream.range(0, 1_000).mapToObj(i -> "+" + i).toList();
    stage.save("s0", phones, 0.9, nowMs);
    stage.save("s1", phones.subList(0, 20), 0.9, nowMs);
    stage.pass(5_000);
    stage.world.coordinators.forEach(Machine::start);
    for (int takeover = 0; takeover < takeovers; takeover++) {
      stage.pass(4_000);
      stage.world.coordinators.forEach(Machine::kill);
      stage.pass(12_000);
      stage.world.coordinators.forEach(Machine::start);
    }
    stage.pass(20_000);

    assertThat(stage.alerts()).hasSizeBetween(1, 19);
    for (int second = 0; second < 300 && stage.alerts().size() < 20; second++) {
      assertThat(status(stage.active()).state()).isEqualTo(RuleStatus.State.LAGGING);
      stage.pass(1_000);
    }
    stage.pass(120_000);
    assertThat(stage.alerts()).hasSize(20);
    assertThat(status(stage.active()).state()).isEqualTo(RuleStatus.State.LIVE);
  }

  private static RuleStatus status(CoordinatorMachine machine) {
    return machine.coordinator().ruleStatuses(machine.nowMs()).orElseThrow().get(0);
  }
}
