package dev.insitu.server.site;

import dev.insitu.api.http.Problem;
import dev.insitu.ingest.BadBatch;
import dev.insitu.replication.RaftLog;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.EncodedEvents;
import dev.insitu.site.log.Receipt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;

/**
 * Encodes batches on their senders' threads, and bounds what they hold while they wait for the
 * core. The budget for bodies does not: a kilobyte can stand for two million missing values.
 */
final class BatchHandover {
  /** Leaves room for the rest of a log entry. */
  private static final int MAX_BATCH_BYTES = RaftLog.MAX_ENTRY_BYTES - 1024;

  static final int MAX_HELD_BYTES = SaveQueue.MAX_HELD_BYTES + MAX_BATCH_BYTES;

  private final Semaphore room = new Semaphore(MAX_HELD_BYTES);

  /** {@code save} gets the batch's encoding, and an equal batch that holds nothing but that. */
  CompletableFuture<Receipt> pass(
      String site, Batch batch, BiFunction<Batch, byte[], CompletableFuture<Receipt>> save) {
    byte[] encoded = BatchCodec.encode(batch);
    int bytes = encoded.length;
    if (bytes > MAX_BATCH_BYTES) {
      throw Problem.tooLarge(BadBatch.TOO_LARGE_TO_SAVE)
          .with("max_events", batch.events().size() / 2);
    }
    Batch compact = batch.withEvents(new EncodedEvents(site, encoded));
    if (!room.tryAcquire(bytes)) {
      return CompletableFuture.failedFuture(Problem.overloaded(SaveQueue.TOO_FAST));
    }
    return CompletableFuture.completedFuture(compact)
        .thenCompose(it -> save.apply(it, encoded))
        .whenComplete((receipt, failure) -> room.release(bytes));
  }
}
