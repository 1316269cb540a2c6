package dev.insitu.coordinator.standby;

import dev.insitu.coordinator.shard.Shard;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Message.Checkpoint;
import dev.insitu.protocol.Network;
import dev.insitu.protocol.ShardUpdate;
import dev.insitu.protocol.Shards;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The standby's end. It knows for which shards this coordinator is warm, and from which beat. */
public final class CheckpointReceiver {
  /** A shard is warm while its last checkpoint is at most so many beats old. */
  private static final int WARM_BEATS = 10;

  /** An older one is still better than nothing, until it is this old and its memory is freed. */
  private static final int KEPT_BEATS = 240;

  /** Where a takeover of one shard starts. */
  public record Start(Checkpoint checkpoint, boolean onlyDirectory) {
    /** The site's reports that closed this beat or a later one may not be decided. */
    public long beatOf(SiteId site) {
      return checkpoint.laggards().stream()
          .filter(laggard -> laggard.site().equals(site.name()))
          .mapToLong(Checkpoint.Laggard::beat)
          .findAny()
          .orElse(checkpoint.beat());
    }
  }

  private static final class Replica {
    final String owner;
    final boolean near;
    boolean complete;
    long sentBeat;
    @Nullable Checkpoint last;

    Replica(String owner, boolean near) {
      this.near = near;
      this.owner = owner;
    }
  }

  private final Predicate<String> isNeighbour;
  private final Network network;
  private final IntFunction<Shard> shards;
  private final Map<String, Long> nextNumbers = new HashMap<>();
  private final Map<Integer, Replica> replicas = new HashMap<>();

  private long warm;
  private long requestedBeat;

  public CheckpointReceiver(
      Predicate<String> isNeighbour, Network network, IntFunction<Shard> shards) {
    this.isNeighbour = isNeighbour;
    this.network = network;
    this.shards = shards;
  }

  public long warm() {
    return warm;
  }

  public void receive(String from, Checkpoint checkpoint, long owned, long nowBeat) {
    long next = nextNumbers.getOrDefault(from, 0L);
    if (checkpoint.number() != next && !checkpoint.first()) {
      request(from, checkpoint.number() > next ? next : -1, nowBeat);
      return;
    }
    nextNumbers.put(from, checkpoint.number() + 1);
    for (ShardUpdate update : checkpoint.updates()) {
      if (update.kind() == ShardUpdate.Kind.RESET && !Shards.contains(owned, update.shard())) {
        replicas.put(update.shard(), new Replica(from, isNeighbour.test(from)));
      }
      Replica replica = replicas.get(update.shard());
      if (replica != null && replica.owner.equals(from)) {
        shards.apply(update.shard()).replicate(update);
        replica.complete |= update.complete();
        replica.sentBeat = checkpoint.sentBeat();
      }
    }
    Shards.forEach(
        checkpoint.shards() & ~owned,
        id -> {
          Replica replica = replicas.get(id);
          if (replica == null || !replica.owner.equals(from)) {
            request(from, 0, nowBeat);
          } else {
            replica.sentBeat = checkpoint.sentBeat();
            replica.last = replica.complete ? checkpoint.withoutUpdates() : null;
          }
        });
    poll(nowBeat);
  }

  /** Call it about once a second. */
  public void poll(long nowBeat) {
    warm = Shards.NONE;
    replicas
        .entrySet()
        .removeIf(
            entry -> {
              long age = nowBeat - entry.getValue().sentBeat;
              warm |=
                  entry.getValue().last != null && age <= WARM_BEATS
                      ? Shards.only(entry.getKey())
                      : Shards.NONE;
              if (age > KEPT_BEATS) {
                shards.apply(entry.getKey()).discardReplica();
              }
              return age > KEPT_BEATS;
            });
  }

  /** Gives up the replica of a shard that this coordinator is taking. Null means a cold start. */
  public @Nullable Start takeStart(int shard) {
    Replica replica = replicas.remove(shard);
    warm &= ~Shards.only(shard);
    if (replica == null || replica.last == null) {
      shards.apply(shard).discardReplica();
      return null;
    }
    return new Start(replica.last, !replica.near);
  }

  /** Asks at most once in a beat, since the messages behind a lost one would each ask again. */
  private void request(String owner, long number, long nowBeat) {
    if (number >= 0 && nowBeat != requestedBeat) {
      requestedBeat = nowBeat;
      network.send(owner, new Message.CheckpointRequest(number));
    }
  }
}
