package dev.insitu.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.history.History;
import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommittedRulesTest {
  @Test
  void aChangeOfFilterBelongsToOneRuleAndCountsOnlyIfItTookEffect() {
    String second =
        Stage.RULES.substring(Stage.RULES.indexOf("CREATE RULE")).replace("busy", "second");
    Stage stage = new Stage(Stage.RULES + second);
    long fromMs = stage.active().nowMs() + 1_000;
    List<Command> changes =
        List.of(new Command.Refilter(0, 1, 0, fromMs), new Command.Refilter(0, 1, 0, fromMs + 1));
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(changes));
    stage.pass(2_000);

    assertThat(new CommittedRules(stage.world, stage.world.script.streams()).filterChanges())
        .containsExactly(new History.FilterChange("second", 1, fromMs));
  }

  /** The log tells the second loss from the first by the indexes of its entries. */
  @Test
  void aVersionGetsTheClustersNumberAfterTwoRestores() {
    Stage stage = new Stage(Stage.RULES);
    append(stage, Collections.nCopies(1_000, new Command.Trim(0)));
    append(stage, List.of(restore(stage)));
    stage.pass(60_000);
    stage.cut("s2");
    stage.pass(5_000);
    append(stage, List.of(restore(stage)));

    String text = Stage.RULES.substring(Stage.RULES.indexOf("CREATE RULE")).replace(">= 2", ">= 3");
    append(stage, List.of(new Command.PutRule(text, stage.active().nowMs())));

    int version = stage.active().coordinator().alertLog().ruleSet().lastVersion("busy");
    assertThat(version).isGreaterThan(2);
    assertThat(new CommittedRules(stage.world, stage.world.script.streams()).preparations())
        .extracting(History.Preparation::version)
        .containsExactly(version);
  }

  private static Command restore(Stage stage) {
    return new Command.Restored(
        stage.active().coordinator().alertLog().appliedIndex(), stage.active().nowMs());
  }

  private static void append(Stage stage, List<Command> entry) {
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(entry));
    stage.pass(2_000);
  }
}
