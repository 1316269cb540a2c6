package dev.insitu.coordinator.dispatch;

import dev.insitu.protocol.cluster.Timeouts;

/**
 * How much of a bulk scan one site is asked for at once. Reports wait behind a part, so it is as
 * large as the site and its line can send in {@link #PART_MS}. With a round trip between parts, a
 * scan then takes about half of any line.
 */
public final class LinePace {
  public static final long PART_MS = Timeouts.HEARTBEAT_INTERVAL_MS;

  /**
   * What all owners together may always ask for, by the site's own guess. Of ordinary keys that is
   * about 50 ms of a 1 Mbit/s line.
   */
  static final int LEAST_BYTES = 24 << 10;

  private static final int MOST_BYTES = 512 << 10;

  private long leastRoundTripMs = Long.MAX_VALUE;
  private int bytes = LEAST_BYTES;

  /** For all shards together. */
  public int bytes() {
    return bytes;
  }

  /** Notes the first page of any answer, and returns how much longer than the quickest it took. */
  public long onAnswer(long tookMs) {
    leastRoundTripMs = Math.min(leastRoundTripMs, tookMs);
    return tookMs - leastRoundTripMs;
  }

  /** Notes the last page of a part that was so many times as large as this pace allows. */
  public void onPart(long tookMs, int stretch) {
    double lineMs = Math.max(PART_MS * 2.0 / 3, (double) (tookMs - leastRoundTripMs) / stretch);
    bytes = (int) Math.max(LEAST_BYTES, Math.min(MOST_BYTES, bytes * PART_MS / lineMs));
  }

  /** The site has a new leader or path. */
  public void restart() {
    leastRoundTripMs = Long.MAX_VALUE;
    bytes = LEAST_BYTES;
  }
}
