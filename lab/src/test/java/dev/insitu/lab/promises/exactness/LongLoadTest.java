package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.lab.simulator.World;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * After a long outage, a snapshot's two passes go shard by shard. A part of the second can run on
 * into a shard that the first has not reached, so that a key's terms come before its events.
 */
@Tag("slow")
class LongLoadTest {
  /** The second pass leaves out the keys whose events are under half an hour old. */
  private static final long OLD_MS = 40 * 60_000;

  /** With so many sites, one call is beyond an allowance, and gets a first claim. */
  private final World world =
      new World(
          World.topology(names("s", 8), 3, Topology.DEFAULT_BEAT_MS),
          Script.parse(Stage.RULES.replace(">= 2 ", ">= 12 ").replace("10 MINUTES", "1 HOUR")),
          Plan.ADAPTIVE,
          true,
          1);

  @Test
  void anOpenKeyStillGetsItsOldEvents() {
    Map<Long, String> alerted = new TreeMap<>();
    world.reader =
        (coordinator, offset, record) -> alerted.put(offset, ((Command.Alert) record).key());
    world.pieceLimits = new PieceLimits(1, 512, Long.MAX_VALUE, Long.MAX_VALUE);
    world.failOnBreach();
    world.start();
    world.timeline.runUntil(0);
    List<String> frauds = names("+1", 400);
    call("s0", frauds, 9, OLD_MS);
    world.timeline.runUntil(20_000);
    world.coordinators.forEach(Machine::kill);
    call("s1", frauds, 3, 0);
    // First claims make the replay wait for the snapshots, and heavier keys hold up the lookups.
    call("s0", names("+2", 2_000), 1, 0);
    call("s2", names("+3", 1_500), 9, 0);
    world.timeline.runUntil(65_000);
    world.coordinators.forEach(Machine::start);
    world.timeline.runUntil(245_000);

    assertThat(alerted.values()).hasSameSizeAs(frauds).containsAll(frauds);
  }

  private static List<String> names(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
  }

  private void call(String site, List<String> callers, int times, long agoMs) {
    SiteMachine member = world.sites.get(site).get(0);
    List<Event> calls =
        callers.stream()
            .map(
                caller ->
                    new Event(
                        member.nowMs() - agoMs,
                        site,
                        List.of(new Value.Text(caller), new Value.Chance(0.99))))
            .toList();
    for (int call = 0; call < times; call++) {
      var unused =
          member.save(BatchCodec.encode(new Batch(world.script.streams().get(0), null, 0, calls)));
    }
  }
}
