package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.protocol.clock.Time;
import java.util.Collection;

/**
 * Follows a shard's replay of keys that nobody may have decided: those of a site that has returned,
 * or those since the last owner's checkpoint. Any of them may be a match. Once those are due, a
 * list without them would be wrong, and there may be too many keys to list them all.
 */
final class OwedReplay {

  private final Collection<LaneState> lanes;
  private long sinceMs = Time.MAX_TIME;
  private long askedMs;

  OwedReplay(Collection<LaneState> lanes) {
    this.lanes = lanes;
  }

  void onAsked(long nowMs) {
    sinceMs = Math.min(sinceMs, nowMs);
    askedMs = nowMs;
  }

  /**
   * Call it about once a second. A replay that was only just asked for may not have begun.
   *
   * @param named whether the sites have named all keys of the replays that have begun
   */
  void tick(boolean named, long nowMs) {
    if (sinceMs < Time.MAX_TIME
        && named
        && Math.abs(nowMs - askedMs) >= Timeouts.ALERT_DEADLINE_MS
        && lanes.stream().noneMatch(OwedReplay::awaitsLookups)) {
      sinceMs = Time.MAX_TIME;
    }
  }

  /** When it was first asked for, or {@link Time#MAX_TIME} if none is under way. */
  long sinceMs() {
    return sinceMs;
  }

  boolean isOverdue(long nowMs) {
    return sinceMs < nowMs - Timeouts.CATCH_UP_MS;
  }

  private static boolean awaitsLookups(LaneState lane) {
    Obligations table = lane.open().table;
    return lane.parked().awaitsReplay()
        || table.waitingFor(Blocker.REPLAY, Obligation.ALL_RULES).size() > 0
        || lane.coverage().isLoading() && table.hasUnweighed(WorkClass.OVERDUE);
  }
}
