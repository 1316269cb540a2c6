package dev.insitu.coordinator.standby;

import dev.insitu.coordinator.liveness.Assignment;
import dev.insitu.coordinator.shard.Shard;
import dev.insitu.coordinator.shard.ShardOutput;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Message.Checkpoint;
import dev.insitu.protocol.Network;
import dev.insitu.protocol.ShardUpdate;
import dev.insitu.protocol.Shards;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** The owner's end. It has one round of checkpoints under way at a time. */
public final class CheckpointSender {
  /** A standby that has missed more than so many messages starts from nothing. */
  private static final int RETAINED = 64;

  /** Larger messages would hold up the heartbeats and reports that share their link. */
  private static final int BYTES_PER_MESSAGE = 32 << 10;

  /** The numbered checkpoints to one standby. */
  private static final class Series {
    final Shard.Standby standby;
    final ArrayDeque<Checkpoint> sent = new ArrayDeque<>();
    final ArrayDeque<Checkpoint> unsent = new ArrayDeque<>();
    final List<ShardUpdate> updates = new ArrayList<>();
    long nextNumber;
    long shards;

    Series(Shard.Standby standby) {
      this.standby = standby;
      this.nextNumber = standby.session();
    }
  }

  private final Network network;
  private final IntFunction<Shard> shards;
  private final Map<String, Series> series = new LinkedHashMap<>();

  private long lastSession;
  private int awaited;
  private Checkpoint header = new Checkpoint(0, false, Shards.NONE, 0, 0, List.of(), List.of());

  public CheckpointSender(Network network, IntFunction<Shard> shards) {
    this.network = network;
    this.shards = shards;
  }

  public boolean isIdle() {
    return awaited == 0;
  }

  /**
   * Begins a round. The shards must just have been given every statement that the beats cover. A
   * standby whose link has not yet taken the last round sits this one out.
   *
   * @param distant whether there is to be a standby in another location
   */
  public void begin(
      Assignment assignment,
      boolean distant,
      long nowBeat,
      long beat,
      List<Checkpoint.Laggard> laggards) {
    header = new Checkpoint(0, false, Shards.NONE, nowBeat, beat, laggards, List.of());
    series
        .keySet()
        .removeIf(
            node ->
                !assignment.nearStandbys().contains(node)
                    && !assignment.distantStandbys().contains(node));
    Shards.forEach(
        assignment.owned(),
        id -> {
          List<Shard.Standby> standbys = new ArrayList<>(2);
          List<Shard.Standby> ready = new ArrayList<>(2);
          for (String node :
              List.of(
                  assignment.nearStandbys().get(id),
                  distant ? assignment.distantStandbys().get(id) : "")) {
            if (!node.isEmpty()) {
              Series own =
                  series.computeIfAbsent(
                      node,
                      unused -> newSeries(node, assignment.members().contains(node), nowBeat));
              standbys.add(own.standby);
              if (own.unsent.isEmpty()) {
                ready.add(own.standby);
              }
            }
          }
          awaited += ready.size();
          shards.apply(id).checkpoint(standbys, ready);
        });
  }

  public void take(ShardOutput.Checkpointed part) {
    Series own = series.get(part.standby().node());
    if (own != null && own.standby.equals(part.standby())) {
      own.shards |= Shards.only(part.shard());
      if (part.update() != null) {
        own.updates.add(part.update());
      }
    }
    if (--awaited == 0) {
      series.values().stream().filter(one -> one.shards != Shards.NONE).forEach(this::finishRound);
    }
  }

  public void receive(String from, Message.CheckpointRequest request) {
    Series own = series.get(from);
    if (own == null) {
      return;
    }
    if (own.sent.isEmpty() || request.number() < own.sent.element().number()) {
      series.remove(from);
    }
    while (!own.sent.isEmpty() && own.sent.getLast().number() >= request.number()) {
      own.unsent.addFirst(own.sent.removeLast());
    }
  }

  /** Sends as much as the links take. */
  public void poll() {
    for (Series own : series.values()) {
      while (!own.unsent.isEmpty() && !network.isCongested(own.standby.node())) {
        own.sent.add(own.unsent.remove());
        network.send(own.standby.node(), own.sent.getLast());
        if (own.sent.size() > RETAINED) {
          own.sent.remove();
        }
      }
    }
  }

  /**
   * Numbers follow the clock, so that no series continues one from an earlier life of this process.
   */
  private Series newSeries(String node, boolean near, long nowBeat) {
    lastSession = Math.max(lastSession + (1L << 20), Math.abs(nowBeat) << 24);
    return new Series(new Shard.Standby(node, near, lastSession + 1));
  }

  /**
   * Only the last message of a round names the shards, as only then does its beat hold for them.
   */
  private void finishRound(Series own) {
    List<ShardUpdate> message = new ArrayList<>();
    int bytes = 0;
    for (ShardUpdate update : own.updates) {
      for (ShardUpdate piece : update.split(BYTES_PER_MESSAGE)) {
        if (bytes >= BYTES_PER_MESSAGE) {
          enqueue(own, Shards.NONE, message);
          message = new ArrayList<>();
          bytes = 0;
        }
        message.add(piece);
        bytes += piece.guessBytes();
      }
    }
    enqueue(own, own.shards, message);
    own.updates.clear();
    own.shards = Shards.NONE;
  }

  private void enqueue(Series own, long covered, List<ShardUpdate> updates) {
    boolean first = own.nextNumber == own.standby.session();
    own.unsent.add(
        new Checkpoint(
            own.nextNumber++,
            first,
            covered,
            header.sentBeat(),
            header.beat(),
            covered == Shards.NONE ? List.of() : header.laggards(),
            updates));
  }
}
