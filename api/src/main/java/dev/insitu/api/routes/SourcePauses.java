package dev.insitu.api.routes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.insitu.api.http.Problem;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The sources that have just been refused for their rate. A refusal also stands for the source's
 * next batches, which get it unread when the pause ends. So senders that retry at once can't take
 * the processor time that would end the overload. Safe for concurrent use.
 */
final class SourcePauses {
  /** An answer is due in 250 ms, and a refused source has more than this waiting to be done. */
  private static final long PAUSE_MS = 200;

  private final Map<String, CompletableFuture<Problem>> pauses = new ConcurrentHashMap<>();

  /** If the source has a pause, this gives its refusal when that ends. */
  Optional<CompletableFuture<Problem>> of(String source) {
    return Optional.ofNullable(pauses.get(source));
  }

  void onRefusal(String source, Problem problem) {
    boolean isForRate = problem.status() == 429 && problem.member("max_events").isEmpty();
    CompletableFuture<Problem> pause = new CompletableFuture<>();
    if (isForRate && pauses.putIfAbsent(source, pause) == null) {
      CompletableFuture.delayedExecutor(PAUSE_MS, MILLISECONDS, Runnable::run)
          .execute(
              () -> {
                pauses.remove(source);
                pause.complete(problem);
              });
    }
  }
}
