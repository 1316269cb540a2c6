package dev.insitu.replication.mirror;

import dev.insitu.protocol.message.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * The appends and barriers that a mirror has passed to its voter. Safe for concurrent use.
 *
 * <p>A call is sent only once, which is why no entry is appended twice. It needs no timeout: ids
 * rise, and the voter keeps saying up to which id it has no call left to answer.
 */
final class MirrorCalls {
  private static final int MOST_BYTES = 8 << 20;

  /** What a call counts for besides its entry, so that at most 1,024 are in flight. */
  private static final int CALL_BYTES = MOST_BYTES / 1024;

  private static final long UNCONFIRMED = Long.MAX_VALUE;

  /** Once confirmed, a call waits until the mirror has applied as far as the voter had. */
  private record Call(CompletableFuture<byte[]> outcome, long awaitedIndex) {}

  private final Consumer<Message> toVoter;
  private final ConcurrentSkipListMap<Long, Call> calls = new ConcurrentSkipListMap<>();
  private final Semaphore room = new Semaphore(MOST_BYTES);

  /** Starts anywhere, so that an outcome meant for an earlier process matches no call. */
  private long lastId = new SecureRandom().nextLong(Long.MAX_VALUE / 2);

  MirrorCalls(Consumer<Message> toVoter) {
    this.toVoter = toVoter;
  }

  /** An empty entry is a barrier. */
  synchronized CompletableFuture<byte[]> start(byte[] entry) {
    int bytes = CALL_BYTES + entry.length;
    if (!room.tryAcquire(bytes)) {
      return CompletableFuture.failedFuture(
          new RejectedExecutionException("too many entries are on their way to the voter"));
    }
    long id = ++lastId;
    Call call = new Call(new CompletableFuture<>(), UNCONFIRMED);
    calls.put(id, call);
    toVoter.accept(new Message.Append(id, ByteBuffer.wrap(entry)));
    return call.outcome
        .whenComplete(
            (result, failure) -> {
              calls.remove(id);
              room.release(bytes);
            })
        .copy();
  }

  /** Every call up to this one has been handed to the network. */
  synchronized long lastId() {
    return lastId;
  }

  void take(Message.Outcome outcome) {
    Call call = calls.get(outcome.id());
    if (call != null && outcome.confirmed()) {
      calls.replace(outcome.id(), new Call(call.outcome, outcome.applied()));
    } else if (call != null) {
      fail(call, "the voter could not reach a majority");
    }
  }

  void onApplied(long index) {
    for (Call call : calls.values()) {
      if (call.awaitedIndex <= index) {
        call.outcome.complete(new byte[0]);
      }
    }
  }

  /** Fails the calls up to this id that have no outcome, since they or their outcomes were lost. */
  void failUpTo(long id) {
    for (Call call : calls.headMap(id, true).values()) {
      if (call.awaitedIndex == UNCONFIRMED) {
        fail(call, "a message to or from the voter was lost");
      }
    }
  }

  void failAll() {
    calls.values().forEach(call -> fail(call, "the voter is silent, or no longer followed"));
  }

  private static void fail(Call call, String reason) {
    call.outcome.completeExceptionally(new IOException(reason));
  }
}
