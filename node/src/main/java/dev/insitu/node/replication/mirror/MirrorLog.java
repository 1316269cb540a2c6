package dev.insitu.node.replication.mirror;

import dev.insitu.node.replication.RatisLog;
import dev.insitu.node.replication.ReplicatedLog;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Network;
import dev.insitu.protocol.Time;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The alert log as a coordinator without a vote sees it: a copy of what one voter has applied, fed
 * by that voter's {@link MirrorFeed}. It keeps nothing, and starts from the first entry each time.
 *
 * <p>The replica of that log answers nothing, so neither does an append.
 */
public final class MirrorLog implements ReplicatedLog, Mirroring {
  /** After so long without a word, the voter may have restarted, and calls to it are given up. */
  static final long SILENCE_MS = 4 * MirrorFeed.BEAT_MS;

  /** A mirror that has not been level with its voter for this long stops serving. */
  static final long STALE_MS = 3000;

  static final long CALL_PATIENCE_MS = 4000;
  private static final long ASK_EVERY_MS = 100;
  private static final int MAX_BYTES_IN_FLIGHT = 2 * RatisLog.MAX_ENTRY_BYTES;

  /** What a call counts for besides its entry, so that at most 1,024 are in flight. */
  private static final int CALL_BYTES = MAX_BYTES_IN_FLIGHT / 1024;

  private static final byte[] NOTHING = {};

  /** An append or a barrier. Once confirmed, it waits until so many entries are applied here. */
  private record Call(CompletableFuture<byte[]> outcome, long sentMs, long awaitedEntries) {}

  private final String voter;
  private final Network network;
  private final Replica replica;
  private final LongSupplier steadyMs;
  private final Map<Long, Call> calls = new ConcurrentHashMap<>();
  private final Semaphore room = new Semaphore(MAX_BYTES_IN_FLIGHT);

  /** Starts anywhere, so that an outcome meant for an earlier process matches no call. */
  private final AtomicLong lastId = new AtomicLong(new SecureRandom().nextLong());

  private long applied;
  private long askedMs = Time.DAWN;
  private volatile long heardMs = Time.DAWN;
  private volatile long levelMs = Time.DAWN;
  private volatile boolean closed;

  public MirrorLog(String voter, Network network, Replica replica, LongSupplier steadyMs) {
    this.voter = voter;
    this.network = network;
    this.replica = replica;
    this.steadyMs = steadyMs;
  }

  @Override
  public CompletableFuture<byte[]> append(byte[] entry) {
    return entry.length == 0 || entry.length > RatisLog.MAX_ENTRY_BYTES
        ? CompletableFuture.failedFuture(
            new IllegalArgumentException("an entry cannot have " + entry.length + " bytes"))
        : call(entry);
  }

  @Override
  public CompletableFuture<byte[]> appendAsLeader(byte[] entry) {
    return CompletableFuture.failedFuture(new IOException("a mirror never leads"));
  }

  @Override
  public CompletableFuture<Void> barrier() {
    return call(NOTHING).thenAccept(nothing -> {});
  }

  /** A call is sent only once, which is why no entry is appended twice. */
  private CompletableFuture<byte[]> call(byte[] entry) {
    if (closed || isSilent()) {
      return CompletableFuture.failedFuture(unanswered());
    }
    int bytes = CALL_BYTES + entry.length;
    if (!room.tryAcquire(bytes)) {
      return CompletableFuture.failedFuture(
          new RejectedExecutionException("too many entries are on their way to " + voter));
    }
    long id = lastId.incrementAndGet();
    Call call = new Call(new CompletableFuture<>(), steadyMs.getAsLong(), Long.MAX_VALUE);
    calls.put(id, call);
    network.send(voter, new Message.Append(id, ByteBuffer.wrap(entry)));
    return call.outcome()
        .whenComplete(
            (result, failure) -> {
              calls.remove(id);
              room.release(bytes);
            })
        .copy();
  }

  @Override
  public void receive(String from, Message.OfLog message) {
    if (closed || !from.equals(voter)) {
      return;
    }
    if (message instanceof Message.Entries stretch) {
      take(stretch);
    } else if (message instanceof Message.Outcome outcome) {
      take(outcome);
    }
    for (Call call : calls.values()) {
      if (call.awaitedEntries() <= applied) {
        call.outcome().complete(NOTHING);
      }
    }
  }

  private void take(Message.Entries stretch) {
    heardMs = steadyMs.getAsLong();
    long number = stretch.first();
    if (number > applied) {
      ask();
    }
    for (ByteBuffer entry : stretch.entries()) {
      if (number++ == applied) {
        replica.apply(applied++, entry.array());
      }
    }
    if (!stretch.caughtUp()) {
      levelMs = Time.DAWN;
    } else if (applied >= stretch.applied()) {
      levelMs = heardMs;
    }
  }

  private void take(Message.Outcome outcome) {
    Call call = calls.get(outcome.id());
    if (call != null && outcome.confirmed()) {
      calls.replace(outcome.id(), new Call(call.outcome(), call.sentMs(), outcome.applied()));
    } else if (call != null) {
      call.outcome().completeExceptionally(new IOException(voter + " could not reach a majority"));
    }
  }

  @Override
  public void poll() {
    boolean silent = isSilent();
    if (silent) {
      ask();
    }
    for (Call call : calls.values()) {
      if (silent || isPast(call.sentMs(), CALL_PATIENCE_MS)) {
        call.outcome().completeExceptionally(unanswered());
      }
    }
  }

  private void ask() {
    if (isPast(askedMs, ASK_EVERY_MS) && !network.isCongested(voter)) {
      askedMs = steadyMs.getAsLong();
      network.send(voter, new Message.Follow(applied));
    }
  }

  private boolean isSilent() {
    return isPast(heardMs, SILENCE_MS);
  }

  private boolean isPast(long sinceMs, long spanMs) {
    return steadyMs.getAsLong() >= sinceMs + spanMs;
  }

  private IOException unanswered() {
    return new IOException(closed ? "the log is closed" : voter + " does not answer");
  }

  @Override
  public boolean isCaughtUp() {
    return !closed && !isPast(levelMs, STALE_MS);
  }

  /** There is nothing to forget. */
  @Override
  public void trimBefore(long index) {}

  @Override
  public Optional<String> leader() {
    return Optional.empty();
  }

  @Override
  public long term() {
    return 0;
  }

  @Override
  public Optional<String> failure() {
    return isPast(heardMs, STALE_MS)
        ? Optional.of("this node gets the log from " + voter + ", which does not answer")
        : Optional.empty();
  }

  /** A mirror knows no leader. Its voter says whether the group has a majority. */
  @Override
  public Optional<String> unavailability() {
    return isCaughtUp()
        ? Optional.empty()
        : failure().or(() -> Optional.of("this node is catching up with " + voter));
  }

  @Override
  public void close() {
    closed = true;
    calls.values().forEach(call -> call.outcome().completeExceptionally(unanswered()));
  }
}
