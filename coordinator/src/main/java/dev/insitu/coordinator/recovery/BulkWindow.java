package dev.insitu.coordinator.recovery;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.LongSupplier;

/**
 * How many bytes of replays and snapshots an owner lets be on their way. Live reports pass through
 * the same links, codecs and shards, so the window shrinks as soon as a queue forms in any of them,
 * and grows while none does. The idea is that of LEDBAT (RFC 6817). It needs no estimate of how
 * fast the machine is, or of what else it has to do.
 */
final class BulkWindow {
  /** The delay that bulk work may add to a live report. */
  private static final long TARGET_DELAY_MS = 40;

  /** The same while held matches are due. A live alert passes several queues, so it is no more. */
  private static final long HURRIED_DELAY_MS = 120;

  private static final long MOST_CLOSED_MS = 1_000;

  /** A queue is short if it delays by no more than this, and is gone within so many steps. */
  private static final long SHORT_DELAY_MS = 200;

  private static final int SHORT_STEPS = 3;

  private static final long STEP_MS = 100;
  private static final int MOST_SAMPLES = 1024;

  /** A few dozen statements. More would bury a coordinator that is already short of time. */
  private static final int LEAST_BYTES = 1 << 10;

  private static final int MOST_BYTES = 8 << 20;

  /** A smaller part costs less than its messages do. */
  private static final int LEAST_BYTES_PER_SITE = 256;

  /** Requests go to all sites at once, and so many of them or their answers queue for 1 ms. */
  private static final int SITES_PER_MILLISECOND = 4;

  private final int leastBytes;
  private final long burstMs;
  private final LongList linkDelaysMs = new LongArrayList();
  private int bytes;
  private long steppedMs;
  private boolean wasFull;
  private boolean overdue;
  private boolean hurried;
  private int queuedSteps;
  private long openMs;

  BulkWindow(int sites) {
    leastBytes = Math.max(LEAST_BYTES, LEAST_BYTES_PER_SITE * sites);
    burstMs = sites / SITES_PER_MILLISECOND;
    bytes = leastBytes;
  }

  int bytes() {
    return bytes;
  }

  /**
   * Whether more may be asked for now. Even the least window is too much while the shards are far
   * behind, so bulk work then moves only once a second.
   */
  boolean isOpen(long shardDelayMs, long nowMs) {
    boolean open = shardDelayMs <= targetMs() * 3 / 2 || Math.abs(nowMs - openMs) >= MOST_CLOSED_MS;
    openMs = open ? nowMs : openMs;
    return open;
  }

  /**
   * Says whether alerts are overdue that only a replay will find. Each beat's live work makes a
   * short queue that is gone before the next. Such a queue then shrinks the window only once, or it
   * would stay at its floor.
   */
  void setOverdue(boolean isOverdue) {
    overdue = isOverdue;
  }

  /** Says whether held matches are due. It then puts up with longer queues, and grows faster. */
  void setHurried(boolean isHurried) {
    hurried = isHurried;
  }

  private long targetMs() {
    return hurried ? HURRIED_DELAY_MS : TARGET_DELAY_MS;
  }

  /** Leaves the first moments of a takeover to the alerts that are due. */
  void restart() {
    bytes = leastBytes;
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
  void poll(LongSupplier shardDelayMs, long nowMs) {
    if (Math.abs(nowMs - steppedMs) < STEP_MS) {
      return;
    }

    long delayMs = shardDelayMs.getAsLong() + Math.max(0, sharedLinkDelayMs() - burstMs);
    queuedSteps = delayMs > targetMs() ? queuedSteps + 1 : 0;
    if (queuedSteps > 0) {
      boolean isShort = delayMs <= SHORT_DELAY_MS && queuedSteps <= SHORT_STEPS;
      bytes = overdue && isShort && queuedSteps > 1 ? bytes : Math.max(leastBytes, bytes * 2 / 3);
    } else if (wasFull && !linkDelaysMs.isEmpty()) {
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
