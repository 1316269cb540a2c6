package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.rules.Event;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * After a long cut, s0 puts thousands of phones in doubt whose light calls lie at s1. Those take
 * far longer than an alert's deadline to cross the line of s1. See journal/hits-first.md.
 */
class NeighbourOfAReturningSiteTest {
  private static final int COMMUTERS = 4_000;
  private static final int LIGHT_CALLS = 16;
  private static final int LIVE_MATCHES = 30;

  private final Stage stage =
      new Stage(
          Stage.RULES,
          1,
          Plan.ADAPTIVE,
          new Hardware(1, 100, List.of(60, 90, 120), 8, 1, false),
          world -> {});

  @Test
  void itsLiveMatchesStayOnTime() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> commuters = IntStream.range(0, COMMUTERS).mapToObj(i -> "+3" + i).toList();
    stage.cut("s0");
    for (int call = 0; call < LIGHT_CALLS + 2; call++) {
      for (int first = 0; first < COMMUTERS; first += 1_000) {
        boolean isLight = call < LIGHT_CALLS;
        save(
            isLight ? "s1" : "s0",
            commuters.subList(first, first + 1_000),
            () -> isLight ? random.nextDouble(0.002, 0.004) : 0.774);
        stage.pass(1_000);
      }
    }

    stage.heal("s0");
    for (int match = 0; match < LIVE_MATCHES; match++) {
      stage.save("s1", List.of("+9" + match), 0.9, stage.world.timeline.nowMs());
      stage.save("s2", List.of("+9" + match), 0.9, stage.world.timeline.nowMs());
      stage.pass(1_000);
    }
    stage.pass(30_000);

    assertThat(stage.alerts()).hasSize(COMMUTERS + LIVE_MATCHES);
    assertThat(stage.alerts())
        .filteredOn(alert -> alert.key().startsWith("+9"))
        .map(alert -> stage.servedMs(alert) - alert.endMs())
        .allMatch(delayMs -> delayMs <= 2_000);
  }

  private void save(String site, List<String> callers, DoubleSupplier premium) {
    List<Event> events = new ArrayList<>();
    for (String caller : callers) {
      events.addAll(
          stage
              .batch(site, List.of(caller), premium.getAsDouble(), stage.world.timeline.nowMs())
              .events());
    }
    Batch batch = new Batch(stage.world.script.streams().get(0), null, 0, events);
    stage.world.sites.get(site).get(0).save(BatchCodec.encode(batch));
  }
}
