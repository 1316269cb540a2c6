package dev.insitu.coordinator.shard;

import dev.insitu.protocol.catalog.LaneRule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The work that a rule which lags or is preparing has waiting in some shards.
 *
 * @param queuedKeys how many keys wait for an idle worker
 * @param queuedMs for how long the first of them has
 * @param lagMs for how long the oldest verdict of the backlog has been held up, by whatever cause
 */
public record PostponedWork(long queuedKeys, long queuedMs, long lagMs) {
  public static final PostponedWork NONE = new PostponedWork(0, 0, 0);

  /** By the name of the rule. */
  public static Map<String, PostponedWork> ofAll(List<ShardStats> shards) {
    Map<String, PostponedWork> byRule = new HashMap<>();
    for (ShardStats shard : shards) {
      shard.postponedByRule().forEach((rule, own) -> byRule.merge(rule, own, PostponedWork::plus));
    }
    return byRule;
  }

  /** Merges the backlogs of a lane's rules into the map. */
  static void collect(LaneState lane, Map<String, PostponedWork> byRule) {
    long nowMs = lane.context().nowMs();
    Map<Integer, Long> lagMs = new HashMap<>();
    for (OpenKey key : lane.open().all()) {
      key.rules
          .ids()
          .forEach(id -> lagMs.merge(id, nowMs - key.rules.behindSinceMs(id), Math::max));
    }
    for (LaneRule rule : lane.lane().members()) {
      lagMs.merge(rule.id(), nowMs - lane.parked().behindSinceMs(rule), Math::max);
      PostponedWork own =
          new PostponedWork(
              lane.open().due().postponedKeys(rule.id()),
              lane.open().due().postponedForMs(rule.id(), nowMs),
              Math.max(0, lagMs.getOrDefault(rule.id(), 0L)));
      if (!own.equals(NONE)) {
        byRule.merge(rule.rule().name(), own, PostponedWork::plus);
      }
    }
  }

  private PostponedWork plus(PostponedWork other) {
    return new PostponedWork(
        queuedKeys + other.queuedKeys,
        Math.max(queuedMs, other.queuedMs),
        Math.max(lagMs, other.lagMs));
  }
}
