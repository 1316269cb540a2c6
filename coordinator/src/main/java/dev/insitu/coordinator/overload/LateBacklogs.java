package dev.insitu.coordinator.overload;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.ingress.ShardDispatcher;
import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.coordinator.shard.OverdueKeys;
import dev.insitu.coordinator.shard.ShardOutput;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;

/**
 * Finds the rules whose alerts are late because the shards are still working off what an outage has
 * left them. A long replay alone does not show that, as the last owner has mostly decided its keys.
 * So it also takes several keys whose alerts have come late, or that there was no room for.
 */
public final class LateBacklogs {
  /** The matches that an outage has held back are due so long after it. */
  private static final long CATCH_UP_MS = 5_000;

  /** Those of an outage that has lasted so long get as long again. */
  private static final long LONG_OUTAGE_MS = 60_000;

  /** Work is noticed only about so long after it has begun. */
  private static final long NOTICE_MS = 1_000;

  /** Fewer keys than this are only listed as evaluating, and do not make their rule lag. */
  private static final int SEVERAL_KEYS = 8;

  private static final class Backlog {
    final long sinceMs;

    /** When the outage ended that it began with, if it did. */
    final long backMs;

    final Set<String> lateKeys = new HashSet<>();
    long longOutageEndMs = Time.MIN_TIME;
    boolean isLate;

    Backlog(long nowMs, boolean isReplay) {
      this.sinceMs = nowMs - NOTICE_MS;
      this.backMs = isReplay ? sinceMs : Time.MIN_TIME;
    }
  }

  private final ShardDispatcher shards;

  /** By the name of the rule, for as long as there is such work without a break. */
  private final Map<String, Backlog> backlogs = new HashMap<>();

  public LateBacklogs(ShardDispatcher shards) {
    this.shards = shards;
  }

  public void onAlert(ShardOutput.Alerted alert, long nowMs) {
    Backlog backlog = backlogs.get(alert.rule());
    if (backlog == null || alert.latencyMs() <= CATCH_UP_MS) {
      return;
    }
    long savedMs = nowMs - alert.latencyMs();
    if (savedMs < lastOutageEndMs(backlog) - LONG_OUTAGE_MS
        && backlog.longOutageEndMs == Time.MIN_TIME) {
      backlog.longOutageEndMs = lastOutageEndMs(backlog);
    }
    if (mayTurnLate(backlog, nowMs)
        && (savedMs > backlog.longOutageEndMs
            || nowMs > backlog.longOutageEndMs + LONG_OUTAGE_MS)) {
      backlog.lateKeys.add(alert.key());
      backlog.isLate = backlog.lateKeys.size() >= SEVERAL_KEYS;
    }
  }

  /** Passes on each such rule, and since when it has been behind. Call it about once a second. */
  public void poll(List<EvaluationContext> lanes, long nowMs, ObjLongConsumer<String> late) {
    Map<String, OverdueKeys> overdue = shards.overdueKeys();
    Set<String> busy = new HashSet<>();
    for (EvaluationContext lane : lanes) {
      boolean naming = shards.isReplaying() || (lane.recovering() & shards.owned()) != Shards.NONE;
      for (LaneRule rule : lane.lane().members()) {
        String name = rule.rule().name();
        OverdueKeys keys = overdue.getOrDefault(name, OverdueKeys.NONE);
        if (!rule.isPreparing()
            && (naming
                || keys.all() >= SEVERAL_KEYS
                || shards.isRescanning(lane.lane().id(), rule.id()))) {
          busy.add(name);
          Backlog backlog = backlogs.computeIfAbsent(name, unused -> new Backlog(nowMs, naming));
          backlog.isLate |= keys.parked() >= SEVERAL_KEYS && mayTurnLate(backlog, nowMs);
          if (backlog.isLate) {
            late.accept(name, backlog.sinceMs);
          }
        }
      }
    }
    backlogs.keySet().retainAll(busy);
  }

  public boolean isLate(String rule) {
    Backlog backlog = backlogs.get(rule);
    return backlog != null && backlog.isLate;
  }

  private boolean mayTurnLate(Backlog backlog, long nowMs) {
    // Any lag is shown only from the deadline of an alert on, and this one begins when they are
    // due.
    return !backlog.isLate
        && nowMs - backlog.sinceMs > CATCH_UP_MS
        && nowMs - lastOutageEndMs(backlog) > CATCH_UP_MS + Timeouts.ALERT_DEADLINE_MS;
  }

  private long lastOutageEndMs(Backlog backlog) {
    return Math.max(backlog.backMs, shards.sitesChangedMs());
  }
}
