package dev.insitu.replication.election;

import java.util.OptionalLong;

/**
 * Notices that work which is waiting has got no further for some time. It counts looks instead of
 * reading a clock, so a pause of the whole process is not taken for the work's fault.
 */
final class StallDetector {
  private final long limit;
  private OptionalLong place = OptionalLong.empty();
  private long stillLooks;

  StallDetector(long afterMs) {
    this.limit = afterMs / ElectionMonitor.TICK_MS;
  }

  /** Takes the place that the work has reached, or nothing if none is waiting. */
  boolean look(OptionalLong reached) {
    stillLooks = reached.isPresent() && reached.equals(place) ? stillLooks + 1 : 0;
    place = reached;
    return stillLooks > limit;
  }
}
