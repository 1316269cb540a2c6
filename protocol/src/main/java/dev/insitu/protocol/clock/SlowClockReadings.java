package dev.insitu.protocol.clock;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells a long line from a ping that was held up. A reading errs by at most half its round trip, so
 * a quick one is always good. A slow one may have waited on one way only, for a link or a paused
 * peer. But pings that waited are answered together, so no two of them took equally long.
 */
final class SlowClockReadings {
  static final long QUICK_MS = 2 * (Time.CLOCK_TOLERANCE_MS - ClusterClock.ownErrorMs());

  /** Well under the time between two pings. */
  private static final long JITTER_MS = 100;

  private final Map<String, Long> lastRoundTripsMs = new HashMap<>();

  /** Whether this reading was quick, or took as long as the last from the same peer. */
  boolean admits(String peer, long roundTripMs) {
    Long lastMs = lastRoundTripsMs.put(peer, roundTripMs);
    return roundTripMs <= QUICK_MS
        || (lastMs != null && lastMs > QUICK_MS && Math.abs(roundTripMs - lastMs) <= JITTER_MS);
  }
}
