package dev.insitu.node.replication.mirror;

import dev.insitu.node.replication.ReplicatedLog;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Network;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Stands between a voter's log and its replica, and pushes each entry on to the {@link MirrorLog}s
 * of its team. Entries are numbered by counting them from the first. The log is never trimmed, so
 * every replay gives the same numbers.
 *
 * <p>Nothing is acknowledged. Each message says where it starts, and a mirror that sees a gap, or
 * hears nothing, asks to go back.
 */
public final class MirrorFeed implements ReplicatedLog.Replica, Mirroring {
  /** The longest that a mirror is left without a message, and so unaware of a lost one. */
  static final long BEAT_MS = 200;

  /** A message takes no further entry once it has reached this size. */
  private static final int BATCH_BYTES = 64 << 10;

  private static final class Follower {
    int next;
    long dueMs;
  }

  private final List<String> mirrors;
  private final Network network;
  private final ReplicatedLog.Replica replica;
  private final Supplier<ReplicatedLog> log;
  private final Executor executor;
  private final LongSupplier steadyMs;
  private final List<ByteBuffer> entries = new ArrayList<>();
  private final Map<String, Follower> followers = new HashMap<>();

  /** The executor is the replica's. The log is first asked for when a mirror calls. */
  public MirrorFeed(
      List<String> mirrors,
      Network network,
      ReplicatedLog.Replica replica,
      Supplier<ReplicatedLog> log,
      Executor executor,
      LongSupplier steadyMs) {
    this.mirrors = mirrors;
    this.network = network;
    this.replica = replica;
    this.log = log;
    this.executor = executor;
    this.steadyMs = steadyMs;
  }

  @Override
  public byte[] apply(long index, byte[] entry) {
    entries.add(ByteBuffer.wrap(entry));
    followers.forEach(this::feed);
    return replica.apply(index, entry);
  }

  @Override
  public void reset() {
    throw new IllegalStateException("a log that has mirrors was trimmed");
  }

  @Override
  public void onLeadership(boolean leading) {
    replica.onLeadership(leading);
  }

  @Override
  public void receive(String from, Message.OfLog message) {
    if (!mirrors.contains(from)) {
      return;
    }
    if (message instanceof Message.Follow follow) {
      Follower follower = new Follower();
      // While this voter replays, a mirror may be ahead of it, and skips what it has.
      follower.next = (int) Math.max(0, Math.min(follow.next(), entries.size()));
      follower.dueMs = steadyMs.getAsLong();
      followers.put(from, follower);
    } else if (message instanceof Message.Append append) {
      byte[] entry = append.entry().array();
      CompletableFuture<?> call = entry.length == 0 ? log.get().barrier() : log.get().append(entry);
      call.whenCompleteAsync(
          (result, failure) ->
              network.send(from, new Message.Outcome(append.id(), failure == null, entries.size())),
          executor);
    }
  }

  @Override
  public void poll() {
    followers.forEach(this::feed);
  }

  /** A beat goes out even on a congested link, so that other traffic can't starve the log. */
  private void feed(String mirror, Follower follower) {
    long nowMs = steadyMs.getAsLong();
    while (nowMs >= follower.dueMs
        || (follower.next < entries.size() && !network.isCongested(mirror))) {
      int first = follower.next;
      for (int bytes = 0; bytes < BATCH_BYTES && follower.next < entries.size(); ) {
        bytes += entries.get(follower.next++).limit();
      }
      follower.dueMs = nowMs + BEAT_MS;
      List<ByteBuffer> batch = List.copyOf(entries.subList(first, follower.next));
      network.send(
          mirror, new Message.Entries(first, batch, entries.size(), log.get().isCaughtUp()));
    }
  }
}
