package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.coordinator.state.SiteIds;
import java.util.function.Consumer;

/** What all shards of a coordinator share. Every part of it is safe for concurrent use. */
public record ShardEnvironment(
    SiteIds sites,
    AlertLogStateMachine alertLog,
    AlertProposer proposer,
    Workers workers,
    MemoryBudget memory,
    PieceLimits limits,
    Consumer<ShardOutput> output) {
  public ShardEnvironment(
      SiteIds sites,
      AlertLogStateMachine alertLog,
      AlertProposer proposer,
      Workers workers,
      MemoryBudget memory,
      Consumer<ShardOutput> output) {
    this(sites, alertLog, proposer, workers, memory, PieceLimits.USUAL, output);
  }
}
