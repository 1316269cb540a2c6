package dev.insitu.coordinator.publish;

import dev.insitu.protocol.cluster.Timeouts;

/**
 * How many bytes of blocks may be on their way through the log. No alert can pass them, so while
 * commits queue up, a backlog waits in the {@link Outbox} instead. That is so after a takeover,
 * when the events of an election meet a new leader with cold connections.
 */
final class BlockWindow {
  /** A commit that takes so much longer than the quickest has waited behind others. */
  private static final long QUEUED_MS = 200;

  /** So small a part of the widest window still keeps a log busy that is short of time. */
  private static final int NARROWEST_DIVISOR = 4;

  /** It is assumed for the first commit. */
  private static final long USUAL_COMMIT_MS = 100;

  /** After so long, the quickest commit may count as slower, since the leader may have moved. */
  private static final long REMEMBERED_MS = 10_000;

  private final int mostBytes;
  private int bytes;
  private long nowMs;
  private long committedMs;
  private long quickestMs = USUAL_COMMIT_MS;
  private long quickestAtMs;

  BlockWindow(int mostBytes) {
    this.mostBytes = mostBytes;
    this.bytes = mostBytes;
  }

  /**
   * A backlog that is about to get sources refused widens it, as the commits may be slow for
   * another reason than their bytes.
   *
   * @param fullness 1 for a backlog with which the {@link Outbox#isBehind outbox is behind}
   */
  int bytes(double fullness) {
    return (int) Math.max(bytes, mostBytes * Math.min(1, 2.5 * fullness - 1.25));
  }

  long nowMs() {
    return nowMs;
  }

  void setTime(long laterMs) {
    nowMs = laterMs;
    if (Math.abs(nowMs - committedMs) > Timeouts.ALERT_DEADLINE_MS) {
      // So a standby's is narrow when it is promoted.
      narrow();
    }
  }

  private void narrow() {
    bytes = mostBytes / NARROWEST_DIVISOR;
  }

  /** An entry that was appended then is still on its way. */
  void onWaiting(long appendedMs) {
    if (nowMs - appendedMs > quickestMs + QUEUED_MS) {
      narrow();
    }
  }

  /** Only commits that met no queue widen it, each by a part of its own size. */
  void onCommitted(long appendedMs, int entryBytes) {
    committedMs = nowMs;
    long tookMs = Math.max(0, nowMs - appendedMs);
    if (tookMs <= quickestMs || Math.abs(nowMs - quickestAtMs) > REMEMBERED_MS) {
      quickestMs = Math.min(tookMs, quickestMs + QUEUED_MS / 4);
      quickestAtMs = nowMs;
    }
    if (tookMs <= quickestMs + QUEUED_MS / 2) {
      bytes = Math.min(mostBytes, bytes + entryBytes / NARROWEST_DIVISOR);
    }
    onWaiting(appendedMs);
  }
}
