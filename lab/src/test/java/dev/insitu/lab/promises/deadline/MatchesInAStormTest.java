package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.catalog.Plan;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Many phones make one call each while no coordinator runs, and slow ones then take over. See
 * journal/held-matches-after-a-takeover.md.
 */
class MatchesInAStormTest {
  private static final int PHONES = 20_000;
  private static final int BATCH = 500;

  private final Stage stage =
      new Stage(
          Stage.RULES,
          1,
          Plan.ADAPTIVE,
          new Hardware(10, 100, List.of(60, 90, 120), 4, 10, false),
          world -> {});

  /** Of a plain match, as of a key of the storm, only one call comes after the checkpoint. */
  @Test
  void matchesThatLookNoLikelierThanTheStormComeWithinFiveSeconds() {
    List<String> plain = phones("+1", 20);
    List<String> likely = phones("+2", 3);
    List<String> storm = phones("+3", PHONES);
    call("s1", plain);
    stage.pass(60_000);
    stage.world.coordinators.forEach(Machine::kill);
    for (int first = 0; first < PHONES; first += BATCH) {
      call("s0", storm.subList(first, first + BATCH));
      stage.pass(500);
    }
    call("s0", plain);
    call("s0", likely);
    call("s1", likely);
    stage.pass(1_000);
    stage.world.coordinators.forEach(Machine::start);
    long backMs = stage.world.timeline.nowMs();
    stage.pass(30_000);
    if (stage.alerts().size() != plain.size() + likely.size()
        || lastServedMs(likely) >= lastServedMs(plain)) {
      throw new IllegalStateException("alerts are lost, or the likely ones waited too");
    }

    assertThat(lastServedMs(plain) - backMs).isLessThanOrEqualTo(5_000);
  }

  private long lastServedMs(List<String> keys) {
    return stage.alerts().stream()
        .filter(alert -> keys.contains(alert.key()))
        .mapToLong(stage::servedMs)
        .max()
        .orElseThrow();
  }

  private void call(String site, List<String> callers) {
    stage.save(site, callers, 0.9, stage.world.timeline.nowMs());
  }

  private static List<String> phones(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + (100_000 + i)).toList();
  }
}
