package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.Replay;
import dev.insitu.lab.simulator.World;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rules and calls that a carrier's day, and the random ordeals, never bring together. */
class HostileTrafficTest {
  private static final String RULE =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE busy ON calls PARTITION BY caller WITHIN 1 MINUTE
      WHERE premium HAVING COUNT(*) >= %d WITH PROBABILITY >= 0.6 %s;
      """;

  @Test
  void aKeyWithThousandsOfHitsLetsOthersHaveTheirTurn() {
    Cluster cluster = new Cluster(5, "");
    List<Event> calls = new ArrayList<>(cluster.calls("s0", "+1", 5_004, 0.99));
    calls.addAll(cluster.calls("s0", "+2", 5, 0.99));
    cluster.save(calls);
    cluster.pass(2_000);

    assertThat(cluster.alertedKeys).hasSize(5_001);
    assertThat(cluster.alertedKeys.indexOf("+2")).isLessThan(1_000);
  }

  @Test
  void aHeldAlertIsListedEvenIfItsEventsWereOnlyClaimed() {
    Cluster cluster = new Cluster(500, "QUIET 1 MINUTE WAIT FOR ALL SITES");
    cluster.world.sites.get("s2").forEach(Machine::kill);
    cluster.pass(3_000);
    cluster.save(cluster.calls("s0", "+1", 600, 0.99));
    cluster.pass(2_000);

    CoordinatorMachine asked = cluster.world.coordinators.get(0);
    CompletableFuture<List<PendingWindow>> pending =
        asked.coordinator().pending("+1", PendingWindow.Cursor.START, 10, asked.nowMs());
    cluster.pass(1_000);
    assertThat(pending.join()).isNotEmpty().allMatch(held -> held.waitingFor().contains("s2"));
    assertThat(cluster.alertedKeys).isEmpty();
  }

  @Test
  void anHourOfLateMatchesUnderQuietIsNotPulledOneWindowAtATime() {
    Cluster cluster = new Cluster(3, "QUIET 1 SECOND");
    List<Event> late = new ArrayList<>();
    for (long agoMs = 70_000; agoMs <= 50 * 70_000; agoMs += 70_000) {
      for (Event call : cluster.calls("s0", "+1", 3, 0.9)) {
        late.add(new Event(call.time() - agoMs, call.site(), call.values()));
      }
    }
    cluster.save(late);
    cluster.pass(2_000);

    assertThat(cluster.alertedKeys).hasSize(50);
  }

  @Test
  void aTraceThatJumpsToEpochMillisecondsIsRefused() {
    Script script = Script.parse(RULE.formatted(3, ""));
    Replay replay =
        new Replay(
            script,
            script.streams().get(0),
            List.of("s0"),
            Replay.Settings.of(Plan.ADAPTIVE),
            record -> {});
    Event call =
        new Event(1_799_000_000_000L, "s0", List.of(new Value.Text("+1"), new Value.Chance(1)));

    List<Event> trace = List.of(new Event(0, "s0", call.values()), call);

    assertThatIllegalArgumentException().isThrownBy(() -> replay.play(trace.iterator()));
  }

  private static final class Cluster {
    final World world;
    final List<String> alertedKeys = new ArrayList<>();

    Cluster(int need, String clauses) {
      world =
          new World(
              World.topology(List.of("s0", "s1", "s2"), 3, Topology.DEFAULT_BEAT_MS),
              Script.parse(RULE.formatted(need, clauses)),
              Plan.ADAPTIVE,
              false,
              1);
      world.reader =
          (coordinator, offset, record) -> {
            if (offset == alertedKeys.size()) {
              alertedKeys.add(((Command.Alert) record).key());
            }
          };
      world.start();
      world.timeline.runUntil(0);
    }

    /** One call in each of the last milliseconds. */
    List<Event> calls(String site, String caller, int count, double premium) {
      long nowMs = world.sites.get(site).get(0).nowMs();
      List<Value> values = List.of(new Value.Text(caller), new Value.Chance(premium));
      return IntStream.range(0, count)
          .mapToObj(i -> new Event(nowMs - count + i, site, values))
          .toList();
    }

    void save(List<Event> calls) {
      world
          .sites
          .get(calls.get(0).site())
          .get(0)
          .save(BatchCodec.encode(new Batch(world.script.streams().get(0), null, 0, calls)));
    }

    void pass(long spanMs) {
      world.timeline.runUntil(world.timeline.nowMs() + spanMs);
    }
  }
}
