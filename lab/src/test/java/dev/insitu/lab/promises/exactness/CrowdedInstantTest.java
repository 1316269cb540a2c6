package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.message.Command;
import org.junit.jupiter.api.Test;

class CrowdedInstantTest {
  private static final int CROWD = 70_000;

  /** The bound is so close that one event too many or too few would show. */
  @Test
  void aMillisecondThatNoMessageHoldsIsCountedExactlyAfterATakeover() {
    Stage stage =
        new Stage(
            """
            CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
            CREATE RULE busy ON calls PARTITION BY caller WITHIN 10 MINUTES
            WHERE premium HAVING COUNT(*) >= %d WITH PROBABILITY >= 0.8;"""
                .formatted(CROWD + 2));
    long crowdMs = stage.active().nowMs();
    stage.call("s0", CROWD, 1, crowdMs);
    stage.call("s1", 1, 1, crowdMs + 1);
    stage.call("s1", 1, 1, crowdMs + 10);
    stage.pass(60_000);
    assertThat(stage.alerts()).extracting(Command.Alert::endMs).containsExactly(crowdMs + 10);

    stage.restartCoordinators();
    stage.pass(10_000);
    stage.call("s2", 1, 1, crowdMs + 5);
    stage.pass(60_000);

    assertThat(stage.alerts())
        .extracting(Command.Alert::endMs)
        .containsExactly(crowdMs + 10, crowdMs + 5);
    assertThat(stage.gaps()).isEmpty();
  }
}
