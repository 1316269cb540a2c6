package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.testing.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Matches are completed while no coordinator runs, and slow ones then take over in a storm. See
 * journal/edits-before-a-takeover.md.
 */
class EditBeforeATakeoverTest {
  private static final int PHONES = 10_000;
  private static final int BATCH = 500;

  /** Each phone of the storm comes near a hit of it, and none makes one. */
  private static final String KEEN_RULE =
      """
      CREATE RULE keen ON calls PARTITION BY caller WITHIN 10 MINUTES
      WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.05;""";

  private final Stage stage =
      new Stage(
          Stage.RULES,
          1,
          Plan.ADAPTIVE,
          new Hardware(10, 100, List.of(60, 90, 120), 4, 40, false),
          world -> {});
  private final List<String> matches = phones("+1", 20);

  @Test
  void theyComeWithinFiveSeconds() {
    assertThat(slowestAlertMs(() -> {})).isLessThanOrEqualTo(5_000);
  }

  @Test
  @ExpectedToFail(
      value = "Preparing a rule has the sites mention the whole storm, which is then replayed.",
      withExceptions = KnownBug.class)
  void soDoTheyIfARuleWasPutJustBefore() {
    long slowestMs = slowestAlertMs(this::putTheKeenRule);

    KnownBug.breaks(() -> assertThat(slowestMs).isLessThanOrEqualTo(5_000));
  }

  private void putTheKeenRule() {
    Command put = new Command.PutRule(KEEN_RULE, stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
  }

  private long slowestAlertMs(Runnable change) {
    List<String> storm = phones("+3", PHONES);
    for (int first = 0; first < PHONES; first += BATCH) {
      call("s0", storm.subList(first, first + BATCH), 0.2);
      call("s1", storm.subList(first, first + BATCH), 0.2);
      stage.pass(1_000);
    }
    call("s1", matches, 0.9);
    stage.pass(60_000);
    change.run();
    stage.pass(10_000);
    stage.world.coordinators.forEach(Machine::kill);
    call("s0", matches, 0.9);
    stage.pass(3_000);
    stage.world.coordinators.forEach(Machine::start);
    long backMs = stage.world.timeline.nowMs();
    stage.pass(90_000);

    List<Command.Alert> alerts =
        stage.alerts().stream().filter(alert -> alert.rule().equals("busy")).toList();
    assertThat(alerts).map(Command.Alert::key).containsExactlyInAnyOrderElementsOf(matches);
    return alerts.stream().mapToLong(stage::servedMs).max().orElseThrow() - backMs;
  }

  private void call(String site, List<String> callers, double premium) {
    stage.save(site, callers, premium, stage.world.timeline.nowMs());
  }

  private static List<String> phones(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + (100_000 + i)).toList();
  }
}
