package dev.insitu.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.shard.ShardStats;
import dev.insitu.lab.reference.Reference;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.Batch;
import dev.insitu.site.Saves;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One site is flooded with heavy calls from numbers that never call again. */
class FloodTest {
  private static final long BUDGET_BYTES = 170_000;
  private static final int FLOOD_PER_SECOND = 50;
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
          CREATE RULE busy ON calls PARTITION BY caller WITHIN 10 MINUTES
          WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6;""");

  // Teams of two, so that some sites are throttled by way of a teammate.
  private final World world =
      new World(
          World.topology(List.of("flooded", "quiet", "idle"), 6, Topology.DEFAULT_BEAT_MS),
          SCRIPT,
          Plan.ADAPTIVE,
          true,
          1);
  private final Map<Long, String> alerts = new TreeMap<>();
  private final List<Event> saved = new ArrayList<>();
  private int strangers;
  private int throttles;

  @BeforeEach
  void start() {
    world.budgetBytes = BUDGET_BYTES;
    world.reader =
        (coordinator, offset, record) -> alerts.put(offset, describe((Command.Alert) record));
    world.fabric.tap(
        (atMs, from, to, message) -> throttles += message instanceof Message.Throttle ? 1 : 0);
    world.start();
    world.timeline.runUntil(0);
  }

  @Test
  void memoryStaysBoundedAndNoMatchIsLost() {
    flood(60);
    assertThat(throttles).isZero();

    flood(500);
    assertThat(throttled("flooded")).isEqualTo(3);
    assertThat(mostHeldBytes()).isBetween(BUDGET_BYTES, BUDGET_BYTES * 11 / 10);

    pass(Time.LATEST_MS);
    assertThat(throttled("flooded")).isEqualTo(3);
    pass(20 * 60_000);
    assertThat(throttled("flooded")).isZero();
    pass(20 * 60_000);
    assertThat(mostHeldBytes()).isLessThan(BUDGET_BYTES / 100);

    saved.sort(Comparator.comparingLong(Event::time));
    assertThat(alerts.values())
        .hasSizeGreaterThan(100)
        .containsExactlyInAnyOrderElementsOf(
            new Reference(SCRIPT.rules().get(0))
                .alerts(saved).stream().map(match -> describe(match.toAlert())).toList());
  }

  @Test
  void aSiteThatIsCutOffSavesAgain() {
    flood(300);
    assertThat(throttled("flooded")).isEqualTo(3);

    world.topology.teams().forEach(team -> world.fabric.cut(team.name(), "flooded"));
    pass(Message.Throttle.LEASE_MS + 1_000);
    assertThat(throttled("flooded")).isZero();
  }

  @Test
  void theStandbyKeepsTheSiteThrottledWhenItTakesOver() {
    flood(300);
    world.coordinators.stream()
        .filter(machine -> machine.coordinator().isActive())
        .limit(1)
        .forEach(Machine::kill);
    int before = strangers;

    flood(60);
    assertThat(strangers).isEqualTo(before);
  }

  /** Now and then, one of the first strangers does call again, at the quiet site. */
  private void flood(int seconds) {
    for (int second = 0; second < seconds; second++) {
      if (throttled("flooded") < 3) {
        save("flooded", IntStream.range(strangers, strangers + FLOOD_PER_SECOND));
        strangers += FLOOD_PER_SECOND;
      }
      if (second % 5 == 0) {
        save("quiet", IntStream.of((int) (world.timeline.nowMs() / 1_000)));
      }
      pass(1_000);
      assertThat(throttled("quiet") + throttled("idle")).isZero();
    }
  }

  private void save(String site, IntStream callers) {
    SiteMachine member = world.sites.get(site).get(0);
    List<Event> calls =
        callers
            .mapToObj(caller -> List.<Value>of(new Value.Text("+" + caller), new Value.Chance(0.9)))
            .map(values -> new Event(member.nowMs(), site, values))
            .toList();
    saved.addAll(calls);
    member.save(Saves.encode(new Batch(world.script.streams().get(0), null, 0, calls)));
  }

  /** How many of the site's members refuse batches. */
  private long throttled(String site) {
    return world.sites.get(site).stream()
        .filter(member -> member.site().admission().pushLimit() < 100)
        .count();
  }

  private long mostHeldBytes() {
    return world.coordinators.stream()
        .mapToLong(
            machine ->
                machine.coordinator().stats().stream().mapToLong(ShardStats::totalHeldBytes).sum())
        .max()
        .orElseThrow();
  }

  private void pass(long spanMs) {
    world.timeline.runUntil(world.timeline.nowMs() + spanMs);
  }

  private static String describe(Command.Alert alert) {
    return "%s at %d with %.9f".formatted(alert.key(), alert.endMs(), alert.probability());
  }
}
