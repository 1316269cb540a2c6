package dev.insitu.host;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Schedules tasks whose failures are logged. An executor by itself keeps the exception in a future
 * that nobody reads, and never runs a periodic task again.
 */
public final class Timers {
  private static final Logger LOG = LoggerFactory.getLogger(Timers.class);

  private Timers() {}

  public static Future<?> schedule(
      ScheduledExecutorService executor, Runnable task, long delay, TimeUnit unit) {
    return executor.schedule(new Logged(task), delay, unit);
  }

  /** The task goes on after a failure. */
  public static Future<?> repeat(
      ScheduledExecutorService executor, Runnable task, long firstDelayMs, long periodMs) {
    return executor.scheduleWithFixedDelay(
        new Logged(task), firstDelayMs, periodMs, TimeUnit.MILLISECONDS);
  }

  /** Logs the first of each run of failures. */
  private static final class Logged implements Runnable {
    private final Runnable task;
    private boolean failing;

    Logged(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      try {
        task.run();
        failing = false;
      } catch (RuntimeException | Error bug) {
        if (!failing) {
          LOG.error("A scheduled task met a bug", bug);
        }
        failing = true;
      }
    }
  }
}
