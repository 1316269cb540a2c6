package dev.insitu.lab.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import org.jspecify.annotations.Nullable;

/**
 * Runs the coordinators and the sites in turns, and the sites side by side. This is conservative
 * parallel discrete-event simulation: a message between locations takes at least a known delay, so
 * either side may run that far ahead of the other. Messages are handed over in the order of the
 * sites, so the number of threads changes nothing in the result.
 *
 * <p>It is faster on one thread too, as a site does all the steps of a beat while its state is in
 * the processor's cache.
 */
final class ParallelScheduler implements AutoCloseable {

  /** Waking other threads takes about as long as running so many sites with little traffic. */
  private static final int LEAST_SHARED = 32;

  private final Partition coordinators;
  private final List<Partition> sites;
  private final ForkJoinPool pool;
  private final int leastShared;
  private final long lookaheadMs;
  private final List<Partition> due = new ArrayList<>();
  private @Nullable ForkJoinTask<?> running;

  ParallelScheduler(Partition coordinators, List<Partition> sites, int threads) {
    this(coordinators, sites, threads, LEAST_SHARED, SimulatedNetwork.LEAST_ROUND_TRIP_MS / 2);
  }

  /**
   * Sites run side by side whenever at least {@code leastShared} of them have work. No message
   * between locations may take less than {@code lookaheadMs}.
   */
  ParallelScheduler(
      Partition coordinators,
      List<Partition> sites,
      int threads,
      int leastShared,
      long lookaheadMs) {
    this.lookaheadMs = lookaheadMs;
    this.leastShared = leastShared;
    this.coordinators = coordinators;
    this.sites = sites;
    this.pool = new ForkJoinPool(threads);
  }

  /**
   * Begins to run up to about this instant, but no partition past it. All input before it must have
   * been offered, and no partition may be touched until {@link #await} returns.
   */
  void start(long untilMs) {
    running =
        pool.submit(
            () -> {
              while (coordinators.timeline.nowMs() + 3 * lookaheadMs <= untilMs) {
                runSites(coordinators.timeline.nowMs() + lookaheadMs);
                coordinators.runUntil(coordinators.timeline.nowMs() + 2 * lookaheadMs);
              }
            });
  }

  /** Waits for the last start to get there, and throws what it threw. */
  void await() {
    if (running != null) {
      running.join();
    }
  }

  private void runSites(long untilMs) {
    coordinators.flush();
    due.clear();
    for (Partition site : sites) {
      if (site.timeline.nextMs() < untilMs) {
        due.add(site);
      }
    }
    boolean shared = pool.getParallelism() > 1 && due.size() >= leastShared;
    (shared ? due.parallelStream() : due.stream()).forEach(site -> site.runUntil(untilMs));
    due.forEach(Partition::flush);
  }

  @Override
  public void close() {
    if (running != null) {
      running.quietlyJoin();
    }
    pool.shutdown();
  }
}
