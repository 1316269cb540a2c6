package dev.insitu.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.history.History;
import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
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
}
