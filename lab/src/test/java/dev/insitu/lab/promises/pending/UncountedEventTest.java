package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cut-off site has sent an event that is dated before a rule's FROM NOW. */
class UncountedEventTest {
  private static final String RULE =
      """
      CREATE RULE fresh ON calls PARTITION BY caller WITHIN 7 DAYS FROM NOW
      WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6;""";

  private final Stage stage = new Stage(Stage.RULES);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itHoldsNoWindowIfItWasSavedBeforeThat(boolean restart) {
    stage.call("s1", 1, 0.9, 0);
    putRule();
    matchWithoutTheSite(restart);

    assertThat(stage.alerts()).extracting(Command.Alert::rule).containsExactly("fresh");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itDoesIfItCameLate(boolean restart) {
    putRule();
    stage.call("s1", 1, 0.9, 0);
    matchWithoutTheSite(restart);

    assertThat(stage.alerts()).isEmpty();
    assertThat(stage.pending(stage.active(), 10)).anyMatch(window -> window.rule().equals("fresh"));
  }

  private void putRule() {
    stage.pass(5_000);
    Command put = new Command.PutRule(RULE, stage.active().nowMs());
    var unused = stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(10_000);
  }

  private void matchWithoutTheSite(boolean restart) {
    stage.pass(3_000);
    stage.cut("s1");
    if (restart) {
      stage.restartCoordinators();
    }
    stage.pass(15_000);
    stage.call("s0", 2, 0.9);
    stage.pass(2_000);
  }
}
