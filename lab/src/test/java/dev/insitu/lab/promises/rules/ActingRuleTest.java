package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Replay;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ActingRuleTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT); CREATE LIST barred;
      CREATE RULE each ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= 1 -- 😀
      THEN ADD KEY TO LIST barred;
      CREATE RULE again ON calls PARTITION BY caller WITHIN 1 MINUTE WHERE caller IN LIST barred HAVING COUNT(*) >= 1;
      """;

  @Test
  void aSimulationNeverActs() {
    Script script = Script.parse(RULES);
    List<Command.Published> records = new ArrayList<>();
    Stream<Event> calls =
        Stream.of(0, 20_000)
            .map(ms -> new Event(1_799_000_000_000L + ms, "s0", List.of(new Value.Text("+1"))));

    new Replay(
            script,
            script.streams().get(0),
            List.of("s0"),
            Replay.Settings.of(Plan.ADAPTIVE),
            records::add)
        .play(calls.iterator());

    assertThat(records)
        .hasSize(2)
        .allMatch(
            it ->
                it instanceof Command.Alert alert
                    && alert.rule().equals("each")
                    && alert.action() == null);
  }

  @Test
  void aSteadyFlowOfBarsReachesEverySiteInTimeInFewUpdates() {
    Stage stage =
        new Stage(
            Stage.RULES.replaceFirst("(CREATE RULE[^;]*);", "$1 THEN ADD KEY TO LIST barred;")
                + "CREATE LIST barred;");
    stage.pass(10_000);
    for (int phone = 0; phone < 200; phone++) {
      for (int call = 0; call < 3; call++) {
        stage.save("s" + call % 2, List.of("+" + phone), 1, stage.active().nowMs());
      }
      stage.pass(50);
      String due = "+" + (phone - 3_000 / 50);
      assertThat(stage.world.sites.values().stream().flatMap(List::stream))
          .allMatch(
              member ->
                  due.contains("-")
                      || member.site().lists().find("barred", due, false).entry().isPresent());
    }

    assertThat(stage.world.sites.get("s1").get(0).site().lists().versions("barred"))
        .hasSizeBetween(10, 22);
  }
}
