package dev.insitu.lab.promises.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A log below the last release's level goes to that level by itself, and no further. */
class OldLevelTest {
  @ParameterizedTest
  @EnumSource
  void aMatchThatBeginsAtAnyLevelIsAlertedOnce(FeatureLevel level) {
    Stage stage = new Stage(Stage.RULES, 2, world -> world.level = level);

    assertWorksAt(stage, level.max(FeatureLevel.LOWEST));
  }

  @Test
  void aLevelThatAnEmptiedLogTakesFromASiteIsRaisedAgain() {
    Stage stage = new Stage(Stage.RULES);
    Script script = stage.world.script;
    List<String> rules = script.rules().stream().map(Rule::text).toList();
    long earlierMs = catalogOf(stage).beganMs() - 60_000;
    Command found =
        new Command.Found(
            "c0", 1, Plan.ADAPTIVE, script.streams(), rules, earlierMs, FeatureLevel.V8);
    AlertLogStateMachine lost = new AlertLogStateMachine(stage.world.topology, new InMemoryStore());
    assertThat(lost.apply(0, CommandCodec.encode(List.of(found)))).isEmpty();

    Command recover = new Command.Recover(lost.catalog(), 0, stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(recover)));
    stage.pass(5_000);

    assertWorksAt(stage, FeatureLevel.LOWEST);
  }

  private static void assertWorksAt(Stage stage, FeatureLevel level) {
    stage.call("s0", 1, 0.9);
    stage.pass(1_000);
    stage.call("s1", 1, 0.9);
    stage.pass(2_000);

    assertThat(catalogOf(stage).level()).isEqualTo(level);
    assertThat(stage.alerts()).hasSize(1);
  }

  private static Message.Catalog catalogOf(Stage stage) {
    return stage.active().coordinator().alertLog().catalog();
  }
}
