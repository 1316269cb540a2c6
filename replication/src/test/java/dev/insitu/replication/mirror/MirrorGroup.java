package dev.insitu.replication.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.replication.ReplicatedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Two voters whose log is a list, and a mirror, on a simulated clock and a lossy link. */
final class MirrorGroup {
  private static final String MIRROR = "mirror";
  private static final int TICK_MS = 10;
  private static final int REPLAYED_PER_TICK = 5;

  private record Flight(long dueMs, long order, String from, String to, Message.OfLog message) {}

  final List<String> committed = new ArrayList<>();
  double lossShare;
  int jitterMs;
  boolean hasMajority = true;

  /** A congested link carries one batch of entries for each heartbeat. Short messages overtake. */
  boolean congested;

  long entriesSentToMirror;
  String followed = "a";
  ListReplica mirrored = new ListReplica();
  MirrorLog mirror;

  private final Random random;
  private final Path folder;
  private final Map<String, Voter> voters = new TreeMap<>();
  private final Queue<Flight> flights =
      new PriorityQueue<>(Comparator.comparingLong(Flight::dueMs).thenComparingLong(Flight::order));
  private final Queue<Flight> batches = new ArrayDeque<>();
  private long nowMs;
  private long sent;

  MirrorGroup(long seed, Path folder) {
    this.random = new Random(seed);
    this.folder = folder;
    mirror = newMirror();
    restartVoter("a");
    restartVoter("b");
  }

  void restartMirror(boolean keepsDisk) {
    mirror.close();
    mirrored = keepsDisk ? mirrored : new ListReplica();
    mirror = newMirror();
  }

  void restartVoter(String name) {
    voters.put(name, new Voter(name));
  }

  MirrorFeed feedOf(String voter) {
    return voters.get(voter).feed;
  }

  ListReplica replicaOf(String voter) {
    return voters.get(voter).replica;
  }

  private MirrorLog newMirror() {
    MirrorLog log = new MirrorLog(() -> followed, context(MIRROR, mirrored), Optional.empty());
    mirrored.afterApply = log::onApplied;
    return log;
  }

  private MirrorContext context(String node, ListReplica replica) {
    Network network =
        new Network() {
          @Override
          public void send(String to, Message message) {
            entriesSentToMirror += message instanceof Message.Entries ? 1 : 0;
            if (random.nextDouble() >= lossShare) {
              long dueMs = nowMs + 1 + random.nextInt(jitterMs + 1);
              flights.add(new Flight(dueMs, sent++, node, to, (Message.OfLog) message));
            }
          }

          @Override
          public boolean isCongested(String to) {
            return congested && to.equals(MIRROR);
          }
        };
    return new MirrorContext(replica, replica.tail, folder.resolve(node), network, () -> nowMs);
  }

  void pass(long spanMs) {
    for (long untilMs = nowMs + spanMs; nowMs < untilMs; nowMs += TICK_MS) {
      while (!flights.isEmpty() && flights.element().dueMs() <= nowMs) {
        Flight flight = flights.remove();
        if (flight.message() instanceof Message.Entries && (congested || !batches.isEmpty())) {
          batches.add(flight);
        } else {
          deliver(flight);
        }
      }
      if (congested && !batches.isEmpty() && nowMs % MirrorLog.HEARTBEAT_MS == 0) {
        deliver(batches.remove());
      }
      while (!congested && !batches.isEmpty()) {
        deliver(batches.remove());
      }
      for (Voter voter : voters.values()) {
        voter.applyNext(REPLAYED_PER_TICK);
        voter.feed.poll();
      }
      mirror.poll();
    }
  }

  private void deliver(Flight flight) {
    Mirroring end = flight.to().equals(MIRROR) ? mirror : feedOf(flight.to());
    end.receive(flight.from(), flight.message());
  }

  private final class Voter implements ReplicatedLog {
    final ListReplica replica = new ListReplica();
    final MirrorFeed feed;
    private boolean replayed;

    Voter(String name) {
      feed = new MirrorFeed(context(name, replica), this, Runnable::run, MIRROR::equals);
      replica.afterApply = feed::onApplied;
    }

    void applyNext(int count) {
      for (; count > 0 && replica.entries.size() < committed.size(); count--) {
        replica.add(committed.get(replica.entries.size()));
      }
      replayed |= replica.entries.size() == committed.size();
    }

    @Override
    public CompletableFuture<byte[]> append(byte[] entry) {
      return whileInService()
          .thenApply(
              served -> {
                committed.add(new String(entry, UTF_8));
                return new byte[0];
              });
    }

    @Override
    public CompletableFuture<byte[]> appendAsLeader(byte[] entry) {
      return append(entry);
    }

    @Override
    public CompletableFuture<Void> barrier() {
      return whileInService().thenRun(() -> applyNext(Integer.MAX_VALUE));
    }

    private CompletableFuture<Void> whileInService() {
      return isCaughtUp()
          ? CompletableFuture.completedFuture(null)
          : CompletableFuture.failedFuture(new IOException("no leader"));
    }

    @Override
    public boolean isCaughtUp() {
      return hasMajority && replayed;
    }

    @Override
    public void trimBefore(long index) {}

    @Override
    public Optional<String> leader() {
      return Optional.of("a");
    }

    @Override
    public long term() {
      return 1;
    }

    @Override
    public Optional<String> failure() {
      return Optional.empty();
    }

    @Override
    public void close() {}
  }
}
