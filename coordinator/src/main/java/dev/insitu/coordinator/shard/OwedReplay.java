package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.lane.AbsentKeyScan;
import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.lane.Obligation;
import dev.insitu.coordinator.lane.Obligations;
import dev.insitu.coordinator.work.Blocker;
import dev.insitu.coordinator.work.WorkClass;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import java.util.Collection;

/**
 * Follows a shard's replay of keys that nobody may have decided: those of a site that has returned,
 * or those since the last owner's checkpoint. Any of them may be a match. Once those are due, a
 * list without them would be wrong, and there may be too many keys to list them all.
 */
public final class OwedReplay {

  private final Collection<LaneState> lanes;
  private final ShardProgress progress;
  private final AbsentKeyScan absentScan;
  private long sinceMs = Time.MAX_TIME;
  private long askedMs;

  /** Whether some heard site is naming keys. */
  private boolean isRunning = true;

  OwedReplay(Collection<LaneState> lanes, ShardProgress progress, AbsentKeyScan absentScan) {
    this.lanes = lanes;
    this.progress = progress;
    this.absentScan = absentScan;
  }

  void onAsked(long nowMs) {
    sinceMs = Math.min(sinceMs, nowMs);
    askedMs = nowMs;
  }

  void setRunning(boolean running) {
    isRunning = running;
  }

  /** Whether every key is open or listed that an earlier owner may have left undecided. */
  public boolean hasNamedAll() {
    return !isRunning && absentScan.isDone() && !progress.owesReplay();
  }

  /** Whether a site is naming keys that no owner may have heard of. */
  public boolean namesNewKeys() {
    return isRunning && !progress.hasBystanders();
  }

  /** Call it about once a second. A replay that was only just asked for may not have begun. */
  void tick(long nowMs) {
    if (sinceMs < Time.MAX_TIME
        && hasNamedAll()
        && Math.abs(nowMs - askedMs) >= Timeouts.ALERT_DEADLINE_MS
        && lanes.stream().noneMatch(OwedReplay::awaitsLookups)) {
      sinceMs = Time.MAX_TIME;
      progress.forgetCauses();
    }
  }

  /** When it was first asked for, or {@link Time#MAX_TIME} if none is under way. */
  long sinceMs() {
    return sinceMs;
  }

  public boolean isOverdue(long nowMs) {
    return sinceMs < nowMs - Timeouts.CATCH_UP_MS;
  }

  private static boolean awaitsLookups(LaneState lane) {
    Obligations table = lane.open().table;
    return lane.parked().awaitsReplay()
        || table.waitingFor(Blocker.REPLAY, Obligation.ALL_RULES).size() > 0
        || lane.coverage().isLoading() && table.hasUnweighed(WorkClass.OVERDUE);
  }
}
