package dev.insitu.coordinator.supervisor;

import dev.insitu.protocol.clock.Time;

/**
 * How far this coordinator is behind, by its own queues alone. A round counts with its shortest
 * wait, as in CoDel, so a beat's burst that is gone before the next counts for nothing.
 */
final class Delay {
  private final int beatMs;
  private long shortestMs = Long.MAX_VALUE;
  private long standingMs;
  private long earlierMs;
  private long roundMs = 1;
  private long endedMs = Time.MIN_TIME;
  private long lastedMs;

  Delay(int beatMs) {
    this.beatMs = beatMs;
  }

  /** Notes for how long the oldest live work has been waiting. */
  void note(long waitMs) {
    shortestMs = Math.min(shortestMs, waitMs);
  }

  /**
   * Ends a round of a few beats.
   *
   * @param leastMs what other queues show at this moment
   */
  void endRound(long leastMs, long nowMs) {
    roundMs = Math.max(beatMs, Math.min(nowMs - endedMs, 4L * beatMs));
    endedMs = nowMs;
    earlierMs = standingMs;
    standingMs = Math.max(leastMs, shortestMs == Long.MAX_VALUE ? 0 : shortestMs);
    shortestMs = Long.MAX_VALUE;
    // One good round in an overload does not start the count anew.
    lastedMs = isBehind() ? lastedMs + roundMs : lastedMs / 4;
  }

  boolean isBehind() {
    return standingMs > beatMs / 2;
  }

  /** Whether some queue was never empty, so that there is no room for more. */
  boolean isFull() {
    return standingMs > beatMs / 8;
  }

  /** Whether the wait takes all the time that an alert has to spare. */
  boolean isHarmful() {
    return standingMs >= beatMs;
  }

  /** Whether it falls fast enough to be gone in a few rounds. */
  boolean isDraining() {
    return earlierMs - standingMs > Math.min(earlierMs / 5, roundMs / 2);
  }

  /** For how long the coordinator has been behind, or 0. */
  long lastedMs() {
    return isBehind() ? lastedMs : 0;
  }

  /**
   * About what share of the work is too much. A wait that grows by half a second each second shows
   * that half is, and the queue must then be worked off too.
   */
  double excess() {
    double growth = (double) (standingMs - earlierMs) / roundMs;
    return Math.max(0.25, Math.min(0.75, growth + standingMs / 8_000.0));
  }
}
