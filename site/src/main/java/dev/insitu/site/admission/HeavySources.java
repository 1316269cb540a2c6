package dev.insitu.site.admission;

import dev.insitu.protocol.Time;
import java.util.HashMap;
import java.util.Map;

/**
 * Remembers which sources have filled the coordinators' memory, and refuses them while it is short.
 * A pushed event stays there for over an hour, so a flood that is only slowed down still takes the
 * room that is left for the light sources.
 *
 * <p>Each source has a leaky bucket of its pushes. It is heavy while that holds more than a burst.
 */
final class HeavySources {
  /** A source that pushes at most so many events a second is never heavy. */
  private static final double LIGHT_RATE = 10;

  private static final double BURST = 1_000;

  /** A bucket empties by the time that its pushes have expired. */
  private static final double CAPACITY = LIGHT_RATE * Time.KEPT_MS / 1000;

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

  /**
   * A refused source's bucket does not leak, since waiting frees none of the memory that it took.
   */
  void drain(long elapsedMs) {
    double leaked = LIGHT_RATE * elapsedMs / 1000;
    buckets.replaceAll((source, level) -> refuses(source) ? level : level - leaked);
    buckets.values().removeIf(level -> level <= 0);
    leaseLeftMs = Math.max(0, leaseLeftMs - elapsedMs);
  }
}
