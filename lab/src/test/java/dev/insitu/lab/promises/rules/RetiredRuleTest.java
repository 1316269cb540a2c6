package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replaced or deleted rule still answers for late events, and costs little else. */
class RetiredRuleTest {
  private static final String RULE =
      "CREATE RULE %s ON calls PARTITION BY caller WITHIN 10 MINUTES WHERE premium AND caller <> '%s' HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6;";

  private final Stage stage = new Stage(Stage.RULES);

  @Test
  void aDeletedRuleStillAlertsOnLateEventsAndOnlyOnThose() {
    stage.pass(30_000);
    stage.call("s0", 1, 0.99);
    long beforeMs = stage.active().nowMs();
    change(new Command.DeleteRule("busy", beforeMs + 2_000));
    stage.call("s0", 2, 0.99);
    stage.pass(5_000);
    assertThat(stage.alerts()).isEmpty();

    stage.call("s1", 1, 0.99, beforeMs + 1_000);
    stage.pass(2_000);

    assertThat(stage.alerts()).extracting(Command.Alert::endMs).containsExactly(beforeMs + 1_000);
  }

  @Test
  void aLaterRuleSeesTheEventsThatCameWhileItsLaneHadNone() {
    change(new Command.DeleteRule("busy", stage.active().nowMs()));
    stage.call("s0", 1, 0.99);
    stage.pass(5_000);
    change(new Command.PutRule(RULE.formatted("later", ""), stage.active().nowMs()));

    stage.call("s1", 1, 0.99);
    stage.pass(2_000);

    assertThat(stage.alerts()).extracting(Command.Alert::rule).containsExactly("later");
  }

  @Test
  void eachTextIsSentToASiteOnce() {
    stage.pass(5_000);
    List<String> sent = new ArrayList<>();
    stage.world.fabric.tap(
        (atMs, from, to, message) -> {
          if (message instanceof Message.Catalog catalog && to.startsWith("s0")) {
            catalog.lanes().stream()
                .flatMap(lane -> lane.members().stream())
                .map(LaneSpec.Member::text)
                .filter(text -> !text.isEmpty())
                .forEach(sent::add);
          }
        });

    for (int edit = 0; edit < 5; edit++) {
      change(new Command.PutRule(RULE.formatted("busy", edit), stage.active().nowMs()));
    }
    stage.call("s0", 2, 0.99);
    stage.pass(2_000);

    assertThat(sent).hasSize(5).doesNotHaveDuplicates();
    assertThat(stage.alerts()).extracting(Command.Alert::version).containsExactly(6);
  }

  private void change(Command command) {
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(command)));
    stage.pass(5_000);
  }
}
