package dev.insitu.node.replication.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.node.replication.ReplicatedLog;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Network;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** A voter whose log is a list, and its mirror, on a simulated clock and a lossy link. */
final class MirrorPair implements Network {
  private static final String VOTER = "voter";
  private static final String MIRROR = "mirror";
  private static final int TICK_MS = 10;
  private static final int REPLAYED_PER_TICK = 5;

  private record Flight(long dueMs, long order, String to, Message.OfLog message) {}

  final List<String> committed = new ArrayList<>();
  final List<String> mirrored = new ArrayList<>();
  double lossShare;
  int jitterMs;
  boolean congested;
  boolean hasMajority = true;
  MirrorLog mirror;
  MirrorFeed feed;

  private final Random random;
  private final Queue<Flight> flights =
      new PriorityQueue<>(Comparator.comparingLong(Flight::dueMs).thenComparingLong(Flight::order));
  private long nowMs;
  private long sent;
  private int fed;
  private boolean replayed;

  MirrorPair(long seed) {
    random = new Random(seed);
    mirror = newMirror();
    feed = newFeed();
  }

  void restartMirror() {
    mirror.close();
    mirrored.clear();
    mirror = newMirror();
  }

  void restartVoter() {
    fed = 0;
    replayed = false;
    feed = newFeed();
  }

  private MirrorLog newMirror() {
    return new MirrorLog(VOTER, this, new Notes(mirrored), () -> nowMs);
  }

  private MirrorFeed newFeed() {
    return new MirrorFeed(
        List.of(MIRROR),
        this,
        new Notes(new ArrayList<>()),
        ListLog::new,
        Runnable::run,
        () -> nowMs);
  }

  void pass(long spanMs) {
    for (long untilMs = nowMs + spanMs; nowMs < untilMs; nowMs += TICK_MS) {
      while (!flights.isEmpty() && flights.element().dueMs() <= nowMs) {
        Flight flight = flights.remove();
        if (flight.to().equals(VOTER)) {
          feed.receive(MIRROR, flight.message());
        } else {
          mirror.receive(VOTER, flight.message());
        }
      }
      feedUpTo(Math.min(committed.size(), fed + REPLAYED_PER_TICK));
      feed.poll();
      mirror.poll();
    }
  }

  private void feedUpTo(int count) {
    for (; fed < count; fed++) {
      feed.apply(fed, committed.get(fed).getBytes(UTF_8));
    }
    replayed |= fed == committed.size();
  }

  @Override
  public void send(String node, Message message) {
    if (random.nextDouble() >= lossShare) {
      long dueMs = nowMs + 1 + random.nextInt(jitterMs + 1);
      flights.add(new Flight(dueMs, sent++, node, (Message.OfLog) message));
    }
  }

  @Override
  public boolean isCongested(String node) {
    return congested && node.equals(MIRROR);
  }

  private record Notes(List<String> entries) implements ReplicatedLog.Replica {
    @Override
    public byte[] apply(long index, byte[] entry) {
      entries.add(new String(entry, UTF_8));
      return new byte[0];
    }

    @Override
    public void reset() {
      entries.clear();
    }

    @Override
    public void onLeadership(boolean leading) {}
  }

  private final class ListLog implements ReplicatedLog {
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
      return whileInService().thenRun(() -> feedUpTo(committed.size()));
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
      return Optional.of(VOTER);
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
