package dev.insitu.lab.promises.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.lab.simulator.World;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.reference.Reference;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.admission.AdmissionControl;
import dev.insitu.site.admission.Load;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One site is flooded with heavy calls from numbers that never call again. */
class FloodTest {
  private static final long BUDGET_BYTES = 110_000;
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
  private double usualPushLimit;
  private int throttles;
  private int refusals;

  @BeforeEach
  void start() {
    world.budgetBytes = BUDGET_BYTES;
    world.reader =
        (coordinator, offset, record) -> alerts.put(offset, describe((Command.Alert) record));
    world.fabric.tap(
        (atMs, from, to, message) -> throttles += message instanceof Message.Backpressure ? 1 : 0);
    world.start();
    world.timeline.runUntil(0);
    usualPushLimit = world.sites.get("idle").get(0).site().admission().pushLimit();
  }

  @Test
  @Tag("slow")
  void memoryStaysBoundedAndNoMatchIsLost() {
    flood(60);
    assertThat(throttles).isZero();

    flood(500);
    assertThat(throttled("flooded")).isEqualTo(3);
    assertThat(mostHeldBytes()).isBetween(BUDGET_BYTES, BUDGET_BYTES * 11 / 10);

    // Ten minutes after it began, the flood's keys go to the disk. They still make matches.
    pass(3 * 60_000);
    assertThat(throttled("flooded")).isZero();
    assertThat(mostHeldBytes()).isLessThan(BUDGET_BYTES);
    long thenMs = saved.get(0).time() + 5 * 60_000;
    assertThat(save("quiet", "switch", IntStream.range(1_000, 1_300), thenMs)).isTrue();
    pass(Time.LATEST_MS + 37 * 60_000);
    assertThat(mostHeldBytes()).isLessThan(BUDGET_BYTES / 100);
    assertThat(world.coordinators).allMatch(machine -> machine.coordinator().spilledBytes() == 0);
    refusals = 0;
    flood(60);
    assertThat(refusals).isZero();

    saved.sort(Comparator.comparingLong(Event::time));
    assertThat(alerts.values())
        .hasSizeGreaterThan(400)
        .containsExactlyInAnyOrderElementsOf(
            new Reference(SCRIPT.rules().get(0))
                .alerts(saved).stream().map(match -> describe(match.toAlert())).toList());
  }

  @Test
  @Tag("slow")
  void aLightSourceAtTheFloodedSiteGoesOnSaving() {
    for (int second = 0; second < 400; second++) {
      flood(1);
      assertThat(save("flooded", "light", IntStream.of(-second - 1))).isTrue();
    }
    assertThat(refusals).isGreaterThan(100);
  }

  @Test
  void aSiteThatIsCutOffSavesAgain() {
    flood(300);
    assertThat(throttled("flooded")).isEqualTo(3);
    assertThat(refusals).isPositive();

    world.topology.teams().forEach(team -> world.fabric.cut(team.name(), "flooded"));
    pass(11_000);
    assertThat(throttled("flooded")).isZero();
    refusals = 0;
    flood(60);
    assertThat(refusals).isZero();
  }

  @Test
  void theSiteStaysThrottledWhenOneMemberDies() {
    flood(300);
    world.coordinators.stream()
        .filter(machine -> machine.coordinator().isActive())
        .limit(1)
        .forEach(Machine::kill);
    int before = strangers;

    flood(60);
    assertThat(strangers).isEqualTo(before);
  }

  @Test
  void theSiteStaysThrottledWhenTheActiveLocationDies() {
    flood(300);
    world.coordinators.stream()
        .filter(machine -> machine.coordinator().isActive())
        .forEach(Machine::kill);
    int before = strangers;

    flood(60);
    assertThat(strangers).isEqualTo(before);
  }

  @Test
  void aSourceIsAdmittedAgainOnceItsFloodHasEnded() {
    flood(300);
    pass(5 * 60_000);

    assertThat(save("flooded", "flood", IntStream.of(strangers))).isTrue();
  }

  @Test
  @Tag("slow")
  void memoryStaysBoundedAcrossATakeover() {
    flood(300);
    int before = strangers;
    long thenMs = world.sites.get("quiet").get(0).nowMs() - 150_000;
    pass(25 * 60_000);
    world.coordinators.stream()
        .filter(machine -> machine.coordinator().isActive())
        .toList()
        .forEach(Machine::kill);
    for (int second = 0; second < 300; second++) {
      strangers +=
          save("flooded", "flood", IntStream.range(strangers, strangers + FLOOD_PER_SECOND))
              ? FLOOD_PER_SECOND
              : 0;
      pass(1_000);
    }
    // Late calls of the first strangers make the successor fetch their events.
    SiteMachine quiet = world.sites.get("quiet").get(0);
    List<Event> late =
        IntStream.range(0, before)
            .mapToObj(
                caller ->
                    new Event(
                        thenMs,
                        "quiet",
                        List.<Value>of(new Value.Text("+" + caller), new Value.Chance(0.4))))
            .toList();
    quiet.save(BatchCodec.encode(new Batch(world.script.streams().get(0), null, 0, late)));
    pass(60_000);

    assertThat(mostHeldBytes()).isLessThanOrEqualTo(BUDGET_BYTES * 3 / 2);
  }

  /** Now and then, one of the first strangers does call again, at the quiet site. */
  private void flood(int seconds) {
    for (int second = 0; second < seconds; second++) {
      if (save("flooded", "flood", IntStream.range(strangers, strangers + FLOOD_PER_SECOND))) {
        strangers += FLOOD_PER_SECOND;
      } else {
        refusals++;
      }
      int clock = (int) (world.timeline.nowMs() / 1_000);
      if (clock % 5 == 0) {
        assertThat(save("quiet", "switch", IntStream.of(clock))).isTrue();
      }
      pass(1_000);
      assertThat(limitedAtAll("quiet") + limitedAtAll("idle")).isZero();
    }
  }

  /** Returns whether the batch was admitted. Each goes to another member. */
  private boolean save(String site, String source, IntStream callers) {
    return save(site, source, callers, world.sites.get(site).get(saved.size() % 3).nowMs());
  }

  private boolean save(String site, String source, IntStream callers, long timeMs) {
    SiteMachine member = world.sites.get(site).get(saved.size() % 3);
    List<Event> calls =
        callers
            .mapToObj(caller -> List.<Value>of(new Value.Text("+" + caller), new Value.Chance(0.9)))
            .map(values -> new Event(timeMs, site, values))
            .toList();
    Batch batch = new Batch(world.script.streams().get(0), null, 0, calls);
    byte[] encoded = BatchCodec.encode(batch);
    Load load = member.site().estimate(batch, encoded.length).load();
    if (member.site().admission().admit(source, load) != AdmissionControl.Verdict.ADMITTED) {
      return false;
    }
    saved.addAll(calls);
    member.save(encoded);
    return true;
  }

  /** How many of the site's members admit less than the flood. */
  private long throttled(String site) {
    return world.sites.get(site).stream()
        .filter(member -> member.site().admission().pushLimit() < FLOOD_PER_SECOND)
        .count();
  }

  private long limitedAtAll(String site) {
    return world.sites.get(site).stream()
        .filter(member -> member.site().admission().pushLimit() < usualPushLimit)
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
