package dev.insitu.replication.election;

import dev.insitu.coordinator.liveness.Slack;

/**
 * How much longer than usual a member waits for a silent leader, or for an election to end. Members
 * that are short of processor time are slow to answer and to vote, and would depose one leader
 * after another. Safe for concurrent use.
 */
final class Patience {
  private final long suspectAfterMs;
  private final Slack own = new Slack();
  private final Slack leaders = new Slack();
  private long tickedMs = Long.MAX_VALUE;

  /** For how much of the present silence this member has itself stood still. */
  private long missedMs;

  Patience(long suspectAfterMs) {
    this.suspectAfterMs = suspectAfterMs;
  }

  /** Takes a tick that was planned to come so long after the last. */
  synchronized void onTick(long plannedMs, long quietSinceMs, long nowMs) {
    long elapsedMs = Math.max(0, nowMs - tickedMs);
    long lateMs = elapsedMs - plannedMs;
    tickedMs = nowMs;
    own.pass(elapsedMs);
    leaders.pass(elapsedMs);
    // A stall has on average begun halfway through the planned pause.
    own.onStall(lateMs + plannedMs / 2);
    if (lateMs > Slack.HARMLESS_MS) {
      missedMs += Math.max(0, Math.min(lateMs, nowMs - quietSinceMs));
    }
  }

  /** The same leader has spoken again, after so long a silence. */
  synchronized void onLeaderBack(long silentMs) {
    leaders.onStall(silentMs - suspectAfterMs + Slack.HARMLESS_MS);
  }

  synchronized void onSilenceEnded() {
    missedMs = 0;
  }

  synchronized long extraMs() {
    return missedMs + Math.max(own.ms(), leaders.ms());
  }
}
