package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * An outage begins a minute before some windows fall due, an hour after their end. One key matches,
 * and an event that only s2 has undoes the other's match.
 */
@Tag("slow")
class LongSettleTest {
  private static final long MINUTE_MS = 60_000;
  private static final long END_MS = 3 * MINUTE_MS;

  private enum Outage {
    CUT,
    CUT_AND_RESTARTS,
    COORDINATORS
  }

  private final Stage stage =
      new Stage(
          """
          CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
          CREATE RULE kept ON calls PARTITION BY caller WITHIN 1 MINUTE
          HAVING COUNT(*) FILTER (WHERE premium) >= 2 AND COUNT(*) <= 2 WITH PROBABILITY >= 0.6 SETTLE 1 HOUR;
          CREATE RULE deleted ON calls PARTITION BY caller WITHIN 2 HOURS
          HAVING COUNT(*) FILTER (WHERE premium) >= 2 AND COUNT(*) <= 2 WITH PROBABILITY >= 0.6 SETTLE 1 HOUR;
          CREATE RULE prompt ON calls PARTITION BY caller WITHIN 1 MINUTE
          WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6;""");

  @BeforeEach
  void call() {
    stage.pass(END_MS);
    stage.save("s0", List.of("+1", "+1", "+2", "+2"), 1, END_MS);
    stage.pass(5_000);
    Command delete = new Command.DeleteRule("deleted", stage.active().nowMs());
    var unused = stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(delete)));
    stage.pass(5_000);
    stage.save("s2", List.of("+2"), 0, END_MS - 1);
    stage.pass(59 * MINUTE_MS);
  }

  @ParameterizedTest
  @EnumSource
  void oneOfUnderAnHourCostsNoAlert(Outage outage) {
    suffer(outage, 55 * MINUTE_MS);

    assertThat(stage.alerts())
        .map(alert -> alert.rule() + alert.key())
        .containsExactlyInAnyOrder("prompt+1", "prompt+2", "kept+1", "deleted+1");
    assertThat(stage.gaps()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aLongerOneLeavesAGapForThem(Outage outage) {
    suffer(outage, 75 * MINUTE_MS);

    assertThat(stage.alerts()).extracting(Command.Alert::rule).containsOnly("prompt");
    for (String rule : List.of("kept", "deleted")) {
      assertThat(stage.gaps())
          .filteredOn(gap -> gap.rule().equals(rule) || gap.rule().isEmpty())
          .anyMatch(gap -> gap.fromMs() <= END_MS && END_MS <= gap.untilMs());
    }
  }

  private void suffer(Outage outage, long spanMs) {
    if (outage == Outage.COORDINATORS) {
      stage.world.coordinators.forEach(Machine::kill);
      stage.pass(spanMs);
      stage.world.coordinators.forEach(Machine::start);
    } else {
      stage.cut("s2");
      stage.pass(spanMs - 5 * MINUTE_MS);
      if (outage == Outage.CUT_AND_RESTARTS) {
        stage.world.machines().forEach(Machine::kill);
        stage.world.machines().forEach(Machine::start);
      }
      stage.pass(5 * MINUTE_MS);
      stage.heal("s2");
    }
    stage.pass(3 * MINUTE_MS);
  }
}
