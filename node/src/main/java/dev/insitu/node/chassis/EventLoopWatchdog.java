package dev.insitu.node.chassis;

import dev.insitu.node.Timers;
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

  private final CoreThread core;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("watchdog", true));

  private final AtomicInteger ticksInTask = new AtomicInteger();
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

  void tick() {
    if (tasksDone != core.tasksDone()) {
      tasksDone = core.tasksDone();
      ticksInTask.set(0);
    }
    int ticks = ticksInTask.incrementAndGet();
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
