package dev.insitu.coordinator;

/**
 * Tells from this coordinator's late polls, and its teammates' late pulses, whether it is short of
 * processor time. It turns that into slack for the timeouts. Without it, an overloaded cluster
 * takes its own slowness for deaths, and each needless takeover adds to the load.
 */
final class Strain {
  /** A poll or pulse that is this late is a stall. */
  private static final long STALL_MS = 200;

  /** One stall counts for this much at most, so that a single long pause earns no slack. */
  private static final long FREE_MS = 600;

  private static final long MOST_SLACK_MS = 4_000;

  /** Slack grows while stalls take more than one part in so many of the time, and else fades. */
  private static final int TOLERATED = 10;

  private double stalledMs;

  /** The time since the last stall. One that several teammates share must not count for each. */
  private long uncountedMs;

  /**
   * @param elapsedMs the time since the last poll, which may be anything after a step of the clock
   * @param lateMs how late the latest of the teammates' pulses in that time was
   */
  void note(long elapsedMs, long lateMs) {
    stalledMs = Math.max(0, stalledMs - (double) Math.max(0, elapsedMs) / TOLERATED);
    uncountedMs = Math.min(FREE_MS, uncountedMs + Math.max(0, elapsedMs));
    long stallMs = Math.max(elapsedMs, lateMs);
    if (stallMs > STALL_MS) {
      stalledMs = Math.min(FREE_MS + MOST_SLACK_MS, stalledMs + Math.min(stallMs, uncountedMs));
      uncountedMs = 0;
    }
  }

  long slackMs() {
    return Math.max(0, (long) stalledMs - FREE_MS);
  }
}
