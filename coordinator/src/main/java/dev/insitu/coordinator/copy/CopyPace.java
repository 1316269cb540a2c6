package dev.insitu.coordinator.copy;

/**
 * The room that is granted for a piece, and how many are asked for at once. Both shrink when
 * answers take longer than the quickest did, because pieces then queue somewhere, on the line or at
 * the owner, and alerts would wait behind them.
 */
final class CopyPace {
  static final int MOST_BYTES = 256 << 10;

  /** This much is granted however slow the answers are, so that a copy always ends. */
  private static final int LEAST_BYTES = 16 << 10;

  private static final long MOST_QUEUED_MS = 60;

  private static final int FEWEST_SHARDS = 6;

  /** With round trips of 80 ms, so many keep about two of the giver's cores busy. */
  private static final int MOST_SHARDS = 3 * FEWEST_SHARDS;

  private int bytes = LEAST_BYTES;
  private int shards = FEWEST_SHARDS;
  private long quickestMs = Long.MAX_VALUE;

  /** Until then, the room doubles with each round trip. */
  private boolean hasQueued;

  int bytes() {
    return bytes;
  }

  int shards() {
    return shards;
  }

  /** If larger pieces would bring no more, only further shards can. */
  void onAnswer(boolean isFull, long tookMs) {
    quickestMs = Math.min(quickestMs, tookMs);
    boolean isSlow = tookMs - quickestMs > MOST_QUEUED_MS;
    hasQueued |= isSlow;
    if (isSlow && shards > FEWEST_SHARDS) {
      shards = Math.max(FEWEST_SHARDS, shards - 2);
    } else if (isSlow) {
      bytes = Math.max(LEAST_BYTES, bytes - bytes / 8);
    } else if (isFull && bytes < MOST_BYTES) {
      bytes = Math.min(MOST_BYTES, bytes + bytes / (hasQueued ? 16 : 8));
    } else {
      shards = Math.min(MOST_SHARDS, shards + 1);
    }
  }
}
