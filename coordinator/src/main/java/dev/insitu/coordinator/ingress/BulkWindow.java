package dev.insitu.coordinator.ingress;

import java.util.function.LongSupplier;

/**
 * How many bytes of replays and snapshots an owner lets be on their way. Live reports pass through
 * the same links, codecs and shards, so the window shrinks as soon as a queue forms in any of them,
 * and grows while none does. The idea is that of LEDBAT (RFC 6817). It needs no estimate of how
 * fast the machine is, or of what else it has to do.
 */
final class BulkWindow {
  /** The delay that bulk work may add to a live report. */
  private static final long TARGET_DELAY_MS = 60;

  private static final long STEP_MS = 100;
  private static final int LEAST_BYTES = 1 << 10;
  private static final int FIRST_BYTES = 4 << 10;
  private static final int MOST_BYTES = 4 << 20;

  private int bytes = FIRST_BYTES;
  private long steppedMs;
  private boolean wasFull;

  /** The least over all sites shows the queue that they share. */
  private long leastLinkDelayMs = Long.MAX_VALUE;

  int bytes() {
    return bytes;
  }

  /** Leaves the first moments of a takeover to the alerts that are due. */
  void restart() {
    bytes = FIRST_BYTES;
  }

  /** Notes that a request has had to wait for room. */
  void onFull() {
    wasFull = true;
  }

  /** Notes how much longer an answer has taken than the quickest of its site. */
  void onAnswer(long delayMs) {
    leastLinkDelayMs = Math.min(leastLinkDelayMs, delayMs);
  }

  /** Takes how long the oldest live work has been waiting for its shard. */
  void poll(LongSupplier shardDelayMs, long nowMs) {
    if (Math.abs(nowMs - steppedMs) < STEP_MS) {
      return;
    }
    boolean answered = leastLinkDelayMs < Long.MAX_VALUE;
    if (shardDelayMs.getAsLong() + (answered ? leastLinkDelayMs : 0) > TARGET_DELAY_MS) {
      bytes = Math.max(LEAST_BYTES, bytes * 2 / 3);
    } else if (wasFull && answered) {
      bytes = Math.min(MOST_BYTES, bytes * 4 / 3);
    }
    steppedMs = nowMs;
    wasFull = false;
    leastLinkDelayMs = Long.MAX_VALUE;
  }
}
