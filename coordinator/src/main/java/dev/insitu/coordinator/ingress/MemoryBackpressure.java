package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.shard.ShardStats;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.Message;
import java.util.List;

/**
 * Keeps a coordinator within its memory. Over the budget, the sites that hold more than an equal
 * share of it are told to save no more. The others may still fill their shares: together they stay
 * under twice the budget, but for what was saved and not yet heard of.
 */
public final class MemoryBackpressure {
  private final long budgetBytes;
  private final SiteIds sites;

  public MemoryBackpressure(long budgetBytes, SiteIds sites) {
    this.budgetBytes = budgetBytes;
    this.sites = sites;
  }

  /** Call it several times within a throttle's lease. */
  public void poll(List<ShardStats> shards, SiteRouter router) {
    if (shards.stream().mapToLong(ShardStats::totalHeldBytes).sum() > budgetBytes) {
      for (SiteId site : sites.all()) {
        if (shards.stream().mapToLong(shard -> shard.heldBytesOf(site)).sum()
            > budgetBytes / sites.all().size()) {
          router.send(site, new Message.Throttle());
        }
      }
    }
  }
}
