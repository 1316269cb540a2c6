package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.protocol.catalog.LaneRule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one rule is owed in some shards.
 *
 * @param queuedKeys how many keys of its backlog or its preparation wait for their turn
 * @param queuedMs for how long the first of them has
 * @param lagMs for how long the oldest verdict of its backlog has been held up, by whatever cause
 * @param lateKeys about how many keys that may be hits are past the deadline of an alert, and not
 *     by their own cost or for an unheard site. Counting stops at {@link #SEVERAL_KEYS} in each
 *     index.
 * @param longest the longest wait of any verdict, other than for an unheard site
 */
public record OwedWork(long queuedKeys, long queuedMs, long lagMs, long lateKeys, Wait longest) {
  public static final OwedWork NONE = new OwedWork(0, 0, 0, 0, Wait.NONE);

  /** Fewer late keys than this are only listed as evaluating, and do not make their rule lag. */
  public static final int SEVERAL_KEYS = 8;

  /** By the name of the rule. */
  public static Map<String, OwedWork> ofAll(List<ShardStats> shards) {
    Map<String, OwedWork> byRule = new HashMap<>();
    for (ShardStats shard : shards) {
      shard.owedByRule().forEach((rule, own) -> byRule.merge(rule, own, OwedWork::plus));
    }
    return byRule;
  }

  /** Merges what a lane's rules are owed into the map. It takes the same time for any backlog. */
  static void collect(LaneState lane, long replaySinceMs, Map<String, OwedWork> byRule) {
    ParkedKeys parked = lane.parked();
    if (lane.open().size() == 0 && parked.isEmpty()) {
      return;
    }
    long nowMs = lane.context().nowMs();
    Obligations table = lane.open().table;
    Wait forRoom = new Wait(Wait.Cause.OVERDUE_KEYS, nowMs - parked.inProgressSinceMs());
    OwedWork ofAllRules = waits(table, Obligation.ALL_RULES, nowMs);
    if (table.waitingFor(Blocker.REPLAY, Obligation.ALL_RULES).size() > 0) {
      // Its keys have waited since before it named them.
      ofAllRules =
          ofAllRules.plus(
              new OwedWork(0, 0, 0, 0, new Wait(Wait.Cause.OVERDUE_KEYS, nowMs - replaySinceMs)));
    }
    for (LaneRule rule : lane.lane().members()) {

      long behindSinceMs = Math.min(table.behindSinceMs(rule), parked.behindSinceMs(rule));
      int parkedKeys =
          parked.awaitsLoad() ? parked.size() : parked.hasKeysOf(rule) ? parked.overdue() : 0;
      OwedWork own = NONE;
      for (SortedQueue<Obligation> queue : table.postponed(rule)) {
        own =
            own.plus(
                new OwedWork(queue.size(), Math.max(0, nowMs - queue.firstAt()), 0, 0, Wait.NONE));
      }
      if (!rule.isPreparing()) {
        long lagMs = Math.max(0, nowMs - behindSinceMs);
        own =
            own.plus(
                    new OwedWork(
                        0,
                        0,
                        lagMs,
                        forRoom.ms() > Timeouts.ALERT_DEADLINE_MS ? parkedKeys : 0,
                        forRoom))
                .plus(waits(table, rule.id(), nowMs))
                .plus(ofAllRules);
      }
      if (!own.equals(NONE)) {
        byRule.merge(rule.rule().name(), own, OwedWork::plus);
      }
    }
  }

  private static OwedWork waits(Obligations table, int rule, long nowMs) {
    Wait longest = Wait.NONE;
    long late = 0;
    for (Blocker blocker : Blocker.values()) {
      Wait.Cause cause = Wait.causeOf(blocker);
      SortedQueue<Obligation> waiting = table.waitingFor(blocker, rule);
      if (cause == null || waiting.size() == 0) {
        continue;
      }
      longest = longest.longer(new Wait(cause, nowMs - waiting.firstAt()));
      // A key that a replay has named is most likely decided, unless its weight says otherwise.
      if (rule == Obligation.ALL_RULES
          ? blocker == Blocker.LOOKUP
          : blocker != Blocker.COSTLY_KEY) {
        late += waiting.upTo(nowMs - Timeouts.ALERT_DEADLINE_MS).limit(SEVERAL_KEYS).count();
      }
    }
    return new OwedWork(0, 0, 0, late, longest);
  }

  private OwedWork plus(OwedWork other) {
    return new OwedWork(
        queuedKeys + other.queuedKeys,
        Math.max(queuedMs, other.queuedMs),
        Math.max(lagMs, other.lagMs),
        lateKeys + other.lateKeys,
        longest.longer(other.longest));
  }
}
