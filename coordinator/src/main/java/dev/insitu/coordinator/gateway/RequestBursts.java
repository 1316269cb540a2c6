package dev.insitu.coordinator.gateway;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;

/**
 * Says when a gateway's urgent requests leave. Owners make them one by one while they work through
 * a beat, and each message costs a header, and another for its answer. So where they are many, they
 * leave together when the burst ends. The last request of a beat, which is the one that the
 * deadline depends on, hardly waits.
 */
final class RequestBursts {
  /** A burst has ended when no request has come for so long. */
  static final long PAUSE_MS = Timeouts.HEARTBEAT_INTERVAL_MS / 4;

  static final long LONGEST_WAIT_MS = Timeouts.HEARTBEAT_INTERVAL_MS;

  /** After a fault nothing waits for so long, as alerts have no time to spare. */
  static final long HURRY_MS = Timeouts.ALERT_DEADLINE_MS;

  /** About so many messages in two seconds make a crowd. With fewer, little could be saved. */
  static final int CROWD = 100;

  /**
   * Twice a crowd is steady once it has lasted so long, which it never has just after a takeover.
   */
  static final long STEADY_MS = 2 * Timeouts.ALERT_DEADLINE_MS;

  private double recent;

  private long lastCameMs = Time.MIN_TIME;
  private long dueMs = Time.MAX_TIME;
  private long hurriedMs = Time.MIN_TIME;
  private long thinMs = Time.MIN_TIME;

  void onRequest(long nowMs) {
    double faded = Math.exp((double) Math.min(0, lastCameMs - nowMs) / Timeouts.ALERT_DEADLINE_MS);
    recent = recent * faded + 1;
    thinMs = recent < 2 * CROWD ? nowMs : thinMs;
    lastCameMs = nowMs;
    dueMs = Math.min(dueMs, nowMs + (recent >= CROWD ? LONGEST_WAIT_MS : 0));
  }

  /** Among hundreds of sites one is always late, so that is no reason to hurry a steady crowd. */
  boolean isSteadyCrowd(long nowMs) {
    return lastCameMs - thinMs >= STEADY_MS && nowMs - lastCameMs < HURRY_MS;
  }

  /** Returns whether the requests that have come must leave now. */
  boolean release(boolean hurried, long nowMs) {
    hurriedMs = hurried ? nowMs : hurriedMs;
    boolean isDue = nowMs >= Math.min(dueMs, lastCameMs + PAUSE_MS) || nowMs - hurriedMs < HURRY_MS;
    dueMs = isDue ? Time.MAX_TIME : dueMs;
    return isDue;
  }
}
