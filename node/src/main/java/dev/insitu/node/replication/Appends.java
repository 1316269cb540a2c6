package dev.insitu.node.replication;

import dev.insitu.node.replication.peers.Peers;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.ThreadFactoryBuilder;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Brings entries to the leader. One that certainly is in no log waits out an election and is sent
 * on. One that may be in a log fails as soon as its leader is in doubt, and is never sent again.
 */
final class Appends {
  private static final int MAX_IN_FLIGHT = 1024;
  private static final long MAX_IN_FLIGHT_BYTES = 32 << 20;
  private static final long LEADER_PATIENCE_MS = 3000;
  private static final long RECHECK_EVERY_MS = 20;

  /** The answer that tells a forwarding member that its entry went nowhere. */
  private static final Status NOT_LEADER = Status.FAILED_PRECONDITION;

  private record Append(
      ByteString entry,
      boolean mayForward,
      long deadlineMs,
      CompletableFuture<ByteString> answer) {}

  private record Forwarded(String leader, long term, CompletableFuture<ByteString> call) {}

  private final String self;
  private final LocalServer server;
  private final Peers peers;
  private final Uptime clock = new Uptime();
  private final ScheduledExecutorService thread;
  private final Set<CompletableFuture<ByteString>> inFlight = ConcurrentHashMap.newKeySet();
  private final Set<Forwarded> forwarded = ConcurrentHashMap.newKeySet();
  private final Queue<Append> waiting = new ArrayDeque<>();
  private final AtomicBoolean nudged = new AtomicBoolean();
  private long inFlightBytes;
  private boolean closed;

  Appends(String self, LocalServer server, Peers peers) {
    this.self = self;
    this.server = server;
    this.peers = peers;
    this.thread =
        Executors.newSingleThreadScheduledExecutor(
            new ThreadFactoryBuilder().setNameFormat(self + "-appends").setDaemon(true).build());
    thread.scheduleWithFixedDelay(this::recheck, 0, RECHECK_EVERY_MS, TimeUnit.MILLISECONDS);
  }

  CompletableFuture<ByteString> append(ByteString entry) {
    return enqueue(entry, true);
  }

  CompletableFuture<ByteString> appendForwarded(ByteString entry) {
    return enqueue(entry, false);
  }

  /** Fails if this member no longer leads in that term, even if it leads again in another. */
  CompletableFuture<ByteString> appendInTerm(ByteString entry, long term) {
    if (!leadsIn(term)) {
      return CompletableFuture.failedFuture(new IOException(self + " does not lead"));
    }
    CompletableFuture<ByteString> answer = admit(entry);
    if (!answer.isDone()) {
      onThread(
          () -> {
            if (leadsIn(term)) {
              write(entry, answer);
            } else {
              answer.completeExceptionally(new IOException(self + " does not lead"));
            }
          });
    }
    return answer;
  }

  private boolean leadsIn(long term) {
    return server.isLeaderReady() && server.term() == term;
  }

  /** Who leads may have changed. Cheap enough to call for every message from a leader. */
  void nudge() {
    if (!inFlight.isEmpty() && nudged.compareAndSet(false, true)) {
      onThread(this::recheck);
    }
  }

  private CompletableFuture<ByteString> enqueue(ByteString entry, boolean mayForward) {
    CompletableFuture<ByteString> answer = admit(entry);
    if (!answer.isDone()) {
      Append append = new Append(entry, mayForward, clock.nowMs() + LEADER_PATIENCE_MS, answer);
      onThread(
          () -> {
            waiting.add(append);
            recheck();
          });
    }
    return answer;
  }

  private synchronized CompletableFuture<ByteString> admit(ByteString entry) {
    if (closed) {
      return CompletableFuture.failedFuture(new IOException(self + " has stopped"));
    }
    if (inFlight.size() >= MAX_IN_FLIGHT || inFlightBytes + entry.size() > MAX_IN_FLIGHT_BYTES) {
      return CompletableFuture.failedFuture(
          new RejectedExecutionException("too many appends are in flight"));
    }
    CompletableFuture<ByteString> answer = new CompletableFuture<>();
    inFlight.add(answer);
    inFlightBytes += entry.size();
    answer.whenComplete((result, failure) -> release(answer, entry.size()));
    return answer;
  }

  private synchronized void release(CompletableFuture<ByteString> answer, int bytes) {
    inFlight.remove(answer);
    inFlightBytes -= bytes;
  }

  private void recheck() {
    nudged.set(false);
    long term = server.term();
    Optional<String> leader = server.leader();
    for (Forwarded sent : forwarded) {
      if (sent.term() != term || !leader.equals(Optional.of(sent.leader()))) {
        sent.call().completeExceptionally(new IOException(sent.leader() + " no longer leads"));
      }
    }
    for (int left = waiting.size(); left > 0; left--) {
      route(waiting.remove(), leader, term);
    }
  }

  private void route(Append append, Optional<String> leader, long term) {
    if (clock.nowMs() > append.deadlineMs()) {
      append.answer().completeExceptionally(new IOException("no leader can be reached"));
    } else if (server.isLeaderReady()) {
      write(append.entry(), append.answer());
    } else if (!append.mayForward() && !server.isLeader()) {
      append.answer().completeExceptionally(NOT_LEADER.asException());
    } else if (append.mayForward()
        && leader.filter(name -> !name.equals(self) && peers.isConnected(name)).isPresent()) {
      forward(append, leader.get(), term);
    } else {
      waiting.add(append);
    }
  }

  private void write(ByteString entry, CompletableFuture<ByteString> answer) {
    server
        .write(entry)
        .whenComplete(
            (result, failure) -> {
              if (failure == null) {
                answer.complete(result);
              } else {
                answer.completeExceptionally(failure);
              }
            });
  }

  private void forward(Append append, String leader, long term) {
    Forwarded sent = new Forwarded(leader, term, peers.forward(leader, append.entry()));
    forwarded.add(sent);
    sent.call()
        .whenComplete(
            (result, failure) -> {
              forwarded.remove(sent);
              if (failure == null) {
                append.answer().complete(result);
              } else if (append.entry().isEmpty()
                  || Status.fromThrowable(failure).getCode() == NOT_LEADER.getCode()) {
                // A barrier changes nothing, so it alone may be sent twice.
                onThread(() -> waiting.add(append));
              } else {
                append
                    .answer()
                    .completeExceptionally(
                        new IOException(
                            leader + " gave no answer: " + failure.getMessage(), failure));
              }
            });
  }

  private synchronized void onThread(Runnable task) {
    if (!closed) {
      thread.execute(task);
    }
  }

  void close() {
    synchronized (this) {
      closed = true;
      thread.shutdown();
    }
    inFlight.forEach(
        answer -> answer.completeExceptionally(new IOException(self + " has stopped")));
  }
}
