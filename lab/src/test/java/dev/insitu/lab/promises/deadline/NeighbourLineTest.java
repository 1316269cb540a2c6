package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Thousands of keys need the light events of s1 at once, which take its line over ten seconds. See
 * journal/one-scheduler-for-a-line.md.
 */
class NeighbourLineTest {
  private static final int LIGHT_CALLS = 50;

  private static final List<String> COMMUTERS =
      IntStream.range(0, 2_500).mapToObj(i -> "+3859" + (1_000_000 + 7919L * i)).toList();

  private final Random random = new Random(1);
  private Stage stage;

  @ParameterizedTest
  @ValueSource(ints = {40, 150})
  void theKeysThatWaitedForASiteDelayNoMatchAtItsNeighbour(int roundTripMs) {
    start(roundTripMs);
    stage.save("s0", COMMUTERS, 0.7, nowMs());
    stage.pass(5_000);
    stage.cut("s0");
    stage.pass(3_000);
    stage.save("s0", COMMUTERS, 0.95, nowMs());
    stage.pass(70_000);
    stage.heal("s0");

    assertOtherMatchesAreOnTime();
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 150})
  void norDoKeysThatBecomeHitsTogether(int roundTripMs) {
    start(roundTripMs);
    stage.save("s0", COMMUTERS, 0.7, nowMs());
    stage.pass(5_000);
    stage.save("s0", COMMUTERS, 0.95, nowMs());

    assertOtherMatchesAreOnTime();
  }

  private void start(int roundTripMs) {
    Hardware lines = new Hardware(1, 100, List.of(roundTripMs), 4, 1, false, true);
    stage = new Stage(Stage.RULES, 1, Plan.ADAPTIVE, lines, world -> {});
    for (int call = 0; call < LIGHT_CALLS; call++) {
      List<Event> events = COMMUTERS.stream().map(this::lightCall).toList();
      Batch batch = new Batch(stage.world.script.streams().get(0), null, 0, events);
      stage.world.sites.get("s1").get(0).save(BatchCodec.encode(batch));
      stage.pass(500);
    }
  }

  private Event lightCall(String phone) {
    Value premium = new Value.Chance(random.nextDouble(1e-4));
    return new Event(nowMs() - random.nextInt(500), "s1", List.of(new Value.Text(phone), premium));
  }

  private void assertOtherMatchesAreOnTime() {
    Map<String, Long> savedMs = new HashMap<>();
    for (int match = 0; match < 100; match++) {
      String phone = "other " + match;
      savedMs.put(phone, nowMs());
      stage.save(match % 2 == 0 ? "s1" : "s2", List.of(phone), 0.9, nowMs());
      stage.save("s2", List.of(phone), 0.9, nowMs());
      stage.pass(310);
    }
    stage.pass(20_000);

    List<Command.Alert> alerts = stage.alerts().stream().filter(it -> !it.revision()).toList();
    assertThat(alerts.size()).isEqualTo(COMMUTERS.size() + savedMs.size());
    assertThat(alerts.stream().flatMap(it -> it.unheard().stream()).distinct()).isSubsetOf("s0");
    assertThat(
            alerts.stream()
                .filter(it -> savedMs.containsKey(it.key()))
                .map(it -> stage.servedMs(it) - savedMs.get(it.key())))
        .allMatch(tookMs -> tookMs <= 2_000);
  }

  private long nowMs() {
    return stage.active().nowMs();
  }
}
