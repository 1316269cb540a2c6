package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.rules.Event;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Under QUIET, an alert that the log refuses stands for no hit. */
class RefusedForerunnerTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE busy ON calls PARTITION BY caller WITHIN 2 SECONDS
      WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6 QUIET 5 SECONDS;
      """;

  /**
   * There are hits at 0, 3 and 6 s. If a cut-off site's event holds the first, the second is due.
   * Such an event reaches the log at every moment around the owner's verdict.
   */
  @Test
  void theHitThatItWouldHaveStoodForIsAlertedInPlaceOfTheNext() {
    Set<List<Long>> outcomes = new HashSet<>();
    for (long delayMs = 0; delayMs <= 1_000; delayMs += 40) {
      outcomes.add(alertedEnds(delayMs));
    }

    assertThat(outcomes).containsExactlyInAnyOrder(List.of(0L, 6_000L), List.of(3_000L));
  }

  private static List<Long> alertedEnds(long delayMs) {
    Stage stage = new Stage(RULES);
    stage.cut("s0");
    stage.pass(5_000);
    long firstMs = stage.active().nowMs() - 10_000;
    List.of(0, 3_000, 6_000).forEach(afterMs -> stage.call("s1", 2, 1, firstMs + afterMs));
    stage.pass(delayMs);
    Event held = stage.batch("s0", List.of("+1"), 1, firstMs).events().get(0);
    Block block = Block.growing(stage.world.topology.beatOf(stage.active().nowMs()), false);
    block.events().add(new SentEvent("calls", held, Projection.of(held.values())));
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(block)));
    stage.pass(3_000);
    return stage.alerts().stream().map(Command.Alert::endMs).map(it -> it - firstMs).toList();
  }
}
