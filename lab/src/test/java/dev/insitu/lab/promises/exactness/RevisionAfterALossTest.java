package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Command;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An alert leaves out s2. Then s1 loses its disks, so all sites send their events anew. */
class RevisionAfterALossTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE r ON calls PARTITION BY caller WITHIN 10 MINUTES %s QUIET 20 MINUTES;""";

  /** Sites pick the events that go in full by their numbers, and pick none of these. */
  @Test
  void theRevisionShowsAnEvent() {
    List<String> callers =
        IntStream.range(0, 16 * 55).mapToObj(i -> i % 55 == 0 ? "+1" : "+" + 10 * i).toList();

    assertThat(
            revisionOf(
                    "WHERE premium HAVING COUNT(*) >= 16 WITH PROBABILITY >= 0.99",
                    (stage, endMs) -> stage.save("s0", callers, 1, endMs))
                .evidence())
        .isNotEmpty();
  }

  @Test
  void theRevisionShowsEachStep() {
    Command.Alert revision =
        revisionOf(
            "PATTERN (a b) DEFINE a AS NOT premium, b AS premium WITH PROBABILITY >= 0.99",
            (stage, endMs) -> {
              stage.call("s0", 1, 0, endMs - 1);
              stage.call("s0", 1, 1, endMs);
            });

    assertThat(revision.summary().steps()).contains("a", "b");
  }

  private static Command.Alert revisionOf(String body, ObjLongConsumer<Stage> match) {
    Stage stage = new Stage(RULES.formatted(body), 1, Plan.CENTRAL, world -> {});
    stage.pass(3_000);
    long endMs = stage.active().nowMs();
    stage.cut("s2");
    stage.call("s2", 1, 0.01, endMs - 2);
    stage.pass(3_000);
    match.accept(stage, endMs);
    stage.pass(3_000);
    lose(stage, stage.world.sites.get("s1").get(0).log.length());
    stage.heal("s2");
    stage.pass(5_000);

    assertThat(stage.alerts()).extracting(Command.Alert::revision).containsExactly(false, true);
    return stage.alerts().get(1);
  }

  @Test
  void noRevisionKeepsACertaintyThatRestedOnALostEvent() {
    Stage stage =
        new Stage(RULES.formatted("WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.5"));
    stage.pass(3_000);
    int copy = stage.world.sites.get("s1").get(0).log.length();
    long endMs = stage.active().nowMs();
    stage.cut("s2");
    stage.call("s2", 1, 0.001, endMs - 2);
    stage.pass(3_000);
    stage.call("s0", 1, 1, endMs - 1);
    stage.call("s1", 1, 1, endMs);
    stage.pass(3_000);
    lose(stage, copy);
    stage.heal("s2");
    stage.pass(5_000);
    stage.cut("s0");
    stage.restartCoordinators();
    stage.pass(15_000);

    assertThat(stage.alerts()).singleElement().matches(alert -> alert.probability() == 1);
    assertThat(stage.gaps()).anyMatch(gap -> gap.site().equals("s1") && gap.untilMs() > endMs);
  }

  private static void lose(Stage stage, int keptEntries) {
    List<SiteMachine> members = stage.world.sites.get("s1");
    members.forEach(Machine::kill);
    members.get(0).log.forceRestore(keptEntries);
    members.forEach(Machine::start);
    stage.pass(10_000);
  }
}
