package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.WorkLimits;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Milliseconds that no message holds are taken back again and again, amid faults. Each late call
 * just completes a match of both rules, so one event too many or too few would show.
 */
class TakenBackPushesTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN, units INT, note TEXT);
      CREATE RULE busy ON calls PARTITION BY caller WITHIN 30 MINUTES
      WHERE premium HAVING COUNT(*) >= %d WITH PROBABILITY >= 0.8;
      CREATE RULE dear ON calls PARTITION BY caller WITHIN 20 MINUTES
      WHERE note <> 'free' HAVING SUM(units) >= %d WITH PROBABILITY >= 0.8;
      CREATE RULE other ON calls PARTITION BY units WITHIN 20 MINUTES
      WHERE premium HAVING COUNT(*) >= %d WITH PROBABILITY >= 0.8;""";

  private final List<String> breaches = new ArrayList<>();
  private final List<String> story = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void eachEventCountsOnce(int seed) {
    Random random = new Random(seed * 7919L);
    int crowd = random.nextInt(8) < 3 ? 2_500 : 600;
    String note = "x".repeat(1000);
    int instants = 1 + random.nextInt(2);
    int few = random.nextInt(3);
    int need = instants * (crowd + few) + 2;
    story.add("crowd " + crowd + " x " + instants + " few " + few);
    Stage stage =
        new Stage(
            RULES.formatted(need, need, need),
            1 + random.nextInt(2),
            world -> {
              world.breaches = breaches::add;
              world.mostAuditedEvents = crowd * instants <= 600 ? Long.MAX_VALUE : 0;
              if (random.nextInt(3) == 0) {
                world.workLimits = new WorkLimits(16, 64, 50_000, 40);
                story.add("tiny");
              }
            });
    long crowdMs = stage.active().nowMs() - (random.nextBoolean() ? 0 : 300_000);
    for (int i = 0; i < instants; i++) {
      save(stage, "s0", crowd, note, crowdMs - 50 * i);
      save(stage, "s0", few, note, crowdMs - 50 * i + (random.nextBoolean() ? 1 : -1));
    }
    save(stage, "s1", 1, "x", crowdMs + 2);
    List<Long> ends = new ArrayList<>();
    for (long endMs = crowdMs + 100; endMs > crowdMs + 50; endMs -= 10) {
      ends.add(endMs);
      save(stage, "s" + random.nextInt(3), 1, "x", endMs);
      for (int faults = random.nextInt(4); faults > 0; faults--) {
        stage.pass(random.nextInt(random.nextBoolean() ? 400 : 3_000));
        strike(stage, random);
      }
      stage.pass(random.nextInt(6) == 0 ? 400_000 : 120_000);
      for (String rule : List.of("busy", "dear", "other")) {
        assertThat(stage.alerts())
            .filteredOn(alert -> alert.rule().equals(rule) && !alert.revision())
            .extracting(Command.Alert::endMs)
            .as("seed %d, %s after %s", seed, rule, story)
            .isEqualTo(ends);
      }
      stage.restartCoordinators();
      story.add("|");
      stage.pass(random.nextBoolean() ? 10_000 : random.nextInt(2_000));
    }
    assertThat(stage.gaps()).isEmpty();
    assertThat(breaches).isEmpty();
  }

  private void strike(Stage stage, Random random) {
    List<SiteMachine> members = stage.world.sites.get("s0");
    int fault = random.nextInt(5);
    story.add("fault " + fault);
    if (fault == 0) {
      stage.cut("s0");
      stage.pass(random.nextInt(6_000));
      stage.heal("s0");
      return;
    }
    List<? extends Machine> struck =
        switch (fault) {
          case 1 -> members;
          case 2 -> List.of(members.get(random.nextInt(3)));
          case 3 -> stage.world.coordinators;
          default ->
              stage.world.coordinators.stream()
                  .filter(machine -> machine.coordinator().isActive())
                  .limit(1)
                  .toList();
        };
    struck.forEach(Machine::kill);
    stage.pass(random.nextInt(3_000));
    struck.forEach(Machine::start);
  }

  private static void save(Stage stage, String site, int count, String note, long timeMs) {
    List<Value> values =
        List.of(new Value.Text("+1"), new Value.Chance(1), new Value.Int(1), new Value.Text(note));
    List<Event> events = Collections.nCopies(count, new Event(timeMs, site, values));
    if (count > 0) {
      Batch batch = new Batch(stage.world.script.streams().get(0), null, 0, events);
      CompletableFuture<Receipt> receipt =
          stage.world.sites.get(site).get(0).save(BatchCodec.encode(batch));
      for (int ms = 0; ms < 5_000 && !receipt.isDone(); ms++) {
        stage.pass(1);
      }
      assertThat(receipt.getNow(null)).isInstanceOf(Receipt.Saved.class);
    }
  }
}
