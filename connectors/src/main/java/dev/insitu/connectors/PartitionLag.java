package dev.insitu.connectors;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/**
 * Since when a partition's oldest unread record may have been waiting. The producers' clocks are
 * not trusted, so it remembers where the partition ended at each of the last seconds.
 */
final class PartitionLag {
  private static final long STEP_MS = 1000;

  /** Beyond so many steps the lag is overstated, until the reader has caught up. */
  private static final int MOST_STEPS = 600;

  private record End(long offset, long atMs) {}

  private final Deque<End> unreached = new ArrayDeque<>();
  private OptionalLong reachedMs = OptionalLong.empty();

  /** Notes how far the partition is saved and where it ends now, open transactions included. */
  void note(long position, long end, long nowMs) {
    if (position >= end
        || unreached.isEmpty()
        || (unreached.size() < MOST_STEPS && nowMs - unreached.getLast().atMs >= STEP_MS)) {
      unreached.add(new End(end, nowMs));
    }
    while (!unreached.isEmpty() && (position >= end || unreached.getFirst().offset <= position)) {
      reachedMs = OptionalLong.of(unreached.removeFirst().atMs);
    }
  }

  /** All that the partition had at this instant is saved. */
  OptionalLong reachedMs() {
    return reachedMs;
  }
}
