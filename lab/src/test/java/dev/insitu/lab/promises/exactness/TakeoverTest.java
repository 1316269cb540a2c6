package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * One site holds doubtful calls of a phone, of which the coordinators know only a claim. After a
 * takeover, sure calls elsewhere make a match that can be found only through that claim.
 */
class TakeoverTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE busy ON calls PARTITION BY caller WITHIN 10 MINUTES
      WHERE premium HAVING COUNT(*) >= 20 WITH PROBABILITY >= 0.6 QUIET 10 MINUTES;
      """;

  private final Stage stage = new Stage(RULES);

  @BeforeEach
  void claim() {
    stage.call("s0", 570, 0.01);
    stage.pass(30_000);
  }

  @Test
  void anotherLocationLearnsTheClaim() {
    stage.world.coordinators.stream()
        .filter(machine -> machine.coordinator().isActive())
        .forEach(Machine::kill);
    assertMatchIsFound();
  }

  @Test
  void coordinatorsThatAllStartAnewLearnTheClaim() {
    stage.restartCoordinators();
    assertMatchIsFound();
  }

  private void assertMatchIsFound() {
    stage.pass(10_000);
    assertThat(stage.alerts()).isEmpty();
    stage.call("s1", 15, 1);
    stage.pass(2_000);
    assertThat(stage.alerts()).hasSize(1);
  }
}
