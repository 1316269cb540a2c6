package dev.insitu.replication;

import dev.insitu.protocol.message.Message;
import dev.insitu.replication.ReplicatedLog.Replica;
import dev.insitu.replication.disk.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;

/**
 * Hands committed entries to the replica, in order and once each, on the replica's own executor. It
 * outlives a restart of the Raft node, whose replay it skips as far as the replica has come.
 *
 * <p>An empty entry is a barrier. The replica never sees it, and its answer is its index.
 */
public final class ApplyQueue {
  public static final long NOT_LEADING = -1;

  private static final int MAX_QUEUED_ENTRIES = 64;
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  private final Replica replica;
  private final Executor executor;
  private final Consumer<Throwable> onReplicaFailure;
  private final Set<CompletableFuture<?>> unanswered = new HashSet<>();
  private final NavigableMap<Long, CompletableFuture<Void>> waiters = new TreeMap<>();
  private int queuedEntries;
  private long queuedBytes;
  private long handedTerm;
  private long handedIndex;
  private long appliedIndex;
  private long generation;
  private volatile long leadingTerm = NOT_LEADING;
  private volatile boolean closed;

  /** The executor must run its tasks in order. Each entry is a task, so others get their turn. */
  ApplyQueue(Replica replica, Executor executor, Consumer<Throwable> onReplicaFailure) {
    this.replica = replica;
    this.executor = executor;
    this.onReplicaFailure = onReplicaFailure;
  }

  /**
   * Blocks while the replica is far behind, which is what bounds the queue. Returns false once the
   * queue is closed.
   */
  public boolean apply(LogPosition position, byte[] entry, CompletableFuture<byte[]> answer) {
    long index = position.index();
    if (rewritesHistory(position)) {
      abandon(new IllegalStateException("every copy of entry " + index + " has been lost"));
    }
    synchronized (this) {
      if (!awaitRoom()) {
        return false;
      } else if (index <= handedIndex) {
        return true;
      }
      handedTerm = position.term();
      handedIndex = index;
      unanswered.add(answer);
      queuedEntries++;
      queuedBytes += entry.length;
    }
    call(
        () -> {
          enterTerm(position.term());
          byte[] result =
              entry.length == 0
                  ? ByteBuffer.allocate(Long.BYTES).putLong(index).array()
                  : replica.apply(index, entry);
          dequeue(entry.length);
          finish(index, answer, result);
        });
    return true;
  }

  private void enterTerm(long term) {
    if (LogPosition.generation(term) > generation) {
      generation = LogPosition.generation(term);
      replica.onGeneration(generation);
    }
  }

  private synchronized boolean rewritesHistory(LogPosition position) {
    return position.index() <= handedIndex && position.term() > handedTerm;
  }

  private boolean awaitRoom() {
    try {
      while (!closed && (queuedEntries >= MAX_QUEUED_ENTRIES || queuedBytes >= MAX_QUEUED_BYTES)) {
        wait();
      }
      return !closed;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("an entry cannot be left out", e);
    }
  }

  private synchronized void dequeue(int bytes) {
    queuedEntries--;
    queuedBytes -= bytes;
    notifyAll();
  }

  private <T> void finish(long index, CompletableFuture<T> answer, T result) {
    List<CompletableFuture<Void>> released;
    synchronized (this) {
      appliedIndex = index;
      unanswered.remove(answer);
      var due = waiters.headMap(index, true).values();
      released = List.copyOf(due);
      due.clear();
    }
    released.forEach(waiter -> waiter.complete(null));
    answer.complete(result);
  }

  /** Completes once the barrier entry that gave this answer, on any member, is applied here. */
  synchronized CompletableFuture<Void> reach(byte[] barrierAnswer) {
    long index = ByteBuffer.wrap(barrierAnswer).getLong();
    if (closed) {
      return CompletableFuture.failedFuture(new IOException("the log is closed"));
    } else if (index <= appliedIndex) {
      return CompletableFuture.completedFuture(null);
    }
    waiters.values().removeIf(CompletableFuture::isDone);
    return waiters.computeIfAbsent(index, key -> new CompletableFuture<>());
  }

  Optional<byte[]> restoreEntry(long lastIndex, long term, boolean looksLikeReboot) {
    long generation = LogPosition.generation(term);
    return looksLikeReboot
        ? replica.rebootEntry(lastIndex, generation)
        : replica.restoreEntry(lastIndex, generation);
  }

  public void checkSnapshotFile(Path file) throws IOException {
    replica.checkSnapshotFile(file);
  }

  /** A replica that has no state yet shares nothing with the snapshot, and is not told. */
  void onSnapshotDamaged(IOException damage) {
    synchronized (this) {
      if (handedIndex == 0) {
        return;
      }
    }
    replica.onSnapshotDamaged(damage);
  }

  Optional<Message.Incarnation> incarnation() {
    return replica.incarnation();
  }

  /** Has the replica forget what it was given, since another log follows. Waits until it has. */
  void forget() {
    failWaiters();
    CompletableFuture<Boolean> forgotten = new CompletableFuture<>();
    synchronized (this) {
      if (closed || handedIndex == 0) {
        return;
      }
      handedTerm = 0;
      handedIndex = 0;
      unanswered.add(forgotten);
    }
    call(
        () -> {
          generation = 0;
          replica.reset();
          finish(0, forgotten, true);
        });
    forgotten.join();
  }

  /** Their indexes mean nothing in another log, which would pass them in the middle of a replay. */
  private void failWaiters() {
    List<CompletableFuture<Void>> stale;
    synchronized (this) {
      stale = List.copyOf(waiters.values());
      waiters.clear();
    }
    stale.forEach(waiter -> waiter.completeExceptionally(new IOException("the log was replaced")));
  }

  /** How far the replica has got, if entries are waiting for it. */
  synchronized OptionalLong progress() {
    return queuedEntries == 0
        ? OptionalLong.empty()
        : OptionalLong.of(appliedIndex + replica.steps());
  }

  /** The next entry will be the one after this marker. */
  public void resumeAfter(long markerIndex) {
    boolean missedEntries;
    synchronized (this) {
      missedEntries = handedIndex > 0 && markerIndex > handedIndex;
      handedIndex = Math.max(handedIndex, markerIndex);
    }
    if (missedEntries) {
      call(replica::reset);
    }
  }

  /** The same for a marker with files. The replica takes those, unless it is already that far. */
  public CompletableFuture<Boolean> resumeAfter(long markerIndex, Path carried) {
    CompletableFuture<Boolean> loaded = new CompletableFuture<>();
    synchronized (this) {
      if (closed || markerIndex <= handedIndex) {
        return CompletableFuture.completedFuture(false);
      }
      unanswered.add(loaded);
    }
    resumeAfter(markerIndex);
    call(
        () -> {
          replica.loadCarried(carried);
          loaded.complete(true);
        });
    return loaded;
  }

  public void saveCarried(Path folder) throws IOException {
    replica.saveCarried(folder);
  }

  /** Has the replica save its state as of this entry, unless it is already further on. */
  public CompletableFuture<Long> saveSnapshot(long index, Path folder) {
    CompletableFuture<Long> saved = new CompletableFuture<>();
    synchronized (this) {
      if (closed || index != handedIndex) {
        return CompletableFuture.failedFuture(new IOException("the log is closed or replaying"));
      }
      unanswered.removeIf(CompletableFuture::isDone);
      unanswered.add(saved);
    }
    call(() -> Appends.relay(replica.saveSnapshot(folder), saved));
    return saved;
  }

  /** Has the replica take this state, unless it is already that far. */
  public CompletableFuture<Boolean> loadSnapshot(long index, Path folder) {
    CompletableFuture<Boolean> loaded = new CompletableFuture<>();
    synchronized (this) {
      if (closed || index <= handedIndex) {
        return CompletableFuture.completedFuture(false);
      }
      handedIndex = index;
      unanswered.add(loaded);
    }
    call(
        () -> {
          replica.loadSnapshot(index, folder);
          finish(index, loaded, true);
        });
    return loaded;
  }

  public void lead(long term) {
    call(
        () -> {
          if (term != leadingTerm) {
            enterTerm(term);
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
      abandoned.addAll(unanswered);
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
