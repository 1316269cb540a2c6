package dev.insitu.coordinator;

import java.util.ArrayDeque;

/**
 * Notices that teams are taking the role from each other. Failures don't come that fast: the
 * machines are overloaded, and each takeover adds the work of catching up.
 */
final class Patience {
  private static final int TAKEOVERS = 4;
  private static final long WITHIN_MS = 10_000;
  private static final long LASTS_MS = 60_000;

  private final ArrayDeque<Long> takeoversMs = new ArrayDeque<>();
  private long epoch;
  private long sinceMs;
  private boolean needed;

  /** Takes the highest epoch known, and returns whether silence must last longer to count. */
  boolean isNeeded(long knownEpoch, long nowMs) {
    takeoversMs.removeIf(atMs -> Math.abs(nowMs - atMs) > WITHIN_MS);
    if (knownEpoch != epoch) {
      epoch = knownEpoch;
      takeoversMs.add(nowMs);
    }
    if (takeoversMs.size() >= TAKEOVERS) {
      takeoversMs.clear();
      needed = true;
      sinceMs = nowMs;
    }
    needed &= Math.abs(nowMs - sinceMs) < LASTS_MS;
    return needed;
  }
}
