package dev.insitu.coordinator.recovery;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * How many bytes of bulk work an owner lets be on their way. Live reports pass through the same
 * links, codecs and shards, so the window shrinks when a queue stands in any of them, and grows
 * while none does. The idea is that of LEDBAT (RFC 6817). It needs no estimate of how fast the
 * machine is, or of what else it has to do.
 */
final class BulkWindow {
  /** The delay that bulk work may add to a live report. An alert passes several such queues. */
  private static final long TARGET_DELAY_MS = Long.getLong("target", 40);

  private static final long HURRIED_DELAY_MS = Long.getLong("hurried", 120);
  private boolean hurried;
  boolean overdue;
  private long openMs;

  /** Each beat's live work makes a queue. If that is gone within so many steps, it counts once. */
  private static final int SHORT_STEPS = Integer.getInteger("short", 3);

  private static final long STEP_MS = 100;
  private static final int MOST_SAMPLES = 1024;

  /** A few dozen statements. More would bury a coordinator that is already short of time. */
  private static final int LEAST_BYTES = 1 << 10;

  private static final int MOST_BYTES = 8 << 20;

  private final LongList linkDelaysMs = new LongArrayList();
  private int bytes = LEAST_BYTES;
  private long steppedMs;
  private boolean wasFull;
  private int queuedSteps;

  int bytes() {
    return bytes;
  }

  void setHurried(boolean isHurried) {
    hurried = isHurried;
  }

  private long targetMs() {
    return hurried ? HURRIED_DELAY_MS : TARGET_DELAY_MS;
  }

  boolean isOpen(long shardDelayMs, long nowMs) {
    boolean open = shardDelayMs <= targetMs() * 3 / 2 || Math.abs(nowMs - openMs) >= 1000;
    openMs = open ? nowMs : openMs;
    return open;
  }

  /** Leaves the first moments of a takeover to the alerts that are due. */
  void restart() {
    bytes = LEAST_BYTES;
  }

  /** Notes that a request has had to wait for room, or has taken all of it. */
  void onFull() {
    wasFull = true;
  }

  /** Notes how much longer an answer has taken than the quickest of its site. */
  void onAnswer(long delayMs) {
    if (linkDelaysMs.size() < MOST_SAMPLES) {
      linkDelaysMs.add(delayMs);
    }
  }

  /** Takes how long the oldest live work has been waiting for its shard. */
  void poll(long shardDelayMs, long nowMs) {
    if (Math.abs(nowMs - steppedMs) < STEP_MS) {
      return;
    }
    queuedSteps = shardDelayMs + sharedLinkDelayMs() > targetMs() ? queuedSteps + 1 : 0;
    if (queuedSteps == 1
        || queuedSteps > (overdue || !Boolean.getBoolean("od") ? SHORT_STEPS : 0)
        || queuedSteps > 0 && shardDelayMs > 200) {
      bytes = Math.max(LEAST_BYTES, bytes * 2 / 3);
    } else if (queuedSteps == 0 && wasFull && !linkDelaysMs.isEmpty()) {
      bytes = Math.min(MOST_BYTES, hurried ? bytes * 3 / 2 : bytes * 4 / 3);
    }
    steppedMs = nowMs;
    wasFull = false;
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
