package dev.insitu.coordinator.gateway;

import dev.insitu.protocol.cluster.Timeouts;

/** How long to wait for something that a site owes: its slowest recent response, and a margin. */
final class ResponseTimeout {
  private long slowestMs;

  ResponseTimeout(long expectedMs) {
    this.slowestMs = expectedMs;
  }

  /**
   * A response that came only after a new subscription must not be noted: it measures the fault.
   */
  void note(long tookMs) {
    slowestMs =
        Math.min(2 * Timeouts.ROUND_TRIP_MS, Math.max(tookMs, slowestMs - 1 - slowestMs / 64));
  }

  long timeoutMs() {
    return slowestMs + Timeouts.HEARTBEAT_INTERVAL_MS;
  }
}
