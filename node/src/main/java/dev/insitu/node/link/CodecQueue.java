package dev.insitu.node.link;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one connection's encoding and decoding, one message at a time and in order for each
 * direction. A large message is coded on another thread. It takes up to a tenth of a second, and a
 * few of those on the event loop would make a busy node's heartbeats look like a dead one's. Small
 * messages stay on the event loop, which is also the only thread that may call this class.
 */
final class CodecQueue {
  private record Job<T extends @Nullable Object>(
      boolean large, Supplier<T> work, Consumer<T> then) {}

  private final Executor loop;
  private final Executor pool;
  private final Consumer<RuntimeException> onFailure;
  private final Queue<Job<?>> outgoing = new ArrayDeque<>();
  private final Queue<Job<?>> incoming = new ArrayDeque<>();
  private boolean busy;
  private boolean sentLast;

  CodecQueue(Executor loop, Executor pool, Consumer<RuntimeException> onFailure) {
    this.loop = loop;
    this.pool = pool;
    this.onFailure = onFailure;
  }

  <T extends @Nullable Object> void encode(boolean large, Supplier<T> work, Consumer<T> then) {
    outgoing.add(new Job<>(large, work, then));
    advance();
  }

  <T> void decode(boolean large, Supplier<T> work, Consumer<T> then) {
    incoming.add(new Job<>(large, work, then));
    advance();
  }

  void dropIncoming() {
    incoming.clear();
  }

  /** Runs a step once all that is queued for sending has been sent. */
  void afterSending(Runnable step) {
    encode(false, () -> step, Runnable::run);
  }

  /** Small messages go first, and the two directions take turns with their large ones. */
  private void advance() {
    while (!busy && !(outgoing.isEmpty() && incoming.isEmpty())) {
      busy = true;
      boolean sends =
          isSmall(outgoing)
              || !isSmall(incoming) && (incoming.isEmpty() || !outgoing.isEmpty() && !sentLast);
      Job<?> job = (sends ? outgoing : incoming).remove();
      if (job.large()) {
        sentLast = sends;
        runAside(job);
      } else {
        finish(run(job));
      }
    }
  }

  private static boolean isSmall(Queue<Job<?>> jobs) {
    return !jobs.isEmpty() && !jobs.element().large();
  }

  private void runAside(Job<?> job) {
    execute(
        pool,
        () -> {
          Runnable rest = run(job);
          execute(
              loop,
              () -> {
                finish(rest);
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
    busy = false;
  }

  private static void execute(Executor executor, Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException closed) {
      // The node has stopped.
    }
  }
}
