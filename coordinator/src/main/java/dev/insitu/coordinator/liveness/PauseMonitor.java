package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.clock.Time;

/**
 * A clock for timeouts that stands still while its thread does. Silence during a pause says nothing
 * about others, whose messages are still waiting to be read.
 *
 * <p>Repeated pauses also earn slack, which is added to timeouts. Without it, a cluster that is
 * short of processor time takes its own slowness for deaths, and each needless takeover adds to the
 * load. The idea is the local health of Lifeguard (Dadgar et al., 2018).
 */
public final class PauseMonitor {
  /** Slack grows while pauses take more than one part in so many of the time, and else fades. */
  private static final int TOLERATED = 10;

  /** The slack is at most so many session timeouts. */
  private static final int MOST_SLACK = 10;

  private long lastMs = Time.MAX_TIME;
  private long awakeMs;
  private double pausedMs;
  private volatile long leastSlackMs;

  /** Any thread may call it. */
  void setLeastSlack(long slackMs) {
    leastSlackMs = slackMs;
  }

  /**
   * Call it every few milliseconds, with any clock. A step of that clock counts as a pause. Returns
   * whether the thread was paused for so long that others have taken it for dead.
   */
  public boolean tick(long nowMs) {
    long elapsedMs = Math.max(0, nowMs - lastMs);
    boolean expired = elapsedMs > Timeouts.SESSION_TIMEOUT_MS + Timeouts.ROUND_TRIP_MS + slackMs();
    lastMs = nowMs;
    awakeMs += Math.min(elapsedMs, Timeouts.HEARTBEAT_INTERVAL_MS / 2);
    pausedMs = Math.max(0, pausedMs - (double) elapsedMs / TOLERATED);
    if (elapsedMs > Timeouts.HEARTBEAT_INTERVAL_MS) {
      // One pause earns no slack, however long it is.
      pausedMs =
          Math.min(
              (1 + MOST_SLACK) * Timeouts.SESSION_TIMEOUT_MS,
              pausedMs + Math.min(elapsedMs, Timeouts.SESSION_TIMEOUT_MS));
    }
    return expired;
  }

  /** For how long the thread has been running. */
  public long awakeMs() {
    return awakeMs;
  }

  /** In whole heartbeat intervals, so that it seldom changes. */
  public long slackMs() {
    double beyondMs = Math.max((double) leastSlackMs, pausedMs - Timeouts.SESSION_TIMEOUT_MS);
    return (long) Math.ceil(beyondMs / Timeouts.HEARTBEAT_INTERVAL_MS)
        * Timeouts.HEARTBEAT_INTERVAL_MS;
  }
}
