package dev.insitu.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.Command;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Most events are pushed with only the columns that a rule reads, yet every alert shows some. */
class EvidenceTest {
  @ParameterizedTest
  @ValueSource(strings = {"COUNT(*) >= 1", "COUNT(DISTINCT site) >= 1"})
  void everyWindowOfABacklogHasAnEventToShow(String goal) {
    Stage stage =
        new Stage(
            """
            CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
            CREATE RULE any_call ON calls PARTITION BY caller WITHIN 10 SECONDS HAVING %s;
            """
                .formatted(goal));
    long nowMs = stage.active().nowMs();
    // A key's first events are always sent in full.
    stage.call("s0", 1, 0.5, nowMs - 600_000);
    stage.pass(2_000);
    for (int call = 1; call < 40; call++) {
      stage.call("s0", 1, 0.5, nowMs - 11_000 * call);
    }
    stage.pass(2_000);

    assertThat(stage.alerts())
        .hasSize(40)
        .extracting(Command.Alert::evidence)
        .allSatisfy(events -> assertThat(events).hasSize(1));
  }
}
