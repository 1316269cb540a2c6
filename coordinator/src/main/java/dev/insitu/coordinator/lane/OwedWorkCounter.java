package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.work.Blocker;
import dev.insitu.coordinator.work.OwedWork;
import dev.insitu.coordinator.work.SortedQueue;
import dev.insitu.coordinator.work.Wait;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.cluster.Timeouts;
import java.util.Map;

/** Reads a lane's {@link OwedWork} from the heads of its queues. */
public final class OwedWorkCounter {
  private OwedWorkCounter() {}

  /** Merges what a lane's rules are owed into the map. It takes the same time for any backlog. */
  public static void collect(LaneState lane, long replaySinceMs, Map<String, OwedWork> byRule) {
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
      OwedWork own = OwedWork.NONE;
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
      if (!own.equals(OwedWork.NONE)) {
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
        late +=
            waiting.upTo(nowMs - Timeouts.ALERT_DEADLINE_MS).limit(OwedWork.SEVERAL_KEYS).count();
      }
    }
    return new OwedWork(0, 0, 0, late, longest);
  }
}
