package dev.insitu.lab.simulator;

import dev.insitu.lab.history.History;
import dev.insitu.lab.traffic.RandomRules;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.lane.FloodLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Makes keys flood in an {@link Ordeal}, by lowering the limits to the size of its traffic.
 *
 * <p>In one run of eight, a few pushes are a burst. Pulls are still answered at once, so no alert
 * may be late. In one run of sixteen, one key also brings hundreds of events, pulls are answered
 * slowly, and in half of those a coordinator holds too few events for its windows. A match of a
 * large key may then take long, but must get its alert.
 */
final class KeyFloods {
  private static final int SUBJECT = 200_000;
  private static final int BATCHES = 12;

  private static final long CHECK_EVERY_MS = 30_000;

  private final SplittableRandom random;
  private final List<String> sites;
  private final RandomRules values;
  private final long spanMs;
  private final boolean hasSmallBurst;
  private final boolean isPaced;

  KeyFloods(SplittableRandom random, List<String> sites, long spanMs, boolean extended) {
    this.random = random;
    this.sites = sites;
    this.values = RandomRules.of(random, sites, spanMs, extended);
    this.spanMs = Math.min(spanMs, 240_000);
    int draw = random.nextInt(16);
    this.hasSmallBurst = draw < 2;
    this.isPaced = draw == 4;
  }

  /** The rule that the flood is meant for. The run's other rules read it too. */
  String rules() {
    return isPaced
        ? "CREATE RULE flood ON things PARTITION BY subject WITHIN %d MILLISECONDS WHERE label = 'flood' AND risky HAVING %s WITH PROBABILITY >= 0.7 QUIET %d MILLISECONDS;"
            .formatted(
                random.nextLong(spanMs / 8, spanMs),
                random.nextBoolean()
                    ? "COUNT(DISTINCT site) >= 2"
                    : "COUNT(*) >= " + random.nextInt(10, 200),
                random.nextLong(spanMs / 16, spanMs / 2))
        : "";
  }

  /** Sets the limits of a world that has yet to start, and tells the history of them. */
  void limit(World world, History history) {
    if (hasSmallBurst) {
      int burst = random.nextInt(1, 12);
      world.floodLimits = new FloodLimits(burst, FloodLimits.USUAL.reserve());

    } else if (isPaced) {
      int burst = random.nextInt(16, 48);
      world.floodLimits = new FloodLimits(burst, random.nextInt(16, 128));
      world.eventsOfOneKey = random.nextBoolean() ? random.nextInt(2 * burst + 2, 400) : 0;
      history.keysFloodAbove(burst, 2 * Time.KEPT_MS);
      if (world.eventsOfOneKey > 0) {
        // A coordinator takes a key for large from half of its limit on.
        history.keysOverflowAbove(world.eventsOfOneKey / 2 - 1);
      }
    }
  }

  /** Lets the run go on until no key is open, or all its windows have expired. */
  void awaitVerdicts(World world) {
    for (long waitedMs = 0;
        isPaced && waitedMs < Time.KEPT_MS && hasOpenKeys(world);
        waitedMs += CHECK_EVERY_MS) {
      world.timeline.runUntil(world.timeline.nowMs() + CHECK_EVERY_MS);
    }
  }

  private static boolean hasOpenKeys(World world) {
    return world.machines().stream()
        .filter(CoordinatorMachine.class::isInstance)
        .map(CoordinatorMachine.class::cast)
        .filter(Machine::isRunning)
        .flatMap(machine -> machine.coordinator().stats().stream())
        .anyMatch(shard -> shard.openKeys() > 0);
  }

  /** Schedules the batches, most of them at one site. The clock is the cluster's. */
  void start(Timeline timeline, LongSupplier clock, Consumer<List<Event>> sender) {
    for (int batch = 0; isPaced && batch < BATCHES; batch++) {
      boolean stray = random.nextInt(4) == 0;
      String site = sites.get(stray ? random.nextInt(sites.size()) : 0);
      int count = stray ? 1 : random.nextInt(20, 60);
      timeline.after(
          random.nextLong(spanMs), () -> sender.accept(batch(site, count, clock.getAsLong())));
    }
  }

  private List<Event> batch(String site, int count, long nowMs) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      List<Value> row = ExtremeKeys.likely(values.eventValues(SUBJECT), "flood", 10, random);
      events.add(new Event(nowMs - random.nextInt(3_000), site, row));
    }
    return events;
  }
}
