package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;

/**
 * A clock for timeouts that stands still while its thread does. Silence during a pause says nothing
 * about others, whose messages are still waiting to be read. Pauses also earn {@link Slack}.
 */
public final class PauseMonitor {
  private final Slack slack = new Slack();
  private long lastMs = Time.MAX_TIME;
  private long awakeMs;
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
    boolean expired = hasExpired(nowMs);
    lastMs = nowMs;
    awakeMs += Math.min(elapsedMs, Timeouts.HEARTBEAT_INTERVAL_MS / 2);
    slack.pass(elapsedMs);
    slack.onStall(elapsedMs);
    return expired;
  }

  /** What a {@link #tick} would return now. */
  boolean hasExpired(long nowMs) {
    return nowMs - lastMs > Slack.FAULT_MS + slackMs();
  }

  /** For how long the thread has been running. */
  public long awakeMs() {
    return awakeMs;
  }

  /** For a thread whose single pauses may only be long tasks, or steps of its clock. */
  public long lastingSlackMs() {
    return slack.lastingMs();
  }

  public long slackMs() {
    return Math.max(leastSlackMs, slack.ms());
  }
}
