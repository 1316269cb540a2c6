package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.state.SiteId;
import dev.insitu.rules.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * One shard's sizes and delays, for monitoring and backpressure.
 *
 * @param parkedKeys those of the open keys that are put away for want of heap
 * @param heldBytes about how much heap each site's statements take, indexed by seat
 * @param pulls by lane and rule, how many pulls were made since the shard was taken over
 * @param workByRule the units of a {@link WorkBudget} that each rule has spent since then
 * @param delayMs how long the key that has waited longest for its turn has waited
 * @param postponedByRule the work of the rules that lag or are preparing
 * @param waitByRule the longest that a verdict of each rule has waited in the shard
 */
public record ShardStats(
    long keys,
    long openKeys,
    long parkedKeys,
    long[] heldBytes,
    Map<Integer, Map<Integer, Long>> pulls,
    Map<String, Long> workByRule,
    List<CostlyKey> costlyKeys,
    long delayMs,
    Map<String, PostponedWork> postponedByRule,
    Map<String, Wait> waitByRule) {
  public static final ShardStats NONE =
      new ShardStats(0, 0, 0, new long[0], Map.of(), Map.of(), List.of(), 0, Map.of(), Map.of());

  public long totalHeldBytes() {
    return Arrays.stream(heldBytes).sum();
  }

  public long heldBytesOf(SiteId site) {
    return site.seat() < heldBytes.length ? heldBytes[site.seat()] : 0;
  }

  /** A key that is being evaluated in the background, or waits for a flood of events. */
  public record CostlyKey(String rule, String key, int events, long sinceMs) {}
}
