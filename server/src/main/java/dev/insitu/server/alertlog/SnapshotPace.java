package dev.insitu.server.alertlog;

import java.util.function.BooleanSupplier;

/**
 * Says when the alert log takes a snapshot. That keeps starts short, but trims entries, and a voter
 * that lacks those must fetch the whole store across the wide area. So it waits a while for one.
 */
final class SnapshotPace {
  /** A start replays about this much, which takes a few seconds. */
  static final long EVERY_BYTES = 16 << 20;

  /**
   * A voter or a mirror may miss so much without needing a snapshot: about three minutes of a storm
   * at the full size, or of 5,000 alerts a second.
   */
  static final long MOST_MISSED_BYTES = 128 << 20;

  /** What an entry counts for besides its bytes, so that a quiet log gets snapshots too. */
  static final int ENTRY_BYTES = 1 << 10;

  private long sinceSnapshot;

  /** What has come while a snapshot was put off, since no voter last lagged. */
  private long waited;

  boolean isDueAfter(int entryBytes, BooleanSupplier hasLaggard) {
    sinceSnapshot += ENTRY_BYTES + entryBytes;
    if (sinceSnapshot < EVERY_BYTES) {
      return false;
    }
    waited = hasLaggard.getAsBoolean() ? waited + ENTRY_BYTES + entryBytes : 0;
    if (waited > 0 && waited <= MOST_MISSED_BYTES) {
      return false;
    }
    sinceSnapshot = 0;
    return true;
  }
}
