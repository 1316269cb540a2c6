package dev.insitu.coordinator.work;

import dev.insitu.coordinator.state.SiteId;
import dev.insitu.rules.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * One shard's sizes and delays, for monitoring and backpressure.
 *
 * @param parkedKeys those of the open keys that are put away for want of heap, or of a lookup
 * @param heldBytes about how much heap each site's statements and waiting windows take, indexed by
 *     seat
 * @param pulls by lane and rule, how many pulls were made since the shard was taken over
 * @param workByRule the units of a {@link WorkBudget} that each rule has spent since then
 * @param delayMs for how long the oldest batch or live key has been waiting for its turn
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
    Map<String, OwedWork> owedByRule) {
  public static final ShardStats NONE =
      new ShardStats(0, 0, 0, new long[0], Map.of(), Map.of(), List.of(), 0, Map.of());

  /** The same with a longer delay. A shard that gets no turn can't tell of that itself. */
  public ShardStats delayedBy(long waitMs) {
    return waitMs <= delayMs
        ? this
        : new ShardStats(
            keys,
            openKeys,
            parkedKeys,
            heldBytes,
            pulls,
            workByRule,
            costlyKeys,
            waitMs,
            owedByRule);
  }

  /** The longest that a verdict of the rule has waited in the shard. */
  public Wait waitOf(String rule) {
    return owedByRule
        .getOrDefault(rule, OwedWork.NONE)
        .longest()
        .longer(new Wait(Wait.Cause.TURN, delayMs));
  }

  public long totalHeldBytes() {
    return Arrays.stream(heldBytes).sum();
  }

  public long heldBytesOf(SiteId site) {
    return site.seat() < heldBytes.length ? heldBytes[site.seat()] : 0;
  }

  /** A key that is being evaluated in the background, or waits for a flood of events. */
  public record CostlyKey(String rule, String key, int events, long sinceMs) {}
}
