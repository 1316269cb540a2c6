package dev.insitu.node.replication;

import java.util.OptionalLong;

/** Notices that work which is waiting has got no further for two seconds. */
final class Stall {
  private static final long AFTER_MS = 2000;

  private OptionalLong place = OptionalLong.empty();
  private long movedAtMs;

  /** Takes the index that the work has reached, or nothing if none is waiting. */
  boolean watch(OptionalLong busyAfter, long nowMs) {
    if (busyAfter.isEmpty() || !busyAfter.equals(place)) {
      place = busyAfter;
      movedAtMs = nowMs;
    }
    return nowMs - movedAtMs > AFTER_MS;
  }
}
