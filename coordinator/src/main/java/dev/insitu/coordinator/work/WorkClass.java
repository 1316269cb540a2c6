package dev.insitu.coordinator.work;

/** The classes of a shard's work. Each gets its share, and what the others leave. */
public enum WorkClass {
  /** Verdicts that can still be on time, and clients' questions. */
  LIVE(12),
  /**
   * What an outage or a lagging rule has left: replays, backlogs, revisions and pending windows.
   */
  OVERDUE(3),
  /** What no verdict waits for: rules that are preparing, and expiry. */
  UPKEEP(1);

  /** Of the sum of all shares. */
  public final int share;

  WorkClass(int share) {
    this.share = share;
  }

  /** The shares of all but the live class. */
  public static int sharesOfOthers() {
    return OVERDUE.share + UPKEEP.share;
  }
}
