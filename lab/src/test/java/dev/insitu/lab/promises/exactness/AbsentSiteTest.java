package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A site holds doubtful calls under a claim, and is cut off before a new owner has heard of that.
 * Sure calls elsewhere then complete a match which only the absent site's calls can show.
 */
class AbsentSiteTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE busy ON calls PARTITION BY caller WITHIN 10 MINUTES
      WHERE premium HAVING COUNT(*) >= 20 WITH PROBABILITY >= 0.6 QUIET 10 MINUTES;
      """;

  private final Stage stage = new Stage(RULES);

  @BeforeEach
  void completeAMatchWithoutTheSite() {
    stage.call("s0", 1_200, 0.01);
    stage.pass(30_000);
    stage.cut("s0");
    stage.restartCoordinators();
    stage.pass(10_000);
    stage.call("s1", 9, 1);
    // Several checkpoints pass the calls.
    stage.pass(40_000);
    assertThat(stage.alerts()).isEmpty();
  }

  @Test
  void theMatchIsAlertedWhenTheSiteReturns() {
    assertAlertedOnReturn();
  }

  @Test
  void theNextOwnerInheritsTheDebt() {
    stage.active().kill();
    stage.pass(30_000);

    assertAlertedOnReturn();
  }

  @Test
  void theSiteMayReturnWhileNoCoordinatorRuns() {
    stage.world.coordinators.forEach(Machine::kill);
    stage.heal("s0");
    stage.world.coordinators.forEach(Machine::start);
    stage.pass(5_000);

    assertThat(stage.alerts()).hasSize(1);
  }

  private void assertAlertedOnReturn() {
    stage.heal("s0");
    stage.pass(5_000);

    assertThat(stage.alerts()).singleElement().satisfies(it -> assertThat(it.unheard()).isEmpty());
  }
}
