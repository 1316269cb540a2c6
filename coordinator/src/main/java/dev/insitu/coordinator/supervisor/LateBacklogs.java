package dev.insitu.coordinator.supervisor;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.work.OwedWork;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.coordinator.work.Wait;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the rules whose alerts are late for the coordinators' own reasons. A long replay alone does
 * not show that, as the last owner has mostly decided its keys. It takes a queue that is longer
 * than an alert's deadline, or several keys whose verdicts are past it or whose alerts have come
 * late. In a replay that is itself well past its deadline, one such key is enough.
 */
public final class LateBacklogs {

  /** The late alerts of one rule since the last poll. */
  private static final class LateAlerts {
    final Set<String> keys = new HashSet<>();
    long sinceMs = Time.MAX_TIME;
  }

  private final ShardDispatcher shards;
  private final AlertLogStateMachine alertLog;

  // By the name of the rule.
  private final Map<String, LateAlerts> lateAlerts = new HashMap<>();
  private Map<String, Long> lateSinceMs = Map.of();

  /** The matches of a long outage get as long again. */
  private long longOutageEndMs = Time.MIN_TIME;

  public LateBacklogs(ShardDispatcher shards, AlertLogStateMachine alertLog) {
    this.shards = shards;
    this.alertLog = alertLog;
  }

  public void onAlert(ShardOutput.Alerted alert, long nowMs) {
    if (alert.latencyMs() <= Timeouts.ALERT_DEADLINE_MS + Topology.DEFAULT_BEAT_MS) {
      return;
    }
    long savedMs = nowMs - alert.latencyMs();
    // Among many sites, one is always slow or just back. That excuses only the alerts that need it.
    long backMs =
        alert.needed().stream().anyMatch(site -> shards.wasDisturbed(site, savedMs))
            ? outageEndMs()
            : shards.acquiredMs();
    // Short outages in a row make matches old too.
    if (savedMs < backMs - Timeouts.LONG_OUTAGE_MS
        && alertLog.longAbsenceEndMs() > Math.max(savedMs, backMs - Timeouts.LONG_OUTAGE_MS)) {
      longOutageEndMs = backMs;
    }
    if (savedMs > backMs || !isCatchingUp(backMs, nowMs)) {
      LateAlerts late = lateAlerts.computeIfAbsent(alert.rule(), unused -> new LateAlerts());
      late.sinceMs = Math.min(late.sinceMs, Math.max(savedMs, backMs));
      if (late.keys.size() < OwedWork.SEVERAL_KEYS) {
        late.keys.add(alert.key());
      }
    }
  }

  /** By name, each such rule and since when it has been behind. Call it about once a second. */
  public Map<String, Long> poll(List<EvaluationContext> lanes, long nowMs) {
    List<ShardStats> stats = shards.stats();
    Map<String, OwedWork> owed = OwedWork.ofAll(stats);
    long delayMs = stats.stream().mapToLong(ShardStats::delayMs).max().orElse(0);
    long backMs = outageEndMs();
    Map<String, Long> late = new HashMap<>();
    for (EvaluationContext lane : lanes) {
      for (LaneRule rule : lane.lane().members()) {
        String name = rule.rule().name();
        OwedWork own = owed.getOrDefault(name, OwedWork.NONE);
        long sinceMs = delayMs > Timeouts.ALERT_DEADLINE_MS ? nowMs - delayMs : Time.MAX_TIME;
        // Once a match of a replay is late, any key that is left of it may be another.
        boolean replays = shards.isReplaying() || own.longest().cause() == Wait.Cause.OVERDUE_KEYS;
        int several =
            replays && !isCatchingUp(backMs, nowMs - Timeouts.ALERT_DEADLINE_MS)
                ? 1
                : OwedWork.SEVERAL_KEYS;
        if (own.lateKeys() >= several && !isCatchingUp(backMs, nowMs)) {
          sinceMs =
              Math.min(sinceMs, nowMs - Math.max(own.longest().ms(), Timeouts.ALERT_DEADLINE_MS));
        }
        LateAlerts alerts = lateAlerts.get(name);
        if (alerts != null && alerts.keys.size() >= several) {
          sinceMs = Math.min(sinceMs, alerts.sinceMs);
        }
        if (replays) {
          sinceMs = Math.min(sinceMs, lateSinceMs.getOrDefault(name, Time.MAX_TIME));
        }
        if (sinceMs < Time.MAX_TIME && !rule.isPreparing()) {
          late.put(name, sinceMs);
        }
      }
    }
    lateAlerts.clear();
    lateSinceMs = late;
    return late;
  }

  public boolean isLate(String rule) {
    return lateSinceMs.containsKey(rule);
  }

  /** Any lag is shown only from the deadline of an alert on, counted from when it was due. */
  private boolean isCatchingUp(long backMs, long nowMs) {
    long allowedMs = backMs == longOutageEndMs ? Timeouts.LONG_OUTAGE_MS : Timeouts.CATCH_UP_MS;
    return nowMs - backMs <= allowedMs + Timeouts.ALERT_DEADLINE_MS;
  }

  private long outageEndMs() {
    return Math.max(shards.acquiredMs(), Math.max(shards.sitesChangedMs(), shards.slowMs()));
  }
}
