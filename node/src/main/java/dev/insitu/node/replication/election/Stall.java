package dev.insitu.node.replication.election;

import java.util.OptionalLong;

/** Notices that work which is waiting has got no further for some time. */
final class Stall {

  /**
   * A longer time between looks was a pause of the whole process, which is not the work's fault.
   */
  private static final long LONGEST_LOOK_MS = 200;

  private final long afterMs;
  private OptionalLong place = OptionalLong.empty();
  private long lookedAtMs;
  private long stillMs;

  Stall(long afterMs) {
    this.afterMs = afterMs;
  }

  /** Takes the index that the work has reached, or nothing if none is waiting. */
  boolean watch(OptionalLong busyAfter, long nowMs) {
    boolean still = busyAfter.isPresent() && busyAfter.equals(place);
    stillMs = still ? stillMs + Math.min(nowMs - lookedAtMs, LONGEST_LOOK_MS) : 0;
    place = busyAfter;
    lookedAtMs = nowMs;
    return stillMs > afterMs;
  }
}
