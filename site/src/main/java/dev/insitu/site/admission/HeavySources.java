package dev.insitu.site.admission;

import java.util.HashMap;
import java.util.Map;

/**
 * Remembers which sources are flooding the coordinators' memory, and refuses them while it is
 * short. A pushed event stays there for ten minutes, so a flood that is only slowed down still
 * takes the room that is left for the light sources.
 *
 * <p>Each source has a leaky bucket of the pushes that it offers, admitted or not. It is heavy
 * while that holds more than a burst.
 */
final class HeavySources {
  /** A source that pushes at most so many events a second is never heavy. */
  private static final double LIGHT_RATE = 10;

  private static final double BURST = 1_000;

  /** A source that has ended its flood is light again within a minute. */
  private static final double CAPACITY = BURST + 60 * LIGHT_RATE;

  /** A shortage that is not confirmed ends after this. That outlasts a takeover. */
  private static final long LEASE_MS = 10_000;

  private final Map<Long, Double> buckets = new HashMap<>();
  private long leaseLeftMs;

  void onShortage() {
    leaseLeftMs = LEASE_MS;
  }

  boolean refuses(long source) {
    return leaseLeftMs > 0 && buckets.getOrDefault(source, 0.0) > BURST;
  }

  void add(long source, long pushes) {
    if (pushes > 0) {
      buckets.put(source, Math.min(CAPACITY, buckets.getOrDefault(source, 0.0) + pushes));
    }
  }

  void drain(long elapsedMs) {
    double leaked = LIGHT_RATE * elapsedMs / 1000;
    buckets.replaceAll((source, level) -> level - leaked);
    buckets.values().removeIf(level -> level <= 0);
    leaseLeftMs = Math.max(0, leaseLeftMs - elapsedMs);
  }
}
