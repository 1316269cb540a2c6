package dev.insitu.connectors;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Notes in the coordinators' log how far a topic of alerts has got. It may trail the position that
 * Kafka keeps, and stands in when that is lost. It goes back in time with the log, so all of the
 * present log's records before it have been copied.
 */
final class CopyCheckpoint {
  private static final long EVERY_MS = 1_000;

  private final Webhook.Progress progress;
  private CompletableFuture<?> outcome = CompletableFuture.completedFuture(true);
  private long notedOffset;
  private long dueMs = Long.MIN_VALUE;

  CopyCheckpoint(Webhook.Progress progress) {
    this.progress = progress;
  }

  /** It is 0 if there is no note. */
  long read() throws ExecutionException, InterruptedException {
    return progress.posted().get();
  }

  /** Does not wait, so that no alert does. A note that failed is made again at a later call. */
  void note(long offset, long monotonicMs) {
    if (monotonicMs < dueMs || (offset == notedOffset && !outcome.isCompletedExceptionally())) {
      return;
    }
    dueMs = monotonicMs + EVERY_MS;
    notedOffset = offset;
    outcome = CompletableFuture.completedFuture(offset).thenCompose(progress::notePosted);
  }

  /** For the end of a turn, after which Kafka may be out of reach for long. */
  void noteAtOnce(long offset, long monotonicMs) {
    dueMs = monotonicMs;
    note(offset, monotonicMs);
  }
}
