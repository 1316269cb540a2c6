package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.Request;
import dev.insitu.protocol.ShardUpdate;
import org.jspecify.annotations.Nullable;

/** What a shard has for the thread that talks to other nodes. */
public sealed interface ShardOutput {
  record ToSite(SiteId site, Request request, boolean urgent) implements ShardOutput {}

  /** Windows from this instant on wait for a site, and are owed a gap record if they expire. */
  record Owed(SiteId site, long fromMs) implements ShardOutput {}

  /** The shard must look at every key again, and knows some of them only from the directory. */
  record NeedsAllKeys(int shard, long fromMs) implements ShardOutput {}

  /** The shard's part of a checkpoint to one standby, or null if nothing has changed. */
  record Checkpointed(int shard, Shard.Standby standby, @Nullable ShardUpdate update)
      implements ShardOutput {}
}
