package dev.insitu.replication;

import dev.insitu.replication.election.ElectionMonitor;
import dev.insitu.replication.election.ElectionMonitor.Role;
import dev.insitu.replication.jraft.RaftNode;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.peers.Peers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Brings entries to the leader. One that certainly is in no log waits out an election and is sent
 * on. One that may be in a log fails as soon as its leader is in doubt, and is never sent again.
 */
final class Appends {
  /** No append or barrier stays open for longer, whatever holds it up. */
  static final long TIMEOUT_MS = 10_000;

  private static final int MAX_IN_FLIGHT = 1024;

  /** The refusal that tells a forwarding member that its entry went nowhere. */
  private static final String NOT_LEADER = "this member does not lead";

  private record Append(byte[] entry, long sinceMs, CompletableFuture<byte[]> answer) {}

  private record Forwarded(String leader, CompletableFuture<byte[]> call) {}

  private final LogSettings settings;
  private final Supplier<Optional<RaftNode>> raft;
  private final Peers peers;
  private final ElectionMonitor monitor;
  private final Uptime clock = new Uptime();
  private final Set<CompletableFuture<byte[]>> inFlight = ConcurrentHashMap.newKeySet();
  private final Set<Forwarded> forwarded = ConcurrentHashMap.newKeySet();
  private final List<Append> waiting = new ArrayList<>();
  private final AtomicInteger uncommitted = new AtomicInteger();
  private long inFlightBytes;
  private boolean closed;

  Appends(
      LogSettings settings,
      Supplier<Optional<RaftNode>> raft,
      Peers peers,
      ElectionMonitor monitor) {
    this.settings = settings;
    this.raft = raft;
    this.peers = peers;
    this.monitor = monitor;
  }

  CompletableFuture<byte[]> append(byte[] entry) {
    CompletableFuture<byte[]> answer = admit(entry);
    if (!answer.isDone()) {
      route(new Append(entry, clock.nowMs(), answer));
    }
    return answer;
  }

  /** Fails if this member no longer leads in that term, even if it leads again in another. */
  CompletableFuture<byte[]> appendInTerm(byte[] entry, long term) {
    Optional<RaftNode> leader = asLeader();
    if (leader.isEmpty()) {
      return Peers.refuse(NOT_LEADER);
    }
    CompletableFuture<byte[]> answer = admit(entry);
    if (!answer.isDone()) {
      relay(propose(leader.get(), entry, term), answer);
    }
    return answer;
  }

  private Optional<RaftNode> asLeader() {
    return raft.get().filter(node -> node.role() == Role.LEADER);
  }

  /**
   * A follower learns of a commit only with the next entry or heartbeat. Where someone waits for
   * that, and no further entry is on its way, a notice carries the news.
   */
  private CompletableFuture<byte[]> propose(RaftNode leader, byte[] entry, long term) {
    boolean awaited = settings.profile().savesBytes || entry.length == 0;
    uncommitted.incrementAndGet();
    return leader
        .propose(entry, term)
        .whenComplete(
            (result, failure) -> {
              if (uncommitted.decrementAndGet() == 0 && awaited && failure == null) {
                leader.announceCommit();
              }
            });
  }

  private synchronized CompletableFuture<byte[]> admit(byte[] entry) {
    if (closed) {
      return Peers.refuse(settings.self() + " has stopped");
    }
    if (inFlight.size() >= MAX_IN_FLIGHT
        || inFlightBytes + entry.length > RaftLog.MAX_IN_FLIGHT_BYTES) {
      return CompletableFuture.failedFuture(
          new RejectedExecutionException("too many appends are in flight"));
    }
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    inFlight.add(answer);
    int bytes = entry.length;
    inFlightBytes += bytes;
    answer.whenComplete((result, failure) -> release(answer, bytes));
    return answer.orTimeout(TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }

  private synchronized void release(CompletableFuture<byte[]> answer, int bytes) {
    inFlight.remove(answer);
    inFlightBytes -= bytes;
  }

  /** Call often: it fails what a deposed leader was given, and sends on what waits for a leader. */
  void tick() {
    Optional<String> leader = monitor.leader();
    for (Forwarded sent : forwarded) {
      if (!leader.equals(Optional.of(sent.leader()))) {
        sent.call().completeExceptionally(new IOException(sent.leader() + " no longer leads"));
      }
    }
    takeWaiting().forEach(this::route);
  }

  synchronized boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  private void route(Append append) {
    Optional<String> leader = monitor.leader().filter(peers::isConnected);
    if (clock.nowMs() - append.sinceMs() > 2 * LogSettings.ELECTION_TIMEOUT_MS) {
      append.answer().completeExceptionally(new IOException("no leader can be reached"));
    } else {
      asLeader()
          .map(node -> propose(node, append.entry(), RaftNode.ANY_TERM))
          .or(() -> leader.map(name -> forward(append.entry(), name)))
          .ifPresentOrElse(attempt -> follow(attempt, append), () -> putOff(append));
    }
  }

  private CompletableFuture<byte[]> forward(byte[] entry, String leader) {
    Forwarded sent = new Forwarded(leader, peers.callBack(leader, Call.FORWARD, entry));
    forwarded.add(sent);
    sent.call().whenComplete((result, failure) -> forwarded.remove(sent));
    return sent.call();
  }

  private void follow(CompletableFuture<byte[]> attempt, Append append) {
    attempt.whenComplete(
        (result, failure) -> {
          // A barrier changes nothing, so it alone may be sent twice.
          if (failure != null
              && (append.entry().length == 0 || NOT_LEADER.equals(failure.getMessage()))) {
            putOff(append);
          } else {
            relay(attempt, append.answer());
          }
        });
  }

  private synchronized void putOff(Append append) {
    waiting.add(append);
  }

  private synchronized List<Append> takeWaiting() {
    List<Append> taken = List.copyOf(waiting);
    waiting.clear();
    return taken;
  }

  /** Gives one future the outcome of another. */
  static <T> void relay(CompletableFuture<T> from, CompletableFuture<T> to) {
    from.whenComplete(
        (result, failure) -> {
          if (failure == null) {
            to.complete(result);
          } else {
            to.completeExceptionally(failure);
          }
        });
  }

  void close() {
    synchronized (this) {
      closed = true;
    }
    inFlight.forEach(
        answer -> answer.completeExceptionally(new IOException(settings.self() + " has stopped")));
  }
}
