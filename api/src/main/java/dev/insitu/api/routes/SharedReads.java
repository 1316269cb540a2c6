package dev.insitu.api.routes;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Lets clients who ask for the same thing at about the same time share one answer. Thousands of
 * event streams that follow the log then cost one read and one rendering. Safe for concurrent use.
 */
final class SharedReads<K, V> {
  private static final int MOST_ENTRIES = 64;

  /** A finished answer is given out for so long. */
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Map<K, CompletableFuture<Answer<V>>> reads = new LinkedHashMap<>();
  private final Predicate<V> isLasting;

  private record Answer<V>(V value, long atNanos) {}

  /** An answer that is not lasting goes only to those who were already waiting for it. */
  SharedReads(Predicate<V> isLasting) {
    this.isLasting = isLasting;
  }

  synchronized CompletableFuture<V> get(K question, Supplier<CompletableFuture<V>> read) {
    CompletableFuture<Answer<V>> shared = reads.remove(question);
    if (shared == null || shared.isDone() && !isFresh(shared)) {
      shared = read.get().thenApply(value -> new Answer<>(value, System.nanoTime()));
    }
    reads.put(question, shared);
    if (reads.size() > MOST_ENTRIES) {
      reads.remove(reads.keySet().iterator().next());
    }
    return shared.thenApply(Answer::value);
  }

  private boolean isFresh(CompletableFuture<Answer<V>> done) {
    return !done.isCompletedExceptionally()
        && isLasting.test(done.join().value())
        && System.nanoTime() - done.join().atNanos() < FRESH_NANOS;
  }
}
