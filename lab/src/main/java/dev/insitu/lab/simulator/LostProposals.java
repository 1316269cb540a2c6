package dev.insitu.lab.simulator;

import dev.insitu.lab.history.Fault;
import dev.insitu.lab.history.History;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Makes the coordinators' appends fail for seconds at a time, on top of an {@link Ordeal}'s other
 * faults. Their background work is slow, so that its results meet those failures and the returns of
 * sites.
 */
final class LostProposals {
  private static final long LONGEST_MS = 4_000;

  private LostProposals() {}

  /** The last failure is over by {@code untilMs} of simulated time. The clock is the history's. */
  static void start(
      World world,
      SplittableRandom random,
      History history,
      LongSupplier clock,
      long untilMs,
      Consumer<String> diary) {
    int slowdown = 8 << random.nextInt(5);
    world.coordinators.forEach(machine -> machine.backgroundSlowdown = slowdown);
    world.timeline.after(
        untilMs, () -> world.coordinators.forEach(machine -> machine.backgroundSlowdown = 1));
    long calmMs = untilMs / random.nextInt(4, 20);
    for (long atMs = random.nextLong(calmMs);
        atMs + LONGEST_MS < untilMs;
        atMs += LONGEST_MS + random.nextLong(calmMs)) {
      long lastsMs = random.nextLong(100, LONGEST_MS);
      world.timeline.after(
          atMs,
          () -> {
            long nowMs = clock.getAsLong();
            history.fault(new Fault(Fault.Kind.COORDINATORS_DOWN, "", nowMs, nowMs + lastsMs));
            diary.accept("appends fail for %d ms".formatted(lastsMs));
            setLosing(world, true);
            world.timeline.after(lastsMs, () -> setLosing(world, false));
          });
    }
  }

  private static void setLosing(World world, boolean loses) {
    world.coordinators.forEach(machine -> machine.losesEntries = loses);
  }
}
