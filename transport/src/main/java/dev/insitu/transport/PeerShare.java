package dev.insitu.transport;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What one distant peer may take of the threads that all links share, however many connections it
 * makes: a fifth of the event loop's time, and one thread of the pool. A peer that sends more than
 * that can decode delays only itself.
 */
final class PeerShare {
  /** Each nanosecond on the event loop is paid for with so many. */
  private static final int PRICE = 5;

  /** A peer may be this far behind with paying. */
  private static final long CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Handing a message on, which is not timed. It allows 10,000 a second. */
  private static final long MESSAGE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  private static final long MESSAGES_CREDIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final AtomicInteger waitingTasks = new AtomicInteger();
  private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);
  private volatile long timePaidAtNanos = System.nanoTime();
  private long messagesPaidAtNanos = timePaidAtNanos;

  /** Whether a small message may be decoded on the event loop. */
  boolean hasTimeOnLoop(long nowNanos) {
    return timePaidAtNanos - nowNanos < CREDIT_NANOS;
  }

  void chargeLoop(long startNanos, long endNanos) {
    long owedNanos = Math.max(0, timePaidAtNanos - startNanos) + PRICE * (endNanos - startNanos);
    timePaidAtNanos = startNanos + owedNanos;
  }

  /** Counts a message, and returns for how many nanoseconds the peer should not be read. */
  long chargeMessage(long nowNanos) {
    long owedNanos = Math.max(0, messagesPaidAtNanos - nowNanos) + MESSAGE_NANOS;
    messagesPaidAtNanos = nowNanos + owedNanos;
    return Math.max(0, owedNanos - MESSAGES_CREDIT_NANOS);
  }

  /** Runs the peer's tasks on the pool one after another. Only the event loop may give it any. */
  Executor oneThreadOf(Executor pool) {
    return task -> {
      waitingTasks.incrementAndGet();
      lastTask =
          lastTask.handleAsync(
              (done, failure) -> {
                waitingTasks.decrementAndGet();
                task.run();
                return null;
              },
              pool);
    };
  }

  /** Each connection has at most one, which may outlast it. */
  int waitingTasks() {
    return waitingTasks.get();
  }
}
