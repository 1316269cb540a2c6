package dev.insitu.coordinator.copy;

/**
 * The room that is granted for a piece. It shrinks when answers take longer than the quickest did,
 * because pieces then queue somewhere, on the line or at the owner, and alerts would wait behind
 * them.
 */
final class CopyPace {
  static final int MOST_BYTES = 256 << 10;

  /** This much is granted however slow the answers are, so that a copy always ends. */
  private static final int LEAST_BYTES = 16 << 10;

  private static final long MOST_QUEUED_MS = 60;

  private int bytes = LEAST_BYTES;
  private long quickestMs = Long.MAX_VALUE;

  int bytes() {
    return bytes;
  }

  /** Only an answer that has used its room shows that there may be more. */
  void onAnswer(boolean isFull, long tookMs) {
    quickestMs = Math.min(quickestMs, tookMs);
    if (tookMs - quickestMs > MOST_QUEUED_MS) {
      bytes = Math.max(LEAST_BYTES, bytes - bytes / 8);
    } else if (isFull) {
      bytes = Math.min(MOST_BYTES, bytes + bytes / 16);
    }
  }
}
