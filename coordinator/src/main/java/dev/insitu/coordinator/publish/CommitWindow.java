package dev.insitu.coordinator.publish;

/**
 * How many bytes a proposer may have on their way through the log. No alert can pass those, so it
 * is what the log has lately shown that it commits in {@link #WANTED_MS}.
 */
final class CommitWindow {
  /** Two round trips, as a proposer may be far from the log's leader. */
  private static final double WANTED_MS = 400;

  /** It carries a storm's events even if no commit is that quick. */
  private static final int LEAST_BYTES = 96 << 10;

  /** What the log has shown is halved in this time, as a flood may find the cores busier. */
  private static final double HALF_LIFE_MS = 2_000;

  private final int mostBytes;
  private double bytes;
  private long nowMs;

  CommitWindow(int mostBytes) {
    this.mostBytes = mostBytes;
    this.bytes = mostBytes;
  }

  int bytes() {
    return (int) Math.min(mostBytes, Math.max(LEAST_BYTES, bytes));
  }

  long nowMs() {
    return nowMs;
  }

  void setTime(long laterMs) {
    bytes *= Math.pow(0.5, Math.max(0, laterMs - nowMs) / HALF_LIFE_MS);
    nowMs = laterMs;
  }

  /** An entry has been applied that was appended then, with so many bytes in flight. */
  void onCommitted(long appendedMs, long bytesInFlight) {
    double tookMs = Math.max(1, nowMs - appendedMs);
    // Few bytes show little of how long many would take.
    double shown = bytesInFlight * Math.min(4, WANTED_MS / tookMs);
    bytes = tookMs > WANTED_MS ? Math.min(bytes, shown) : Math.max(bytes, shown);
  }
}
