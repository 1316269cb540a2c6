package dev.insitu.coordinator.shard;

import dev.insitu.protocol.catalog.LaneRule;
import java.util.Map;

/** For how long a verdict has been waiting, and for what. Only monitoring reads it. */
public record Wait(Cause cause, long ms) {
  public static final Wait NONE = new Wait(Cause.WATERMARK, 0);

  /** What a verdict can wait for. */
  public enum Cause {
    /** Some heard site has yet to close a beat. */
    WATERMARK,
    /** Some heard site has yet to open the rule, or to restate the reports that were missed. */
    NO_WATERMARK,
    /** Some heard site has a backlog for the rule. */
    BACKLOG,
    /** A shard or a key has yet to get its turn on a worker. */
    TURN,
    /** A key is evaluated in the background, or has more events than can be sent at once. */
    COSTLY_KEY,
    /** A pull, a fetch or a lookup is unanswered. */
    ANSWERS,
    /** The sites have caught up, but many keys have yet to be worked off. */
    OVERDUE_KEYS,
    /** An alert is proposed, and not yet in the log. */
    ALERT_LOG
  }

  public Wait longer(Wait other) {
    return other.ms > ms ? other : this;
  }

  /** Merges the longest wait of each of a lane's rules into the map. */
  static void collect(LaneState lane, Map<String, Wait> byRule) {
    long nowMs = lane.context().nowMs();
    Wait ofAllRules = new Wait(Cause.TURN, lane.open().due().delayMs(lane.context().nowMs()));
    for (OpenKey key : lane.open().all()) {
      for (OpenKey.Background costly : key.background.values()) {
        if (!costly.member.isPreparing()) {
          Wait wait = new Wait(Cause.COSTLY_KEY, nowMs - costly.sinceMs);
          byRule.merge(costly.ruleName(), wait, Wait::longer);
        }
      }
      if (key.waiting == null || !key.urgent) {
        continue;
      }
      // A hot key always waits for something, but it keeps up if its first open end moves on.
      Wait answers =
          new Wait(Cause.ANSWERS, nowMs - Math.max(key.unblockedMs, key.waiting.firstMs()));
      if (key.fetch != null && !key.backlog.fetchesInBulk() || key.awaitsLookup) {
        ofAllRules = ofAllRules.longer(answers);
      }
      key.pulls.forEach(
          (id, pull) -> {
            LaneRule rule = lane.lane().member(id);
            if (rule != null
                && !rule.isPreparing()
                && pull.plan.urgent()
                && !key.background.containsKey(id)) {
              Wait wait =
                  key.backlog.delayOf(id) == null
                      ? answers
                      : new Wait(Cause.COSTLY_KEY, answers.ms);
              byRule.merge(rule.rule().name(), wait, Wait::longer);
            }
          });
    }
    for (LaneRule rule : lane.lane().members()) {
      byRule.merge(rule.rule().name(), ofAllRules, Wait::longer);
    }
  }
}
