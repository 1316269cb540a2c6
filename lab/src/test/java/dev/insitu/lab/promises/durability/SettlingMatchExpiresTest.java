package dev.insitu.lab.promises.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A match under SETTLE 1 HOUR expires minutes after it falls due. A fault from minute 57 to minute
 * 72 must leave its alert or a gap, although its version has ended and is dropped meanwhile.
 */
@Tag("slow")
class SettlingMatchExpiresTest {
  private static final long MINUTE_MS = 60_000;
  private static final String STREAM =
      "CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);";
  private static final String RULE =
      """
      CREATE RULE pair ON calls PARTITION BY caller WITHIN 1 MINUTE
      WHERE premium HAVING COUNT(*) = %d WITH PROBABILITY >= 0.7 SETTLE 1 HOUR;""";

  enum Version {
    DELETED,
    REPLACED
  }

  enum Fault {
    CUT,
    CUT_AND_TAKEOVER,
    NO_COORDINATOR,
    STUCK_WORKERS,
    LOST_ENTRIES,
    LAG
  }

  @ParameterizedTest
  @CsvSource({
    "DELETED, CUT",
    "DELETED, CUT_AND_TAKEOVER",
    "DELETED, NO_COORDINATOR",
    "DELETED, STUCK_WORKERS",
    "DELETED, LOST_ENTRIES",
    "DELETED, LAG",
    "REPLACED, CUT",
    "REPLACED, STUCK_WORKERS"
  })
  void itGetsAnAlertOrAGap(Version version, Fault fault) {
    // A rule that the cluster starts with never lags.
    Stage stage = new Stage(STREAM);
    append(stage, new Command.PutRule(RULE.formatted(2), stage.active().nowMs()));
    stage.pass(20_000);
    long endMs = stage.active().nowMs();
    stage.call("s0", 2, 1, endMs);
    stage.pass(2 * MINUTE_MS);
    long nowMs = stage.active().nowMs();
    Command change =
        version == Version.DELETED
            ? new Command.DeleteRule("pair", nowMs)
            : new Command.PutRule(RULE.formatted(20), nowMs);
    append(stage, change);
    stage.pass(55 * MINUTE_MS);

    suffer(stage, fault, 15 * MINUTE_MS);
    stage.pass(3 * MINUTE_MS);

    if (stage.alerts().isEmpty()) {
      assertThat(stage.gaps()).anyMatch(gap -> gap.fromMs() <= endMs && endMs <= gap.untilMs());
    } else {
      assertThat(stage.alerts()).extracting(Command.Alert::endMs).containsExactly(endMs);
    }
  }

  private static void append(Stage stage, Command change) {
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(change)));
  }

  private static void suffer(Stage stage, Fault fault, long spanMs) {
    switch (fault) {
      case CUT, CUT_AND_TAKEOVER -> {
        stage.cut("s0");
        if (fault == Fault.CUT_AND_TAKEOVER) {
          stage.active().kill();
        }
        stage.pass(spanMs);
        stage.heal("s0");
      }
      case NO_COORDINATOR -> {
        stage.world.coordinators.forEach(Machine::kill);
        stage.pass(spanMs);
        stage.world.coordinators.forEach(Machine::start);
      }
      case STUCK_WORKERS -> {
        stage.world.coordinators.forEach(
            it -> it.workersStuckUntilMs = stage.world.timeline.nowMs() + spanMs);
        stage.pass(spanMs);
      }
      case LOST_ENTRIES -> {
        stage.world.coordinators.forEach(it -> it.losesEntries = true);
        stage.pass(spanMs);
        stage.world.coordinators.forEach(it -> it.losesEntries = false);
      }
      case LAG -> {
        stage.pauseRule("s0", 0, 1_000);
        stage.save("s0", List.of("late"), 1, stage.active().nowMs() - 56 * MINUTE_MS);
        stage.pauseRule("s0", 0, spanMs);
      }
    }
  }
}
