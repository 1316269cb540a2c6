package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The log has the time of an event that a cut-off site has sent, but not its key. A match in which
 * that site has no part then waits for it.
 */
class UnknownKeysTest {
  private static final String BUSY = Stage.RULES.substring(Stage.RULES.indexOf("CREATE RULE"));

  @Test
  @ExpectedToFail(value = "The event may be of any key.", withExceptions = KnownBug.class)
  void anEventThatHadNoRoomHoldsUpNoOtherKey() {
    Stage stage = new Stage(Stage.RULES);
    stage.pass(5_000);
    stage.cut("s0");
    long nowMs = stage.active().nowMs();
    Command.Block block = Command.Block.growing(stage.world.topology.beatOf(nowMs), false);
    block.marks().add(new Command.Mark(new Relevance(0, 0), "", "s0", nowMs, nowMs));
    append(stage, block);

    assertMatchAtS1IsOnTime(stage);
  }

  @Test
  @ExpectedToFail(
      value = "0.1.0 has logged the event's key only under the rules that it had.",
      withExceptions = KnownBug.class)
  void anEventThatTheFirstReleaseHasMarkedHoldsUpNoOtherKeyOfALaterRule() {
    String byPrefix =
        Stage.RULES.replace("busy", "first").replace("BY caller", "BY LEFT(caller, 2)");
    Stage stage = new Stage(byPrefix, 1, world -> world.level = FeatureLevel.V8);
    long sentMs = stage.active().nowMs() - 60_000;
    Relevance first = Relevance.of(stage.world.script.rules().get(0));
    append(
        stage, new Command.Sent(0, List.of(new Command.Mark(first, "+2", "s0", sentMs, sentMs))));
    stage.cut("s0");
    stage.restartCoordinators();
    stage.pass(10_000);
    append(stage, new Command.PutRule(BUSY, stage.active().nowMs()));

    assertMatchAtS1IsOnTime(stage);
  }

  private static void append(Stage stage, Command command) {
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(command)));
    stage.pass(10_000);
  }

  private static void assertMatchAtS1IsOnTime(Stage stage) {
    stage.call("s1", 2, 0.9);
    stage.pass(2_000);
    List<Command.Alert> inTime = stage.alerts();
    stage.heal("s0");
    stage.pass(5_000);

    assertThat(stage.alerts())
        .filteredOn(alert -> alert.rule().equals("busy") && !alert.revision())
        .hasSize(1);
    KnownBug.breaks(() -> assertThat(inTime).anyMatch(alert -> alert.rule().equals("busy")));
  }
}
