package dev.insitu.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.Command;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Topology;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.Batch;
import dev.insitu.site.Saves;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * One site holds doubtful calls of a phone, of which the coordinators know only a claim. After a
 * takeover, sure calls elsewhere make a match that can be found only through that claim.
 */
class TakeoverTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE busy ON calls PARTITION BY caller WITHIN 10 MINUTES
      WHERE premium HAVING COUNT(*) >= 20 WITH PROBABILITY >= 0.6 QUIET 10 MINUTES;
      """;

  private final List<String> sites = IntStream.range(0, 3).mapToObj(i -> "s" + i).toList();
  private final World world =
      new World(
          World.topology(sites, 3, Topology.DEFAULT_BEAT_MS),
          Script.parse(RULES),
          Plan.ADAPTIVE,
          true,
          1);
  private final Map<Long, Command.Published> records = new TreeMap<>();

  @BeforeEach
  void claim() {
    world.reader = (coordinator, offset, record) -> records.put(offset, record);
    world.start();
    world.timeline.runUntil(0);
    call("s0", 570, 0.01);
    pass(30_000);
  }

  @Test
  void theStandbyKnowsTheClaim() {
    world.coordinators.stream()
        .filter(machine -> machine.coordinator().isActive())
        .forEach(Machine::kill);
    assertMatchIsFound();
  }

  @Test
  void coordinatorsThatAllStartAnewLearnTheClaim() {
    world.coordinators.forEach(Machine::kill);
    world.coordinators.forEach(Machine::start);
    assertMatchIsFound();
  }

  private void assertMatchIsFound() {
    pass(10_000);
    assertThat(records).isEmpty();
    call("s1", 15, 1);
    pass(2_000);
    assertThat(records).hasSize(1);
  }

  private void call(String site, int count, double premium) {
    SiteMachine member = world.sites.get(site).get(0);
    Event event =
        new Event(member.nowMs(), site, List.of(new Value.Text("+1"), new Value.Chance(premium)));
    member.save(Saves.encode(new Batch("calls", null, 0, Collections.nCopies(count, event))));
  }

  private void pass(long spanMs) {
    world.timeline.runUntil(world.timeline.nowMs() + spanMs);
  }
}
