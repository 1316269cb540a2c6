package dev.insitu.coordinator.recovery;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.liveness.Assignment;
import dev.insitu.coordinator.liveness.LivenessTracker;
import dev.insitu.protocol.clock.Time;

/**
 * Keeps a coordinator that has just started from taking shards back in a storm. That would be a
 * takeover like any other, and make alerts late that its teammates raise on time. It joins at once
 * if a further member is missing, if its team is not the active one, if a warm standby takes over
 * when it does, or if it has kept its shards through a pause.
 */
public final class HandBackDelay {
  /** From about so many on, a load's lookups are rationed. */
  private static final double STORM_EVENTS_PER_BEAT = 1_000;

  /** The team has no spare member meanwhile. */
  private static final long LONGEST_MS = 1_800_000;

  /** Teammates whose rules lag for longer than a load takes need help. */
  private static final long LONGEST_LAG_MS = 90_000;

  private long startedMs = Time.MAX_TIME;
  private long onTimeMs = Time.MAX_TIME;

  /** Call it often, and from one thread. */
  public boolean isOver(
      LivenessTracker liveness, AlertLogStateMachine log, long nowMs, long monotonicMs) {
    Assignment serving = liveness.view().assignment();
    if (liveness.isFit()
        || !liveness.isOwnLocationServing()
        || liveness.standby().isWarm()
        || liveness.hasKeptShards()
        || serving.members().size() + 1
            < liveness.topology().teams().get(serving.activeLocation()).members().size()) {
      startedMs = Time.MAX_TIME;
      onTimeMs = Time.MAX_TIME;
      return true;
    }
    return isOver(
        log.sent().pushedSlots().eventsPerBeat(liveness.topology().beatOf(nowMs)),
        log.ruleSet().named().keySet().stream().anyMatch(rule -> log.lagMsOf(rule) > 0),
        monotonicMs);
  }

  boolean isOver(double eventsPerBeat, boolean anyRuleLags, long monotonicMs) {
    startedMs = Math.min(startedMs, monotonicMs);
    onTimeMs = anyRuleLags ? Math.min(onTimeMs, monotonicMs) : monotonicMs;
    return eventsPerBeat < STORM_EVENTS_PER_BEAT
        || monotonicMs - startedMs > LONGEST_MS
        || monotonicMs - onTimeMs > LONGEST_LAG_MS;
  }
}
