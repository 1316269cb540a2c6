package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.catalog.Plan;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.params.IntRangeSource;

/**
 * A key waits for s1 only by its allowance, and no checkpoint has room to name it. That site
 * returns just after s2 has left, so the pending keys are not woken at once. Then the owner dies.
 */
class CheckpointAfterAReturnTest {
  @CartesianTest
  void theNextOwnerDoesNotWaitForTheOtherSite(
      @IntRangeSource(from = 0, to = 10_000, step = 1_000) int phaseMs,
      @CartesianTest.Values(ints = {2_000, 2_400}) int killedMs) {
    Stage stage =
        new Stage(
            Stage.RULES,
            1,
            Plan.EVEN,
            world -> world.pieceLimits = new PieceLimits(64, 9, Long.MAX_VALUE, Long.MAX_VALUE));
    stage.pass(5_000);
    stage.cut("s1");
    stage.pass(3_000);
    stage.call("s0", 2, 0.774);
    stage.pass(1_000);
    stage.call("s1", 1, 0.01);
    stage.pass(30_000 + phaseMs);
    stage.cut("s2");
    stage.pass(800);
    stage.heal("s1");
    stage.pass(killedMs - 800);
    stage.active().kill();
    stage.pass(10_000);

    assertThat(stage.alerts()).hasSize(1);
  }
}
