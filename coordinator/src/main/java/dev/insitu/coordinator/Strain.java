package dev.insitu.coordinator;

/**
 * Tells from this coordinator's own late polls whether it is short of processor time, and turns
 * that into slack for the timeouts. Without it, an overloaded cluster takes its own slowness for
 * deaths, and each needless takeover adds to the load.
 */
final class Strain {
  /** A poll that comes this long after the last is a stall. */
  private static final long STALL_MS = 200;

  /** One stall counts for this much at most, so that a single long pause earns no slack. */
  private static final long FREE_MS = 600;

  private static final long MOST_SLACK_MS = 4_000;

  /** Slack grows while stalls take more than one part in so many of the time, and else fades. */
  private static final int TOLERATED = 10;

  private double stalledMs;

  /** Takes the time since the last poll, which may be anything after a step of the clock. */
  void note(long elapsedMs) {
    stalledMs = Math.max(0, stalledMs - (double) Math.max(0, elapsedMs) / TOLERATED);
    if (elapsedMs > STALL_MS) {
      stalledMs = Math.min(FREE_MS + MOST_SLACK_MS, stalledMs + Math.min(elapsedMs, FREE_MS));
    }
  }

  long slackMs() {
    return Math.max(0, (long) stalledMs - FREE_MS);
  }
}
