package dev.insitu.coordinator.work;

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

  public OwedWork plus(OwedWork other) {
    return new OwedWork(
        queuedKeys + other.queuedKeys,
        Math.max(queuedMs, other.queuedMs),
        Math.max(lagMs, other.lagMs),
        lateKeys + other.lateKeys,
        longest.longer(other.longest));
  }
}
