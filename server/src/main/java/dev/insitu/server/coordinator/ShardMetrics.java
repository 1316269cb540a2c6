package dev.insitu.server.coordinator;

import dev.insitu.coordinator.Coordinator;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.server.runtime.NodeMetrics;
import java.util.function.ToLongFunction;

/** The metrics of the shards that a coordinator owns. */
final class ShardMetrics {
  private ShardMetrics() {}

  static void describe(NodeMetrics metrics, Coordinator coordinator) {
    metrics.coreGauge(
        "insitu_coordinator_shards",
        "Shards that it owns, of " + Shards.COUNT,
        () -> Long.bitCount(coordinator.ownedShards()));
    metrics.coreGauge(
        "insitu_coordinator_loading_shards",
        "Those for which some site has yet to restate all its keys",
        () -> Long.bitCount(coordinator.loadingShards()));
    metrics.coreGauge(
        "insitu_coordinator_drained",
        "1 once it can be removed at no cost",
        () -> coordinator.liveness().isDrained() ? 1 : 0);
    metrics.coreGauge(
        "insitu_coordinator_keys", "Keys known", () -> total(coordinator, ShardStats::keys));
    metrics.coreGauge(
        "insitu_coordinator_held_bytes",
        "Their estimated memory, with their undecided windows",
        coordinator::heldBytes);
    metrics.coreGauge(
        "insitu_coordinator_spilled_bytes",
        "What the keys that it has moved to its disk would add to that",
        coordinator::spilledBytes);
    metrics.coreGauge(
        "insitu_coordinator_budget_bytes",
        "Above this, sites are throttled",
        coordinator.memory()::bytes);
    metrics.coreGauge(
        "insitu_coordinator_open_keys",
        "Keys being evaluated",
        () -> total(coordinator, ShardStats::openKeys));
  }

  private static long total(Coordinator coordinator, ToLongFunction<ShardStats> figure) {
    return coordinator.stats().stream().mapToLong(figure).sum();
  }
}
