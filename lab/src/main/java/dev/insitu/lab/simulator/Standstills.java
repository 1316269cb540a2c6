package dev.insitu.lab.simulator;

import dev.insitu.lab.history.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Lets hours of an {@link Ordeal} pass at little cost. All machines work in spells of a minute or
 * two, and stand still between them while their clocks go on. To the cluster and its checker, each
 * standstill is an outage.
 */
final class Standstills {
  private static final long MINUTE_MS = 60_000;

  /** No standstill ends later than so long before the run does, so that senders get through. */
  private static final long LAST_SPELL_MS = 3 * MINUTE_MS;

  /** A span of simulated time in which the machines work. */
  record Spell(long fromMs, long untilMs) {}

  private final SplittableRandom random;
  private final List<Spell> spells = new ArrayList<>();

  Standstills(SplittableRandom random, long spanMs) {
    this.random = random;
    long lastMs = spanMs - LAST_SPELL_MS;
    for (long fromMs = 0; fromMs < lastMs - LAST_SPELL_MS; ) {
      // It takes over a minute to settle the sites.
      long untilMs =
          fromMs
              + MINUTE_MS / 2
              + random.nextLong(random.nextInt(3) == 0 ? 2 * MINUTE_MS : MINUTE_MS / 6);
      spells.add(new Spell(fromMs, untilMs));
      fromMs = untilMs + random.nextLong(5 * MINUTE_MS, 50 * MINUTE_MS);
    }
    spells.add(new Spell(lastMs, Long.MAX_VALUE));
  }

  void start(World world, Nemesis nemesis) {
    for (int i = 1; i < spells.size(); i++) {
      long fromMs = spells.get(i - 1).untilMs();
      long untilMs = spells.get(i).fromMs();
      world.timeline.at(
          fromMs,
          () -> {
            nemesis.note(Fault.Kind.COORDINATORS_DOWN, "", "standstill", untilMs - fromMs);
            for (String site : world.sites.keySet()) {
              nemesis.note(Fault.Kind.SITE_DOWN, site, "standstill", untilMs - fromMs);
            }
            world.machines().forEach(machine -> machine.setStill(true));
          });
      world.timeline.at(
          untilMs,
          () -> {
            world.machines().forEach(machine -> machine.setStill(false));
            world.machines().forEach(Machine::runDeferred);
          });
    }
  }

  /** The instant itself if the machines work then, and otherwise one in their next spell. */
  long atWork(long atMs) {
    Spell next = spells.stream().filter(it -> atMs < it.untilMs()).findFirst().orElseThrow();
    return atMs >= next.fromMs() ? atMs : next.fromMs() + random.nextLong(MINUTE_MS / 2);
  }
}
