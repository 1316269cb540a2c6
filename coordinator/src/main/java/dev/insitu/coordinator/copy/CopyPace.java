package dev.insitu.coordinator.copy;

/**
 * The room that is granted for a piece, and how many are asked for at once. It shrinks when answers
 * take longer than the quickest did, because pieces then queue somewhere, on the line or at the
 * owner, and alerts would wait behind them.
 */
final class CopyPace {
  static final int MOST_BYTES = 256 << 10;

  /** This much is granted however slow the answers are, so that a copy always ends. */
  private static final int LEAST_BYTES = 16 << 10;

  private static final long MOST_QUEUED_MS = 60;

  private static final int FEWEST_SHARDS = 6;

  /** With round trips of 80 ms, so many keep about two of the giver's cores busy. */
  private static final int MOST_SHARDS = 3 * FEWEST_SHARDS;

  /** For each of the fewest shards. */
  private int bytes = LEAST_BYTES;

  private long quickestMs = Long.MAX_VALUE;

  int bytes() {
    return Math.min(bytes, MOST_BYTES);
  }

  int shards() {
    return FEWEST_SHARDS * bytes / bytes();
  }

  /** Only an answer that has used its room shows that there may be more. */
  void onAnswer(boolean isFull, long tookMs) {
    quickestMs = Math.min(quickestMs, tookMs);
    if (tookMs - quickestMs > MOST_QUEUED_MS) {
      bytes = Math.max(LEAST_BYTES, bytes - bytes / 8);
    } else if (isFull) {
      bytes = Math.min(MOST_BYTES * MOST_SHARDS / FEWEST_SHARDS, bytes + bytes / 16);
    }
  }
}
