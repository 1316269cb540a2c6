package dev.insitu.transport;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one connection's encoding and decoding, one message at a time and in order for each
 * direction. A large message is coded on another thread. It takes up to a tenth of a second, and a
 * few of those on the event loop would make a busy node's heartbeats look like a dead one's. Small
 * messages stay on the event loop, which is also the only thread that may call this class.
 *
 * <p>The other thread goes on with whatever is queued behind its message. On a busy machine a
 * change of threads takes longer than most messages do, and two for each would limit a link to a
 * few hundred messages a second.
 */
final class CodecQueue {
  /** After so many messages, a thread of the pool is left to other connections. */
  private static final int MOST_JOBS_ASIDE = 64;

  private record Job<T extends @Nullable Object>(
      BooleanSupplier isLarge, Supplier<T> work, Consumer<T> then) {
    boolean large() {
      return isLarge.getAsBoolean();
    }
  }

  private final Executor loop;
  private final Executor pool;
  private final Consumer<RuntimeException> onFailure;
  private final Queue<Job<?>> outgoing = new ArrayDeque<>();
  private final Queue<Job<?>> incoming = new ArrayDeque<>();
  private boolean busy;
  private boolean sentLast;
  private boolean incomingDropped;

  CodecQueue(Executor loop, Executor pool, Consumer<RuntimeException> onFailure) {
    this.loop = loop;
    this.pool = pool;
    this.onFailure = onFailure;
  }

  <T extends @Nullable Object> void encode(boolean large, Supplier<T> work, Consumer<T> then) {
    add(outgoing, new Job<>(() -> large, work, then));
  }

  <T> void decode(boolean large, Supplier<T> work, Consumer<T> then) {
    decode(() -> large, work, then);
  }

  /** For a message that may have come to count as large by its turn. Any thread may ask. */
  <T> void decode(BooleanSupplier large, Supplier<T> work, Consumer<T> then) {
    Consumer<T> unlessDropped =
        result -> {
          if (!incomingDropped) {
            then.accept(result);
          }
        };
    add(incoming, new Job<>(large, work, unlessDropped));
  }

  synchronized void dropIncoming() {
    incomingDropped = true;
    incoming.clear();
  }

  /** Runs a step once all that is queued for sending has been sent. */
  void afterSending(Runnable step) {
    encode(false, () -> step, Runnable::run);
  }

  private void add(Queue<Job<?>> jobs, Job<?> job) {
    synchronized (this) {
      jobs.add(job);
    }
    advance();
  }

  private void advance() {
    for (Job<?> job; !busy && (job = takeNext()) != null; ) {
      busy = true;
      if (job.large()) {
        runAside(job);
      } else {
        finish(run(job));
        busy = false;
      }
    }
  }

  /** Small messages go first, and the two directions take turns with their large ones. */
  private synchronized @Nullable Job<?> takeNext() {
    boolean sends =
        isSmall(outgoing)
            || !isSmall(incoming) && (incoming.isEmpty() || !outgoing.isEmpty() && !sentLast);
    Job<?> job = (sends ? outgoing : incoming).poll();
    sentLast = job != null && job.large() ? sends : sentLast;
    return job;
  }

  private static boolean isSmall(Queue<Job<?>> jobs) {
    return !jobs.isEmpty() && !jobs.element().large();
  }

  private void runAside(Job<?> first) {
    execute(
        pool,
        () -> {
          Job<?> job = first;
          for (int left = MOST_JOBS_ASIDE; job != null; job = --left > 0 ? takeNext() : null) {
            Runnable rest = run(job);
            execute(loop, () -> finish(rest));
          }
          execute(
              loop,
              () -> {
                busy = false;
                advance();
              });
        });
  }

  /** Does the work, and returns what is left to do on the event loop. */
  private <T> Runnable run(Job<T> job) {
    try {
      T result = job.work().get();
      return () -> job.then().accept(result);
    } catch (RuntimeException failure) {
      return () -> onFailure.accept(failure);
    }
  }

  private void finish(Runnable rest) {
    try {
      rest.run();
    } catch (RuntimeException failure) {
      onFailure.accept(failure);
    }
  }

  private static void execute(Executor executor, Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException closed) {
      // The node has stopped.
    }
  }
}
