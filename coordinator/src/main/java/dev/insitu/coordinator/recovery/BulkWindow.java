package dev.insitu.coordinator.recovery;

import dev.insitu.coordinator.liveness.Timeouts;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * How many bytes of bulk work an owner lets be on their way. Live reports pass through the same
 * links, codecs and mailboxes, so the window grows with what is delivered while nothing queues
 * there, and shrinks while a queue <em>stands</em>. Each beat makes a queue that is gone before the
 * next, and as in CoDel (RFC 8289) such a one does not count.
 *
 * <p>Whatever the queues, live work earns the bulk work a share, since only that ends a takeover.
 */
final class BulkWindow {
  /** About what a site guesses that a statement takes. */
  static final int STATEMENT_BYTES = 16;

  /** A shorter delay is no queue. */
  private static final long TARGET_DELAY_MS = Long.getLong("target", 50);

  /** A queue stands if it has outlasted so many steps, or takes as long as a round trip may. */
  private static final int PASSING_STEPS = Integer.getInteger("steps", 3);

  private static final int MOST_SAMPLES = 1024;

  /** A few dozen statements. More would bury a coordinator that is already short of time. */
  private static final int LEAST_BYTES = Integer.getInteger("least", 1 << 10);

  private static final int MOST_BYTES = 8 << 20;

  /** A smaller part costs less than its messages do. */
  private static final int LEAST_BYTES_PER_SITE = 256;

  /** Requests go to all sites at once, and so many of them or their answers queue for 1 ms. */
  private static final int SITES_PER_MILLISECOND = 4;

  /** So many live statements earn one of bulk work. */
  private static final int LIVE_PER_EARNED = Integer.getInteger("earn", 2);

  /** What was delivered or earned fades by one part in so many with each step. */
  private static final int FADING_STEPS = 5;

  private final int leastBytes;
  private final long burstMs;
  private final LongList linkDelaysMs = new LongArrayList();
  private int bytes;
  private long deliveredBytes;
  private long earnedBytes;
  private long steppedMs;
  private int queuedSteps;
  private boolean isJammed;

  BulkWindow(int sites) {
    leastBytes = Math.max(LEAST_BYTES, LEAST_BYTES_PER_SITE * sites);
    burstMs = sites / SITES_PER_MILLISECOND;
    bytes = leastBytes;
  }

  /** What may be on its way now. */
  int bytes() {
    return (int) Math.min(MOST_BYTES, Math.max(isJammed ? 0 : bytes, earnedBytes));
  }

  /** Leaves the first moments of a takeover to the alerts that are due. */
  void restart() {
    bytes = leastBytes;
    deliveredBytes = 0;
  }

  /** Notes statements that a live verdict may wait for. */
  void onLive(int statements) {
    earnedBytes += (long) STATEMENT_BYTES * statements / LIVE_PER_EARNED;
  }

  /** Notes statements of bulk work. */
  void onDelivered(long delivered) {
    deliveredBytes += delivered;
    earnedBytes = Math.max(0, earnedBytes - delivered);
  }

  /** Notes how much longer an answer has taken than the quickest of its site. */
  void onAnswer(long delayMs) {
    if (linkDelaysMs.size() < MOST_SAMPLES) {
      linkDelaysMs.add(delayMs);
    }
  }

  /** Takes how long the oldest batch has been waiting for its shard. */
  void poll(long mailboxDelayMs, long nowMs) {
    if (Math.abs(nowMs - steppedMs) < LinePace.PART_MS) {
      return;
    }
    long delayMs = mailboxDelayMs + Math.max(0, sharedLinkDelayMs() - burstMs);
    queuedSteps = delayMs > TARGET_DELAY_MS ? queuedSteps + 1 : 0;
    isJammed = mailboxDelayMs > Long.getLong("jam", Timeouts.ROUND_TRIP_MS);
    if (queuedSteps > PASSING_STEPS || delayMs > Long.getLong("hard", Timeouts.ROUND_TRIP_MS)) {
      bytes = Math.max(leastBytes, bytes * 2 / 3);
    } else if (queuedSteps == 0 && !linkDelaysMs.isEmpty() && 2 * deliveredBytes >= bytes) {
      bytes = Math.min(MOST_BYTES, bytes / 12 * Integer.getInteger("grow", 16));
    }
    deliveredBytes -= deliveredBytes / FADING_STEPS;
    earnedBytes -= earnedBytes / FADING_STEPS;
    steppedMs = nowMs;
    linkDelaysMs.clear();
  }

  /**
   * The upper quartile. The greatest delay would let one slow line hold up all sites. The least
   * would miss a queue between two coordinators, which only the other gateway's sites pass through.
   */
  private long sharedLinkDelayMs() {
    linkDelaysMs.sort(null);
    return linkDelaysMs.isEmpty() ? 0 : linkDelaysMs.getLong((linkDelaysMs.size() - 1) * 3 / 4);
  }
}
