package dev.insitu.alertlog.handlers;

import dev.insitu.alertlog.sites.SiteTable;
import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.alertlog.store.StateMap;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The last checkpoint of each shard. */
public final class CheckpointHandler implements StateHandler {
  private final SiteTable sites;
  private final StateMap<Command.Checkpoint> checkpoints;

  public CheckpointHandler(StateMaps maps, SiteTable sites) {
    this.sites = sites;
    checkpoints = maps.ofCommands("checkpoints", Command.Checkpoint.class);
  }

  @Override
  public void register(CommandRouter router) {
    router.on(Command.Checkpoint.class, this::noteCheckpoint);
  }

  /** Where the next owner of a shard starts. */
  public Command.Checkpoint checkpointOf(int shard) {
    return Objects.requireNonNullElseGet(
        checkpoints.get(Integer.toString(shard)),
        () ->
            new Command.Checkpoint(
                Shards.only(shard), Message.Scan.EVERYTHING, Map.of(), List.of()));
  }

  private void noteCheckpoint(Batch batch, Command.Checkpoint checkpoint) {
    if (sites.knowsAllSites(checkpoint.seats())) {
      Shards.forEach(
          checkpoint.shards(),
          shard -> checkpoints.put(batch, Integer.toString(shard), checkpoint.forShard(shard)));
    }
  }
}
