package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** QUIET carries across versions, also when the new one is the longer. */
class LongerQuietTest {
  private static final String RULE =
      "CREATE RULE once ON calls PARTITION BY caller WITHIN 1 MINUTE WHERE premium HAVING COUNT(*) >= 1 WITH PROBABILITY >= 0.8 QUIET %s;";

  private final Stage stage =
      new Stage(
          "CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);"
              + RULE.formatted("10 MINUTES"));

  @Test
  @Tag("slow")
  void anAlertOfTheOldVersionStandsForHitsOfTheNew() {
    stage.call("s0", 1, 0.9);
    stage.pass(82 * 60_000);
    Command put = new Command.PutRule(RULE.formatted("1 DAY"), stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(10_000);
    stage.call("s0", 1, 0.9);
    stage.pass(5_000);

    assertThat(stage.alerts()).hasSize(1);
  }
}
