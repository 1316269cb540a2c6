package dev.insitu.node.replication;

import dev.insitu.node.replication.ReplicatedLog.Replica;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * Hands committed entries to the replica, in order and once each, on the replica's own executor. It
 * outlives a restart of Ratis, whose replay it skips as far as the replica has already come.
 *
 * <p>An empty entry is a barrier. The replica never sees it, and its answer is its index.
 */
public final class ReplicaFeed {
  public static final long NOT_LEADING = -1;

  private static final int MAX_QUEUED_ENTRIES = 64;
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  private final Replica replica;
  private final Executor executor;
  private final Consumer<Throwable> onReplicaFailure;
  private final Queue<CompletableFuture<ByteString>> queued = new ArrayDeque<>();
  private final NavigableMap<Long, CompletableFuture<Void>> waiters = new TreeMap<>();
  private long queuedBytes;
  private boolean started;
  private long handedTerm;
  private long handedIndex = -1;
  private long appliedIndex = -1;
  private volatile long leadingTerm = NOT_LEADING;
  private volatile boolean closed;

  /** The executor must run its tasks in order. Each entry is a task, so others get their turn. */
  ReplicaFeed(Replica replica, Executor executor, Consumer<Throwable> onReplicaFailure) {
    this.replica = replica;
    this.executor = executor;
    this.onReplicaFailure = onReplicaFailure;
  }

  /** Blocks while the replica is far behind, which is what bounds the queue. */
  public CompletableFuture<ByteString> apply(long term, long index, ByteString entry) {
    if (rewritesHistory(term, index)) {
      abandon(new IllegalStateException("every copy of entry " + index + " has been lost"));
    }
    CompletableFuture<ByteString> answer = new CompletableFuture<>();
    synchronized (this) {
      if (index <= handedIndex && !closed) {
        return CompletableFuture.completedFuture(ByteString.EMPTY);
      }
      if (!awaitRoom()) {
        return CompletableFuture.failedFuture(new IOException("the log is closed"));
      }
      handedTerm = term;
      handedIndex = index;
      queued.add(answer);
      queuedBytes += entry.size();
    }
    call(
        () -> {
          ByteString result =
              entry.isEmpty()
                  ? ByteString.copyFromUtf8(Long.toString(index))
                  : ByteString.copyFrom(replica.apply(index, entry.toByteArray()));
          applied(index, entry.size()).forEach(waiter -> waiter.complete(null));
          answer.complete(result);
        });
    return answer;
  }

  private synchronized boolean rewritesHistory(long term, long index) {
    return index <= handedIndex && term > handedTerm;
  }

  private boolean awaitRoom() {
    try {
      while (!closed && (queued.size() >= MAX_QUEUED_ENTRIES || queuedBytes >= MAX_QUEUED_BYTES)) {
        wait();
      }
      return !closed;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("an entry cannot be left out", e);
    }
  }

  private synchronized List<CompletableFuture<Void>> applied(long index, int bytes) {
    appliedIndex = index;
    queued.poll();
    queuedBytes -= bytes;
    notifyAll();
    var due = waiters.headMap(index, true).values();
    List<CompletableFuture<Void>> released = List.copyOf(due);
    due.clear();
    return released;
  }

  /** Completes once the barrier entry that gave this answer, on any member, is applied here. */
  synchronized CompletableFuture<Void> reach(ByteString barrierAnswer) {
    long index = Long.parseLong(barrierAnswer.toStringUtf8());
    if (closed) {
      return CompletableFuture.failedFuture(new IOException("the log is closed"));
    }
    if (index <= appliedIndex) {
      return CompletableFuture.completedFuture(null);
    }
    waiters.values().removeIf(CompletableFuture::isDone);
    return waiters.computeIfAbsent(index, key -> new CompletableFuture<>());
  }

  /** The last entry applied, if others are waiting for the replica. */
  public synchronized OptionalLong busyAfter() {
    return queued.isEmpty() ? OptionalLong.empty() : OptionalLong.of(appliedIndex);
  }

  /** The next entry will be the one after this marker. */
  public void resumeAfter(long markerIndex) {
    boolean missedEntries;
    synchronized (this) {
      missedEntries = started && markerIndex > handedIndex;
      started = true;
      handedIndex = Math.max(handedIndex, markerIndex);
    }
    if (missedEntries) {
      call(replica::reset);
    }
  }

  public void lead(long term) {
    call(
        () -> {
          if (term != leadingTerm) {
            leadingTerm = term;
            replica.onLeadership(term != NOT_LEADING);
          }
        });
  }

  /** The term in which the replica was last told that it leads, or {@link #NOT_LEADING}. */
  long leadingTerm() {
    return leadingTerm;
  }

  /** Needs nothing of the executor, so that the replica's own thread may close the log. */
  void close() {
    List<CompletableFuture<?>> abandoned = new ArrayList<>();
    synchronized (this) {
      closed = true;
      abandoned.addAll(queued);
      abandoned.addAll(waiters.values());
      notifyAll();
    }
    abandoned.forEach(future -> future.completeExceptionally(new IOException("the log is closed")));
  }

  private void call(Runnable task) {
    try {
      executor.execute(() -> runUnlessClosed(task));
    } catch (RejectedExecutionException e) {
      abandon(e);
    }
  }

  private void runUnlessClosed(Runnable task) {
    try {
      if (!closed) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      abandon(e);
    }
  }

  private void abandon(Throwable cause) {
    if (!closed) {
      onReplicaFailure.accept(cause);
      close();
    }
  }
}
