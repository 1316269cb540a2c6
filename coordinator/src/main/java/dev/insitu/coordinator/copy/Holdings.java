package dev.insitu.coordinator.copy;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.coordinator.dispatch.SiteStreams;
import dev.insitu.coordinator.recovery.RecoveryScheduler;
import dev.insitu.coordinator.supervisor.GapTracker;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;

/** What one coordinator knows of its shards and of the sites' reports. */
public record Holdings(
    Topology topology,
    AlertLogStateMachine alertLog,
    SiteStreams streams,
    ShardDispatcher dispatcher,
    RecoveryScheduler recovery,
    GapTracker gaps) {
  int seats() {
    return topology.roster().seats().size();
  }

  /** Drops the state of these shards. */
  public void drop(long shards, long nowMs) {
    if ((dispatcher.owned() & shards) != Shards.NONE) {
      dispatcher.retain(dispatcher.owned() & ~shards, true);
      recovery.assign(dispatcher.owned(), nowMs);
    }
  }
}
