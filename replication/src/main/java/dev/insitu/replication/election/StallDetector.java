package dev.insitu.replication.election;

import java.util.OptionalLong;

/**
 * Notices that work which is waiting has got no further for some time. It adds up its planned
 * pauses instead of reading a clock, so a pause of the whole process is not taken for the work's
 * fault.
 */
final class StallDetector {
  private final long limitMs;
  private OptionalLong place = OptionalLong.empty();
  private long stillMs;

  StallDetector(long afterMs) {
    this.limitMs = afterMs;
  }

  /** Takes the place that the work has reached, or nothing if none is waiting. */
  boolean look(OptionalLong reached, long pausedMs) {
    stillMs = reached.isPresent() && reached.equals(place) ? stillMs + pausedMs : 0;
    place = reached;
    return stillMs > limitMs;
  }
}
