package dev.insitu.transport;

import dev.insitu.protocol.clock.Time;

/**
 * Tells whether a connection's routine messages come in a steady flow. Only then does the next one
 * soon show that a datagram was lost, and the flow save more than asking about its end costs.
 */
final class SteadyFlowDetector {

  static final int STEADY_AFTER = 3;

  private long lastMs = Time.MIN_TIME;
  private int streak;

  /** Notes a routine message, and returns whether it is part of such a flow. */
  boolean admits(long nowMs) {
    streak = nowMs - lastMs > LinkTimeouts.SILENCE_MS ? 0 : Math.min(STEADY_AFTER, streak + 1);
    lastMs = nowMs;
    return streak == STEADY_AFTER;
  }
}
