package dev.insitu.server.runtime;

import dev.insitu.host.Timers;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the core thread from another, and tells when it hangs. It counts its own ticks instead of
 * time, so that a pause of the whole process is not held against the core.
 */
final class EventLoopWatchdog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EventLoopWatchdog.class);
  private static final long TICK_MS = 50;

  /** One task has taken two seconds: the node stops serving, and lets others take its roles. */
  static final int STUCK_TICKS = 40;

  /** One task has taken five minutes: the node ends, so that its supervisor starts it anew. */
  static final int HUNG_TICKS = 6000;

  /** The longest task is remembered for five to ten seconds. */
  private static final int PERIOD_TICKS = 100;

  private final CoreThread core;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("watchdog", true));

  private final AtomicInteger ticksInTask = new AtomicInteger();
  private final AtomicInteger longestTicks = new AtomicInteger();
  private volatile int earlierLongestTicks;
  private int ticksInPeriod;
  private long tasksDone;

  EventLoopWatchdog(CoreThread core) {
    this.core = core;
  }

  void start() {
    Timers.repeat(thread, this::tick, TICK_MS, TICK_MS);
  }

  Optional<String> hindrance() {
    return ticksInTask.get() < STUCK_TICKS
        ? Optional.empty()
        : Optional.of("this node has been stuck in one task for seconds");
  }

  /** How long the longest of the recent tasks took, rounded down to whole ticks. */
  double longestTaskSeconds() {
    return Math.max(longestTicks.get(), earlierLongestTicks) * TICK_MS / 1e3;
  }

  void tick() {
    if (tasksDone != core.tasksDone()) {
      tasksDone = core.tasksDone();
      ticksInTask.set(0);
    }
    int ticks = ticksInTask.incrementAndGet();
    longestTicks.accumulateAndGet(ticks - 1, Math::max);
    if (++ticksInPeriod == PERIOD_TICKS) {
      ticksInPeriod = 0;
      earlierLongestTicks = longestTicks.getAndSet(0);
    }
    if (ticks == STUCK_TICKS) {
      LOG.warn("The core is stuck at {}, and this node does not serve meanwhile", core.place());
    } else if (ticks == HUNG_TICKS) {
      core.fail(new IllegalStateException("the core hangs at " + core.place()));
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
