package dev.insitu.server.site;

import dev.insitu.api.http.Problem;
import dev.insitu.site.log.Receipt;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Merges clients' batches into log entries. A batch goes at once if no entry is on its way, and
 * otherwise with those that gather until the next poll. Its calls, and the completions of its
 * appends, must all come on one thread.
 */
final class SaveQueue {
  static final int MAX_HELD_BYTES = 16 << 20;
  static final int MAX_ENTRIES_IN_FLIGHT = 4;

  /**
   * After this much since the last poll, batches wait for the next. An entry costs each member
   * about as much processor time as indexing a thousand events, so a busy site should write few.
   */
  static final int BUSY_BYTES = 24 << 10;

  /** Batches are merged up to this size. A larger one is an entry by itself. */
  static final int ENTRY_BYTES = 512 << 10;

  /** Long enough for an election. After that, the client does better to try another member. */
  static final long TIMEOUT_MS = 1500;

  static final String TOO_FAST = "batches arrive faster than this site can save them";

  static final String UNCONFIRMED =
      "two members of this site did not confirm the batch in time, so it may or may not be saved;"
          + " with an Idempotency-Key it is safe to send again";

  /** A repeatable batch has an identity, so that the site would recognize a second copy. */
  private record Waiting(
      byte[] batch, boolean repeatable, long sinceMs, CompletableFuture<Receipt> receipt) {}

  private final Function<List<byte[]>, CompletableFuture<List<Receipt>>> append;
  private final LongSupplier monotonicMs;
  private final Deque<Waiting> queue = new ArrayDeque<>();
  private int heldBytes;
  private int entriesInFlight;
  private int bytesSincePoll;

  /** The batches that came by this instant may be misdated. */
  private long doubtedMs = Long.MIN_VALUE;

  /** {@code append} writes one entry, and gives a receipt for each batch in it. */
  SaveQueue(
      Function<List<byte[]>, CompletableFuture<List<Receipt>>> append, LongSupplier monotonicMs) {
    this.append = append;
    this.monotonicMs = monotonicMs;
  }

  CompletableFuture<Receipt> save(byte[] batch, boolean repeatable) {
    if (heldBytes + batch.length > MAX_HELD_BYTES) {
      return CompletableFuture.failedFuture(Problem.overloaded(TOO_FAST));
    }
    Waiting waiting =
        new Waiting(batch, repeatable, monotonicMs.getAsLong(), new CompletableFuture<>());
    heldBytes += batch.length;
    queue.add(waiting);
    if (mayGoAtOnce()) {
      sendEntry();
    }
    return waiting.receipt;
  }

  private boolean mayGoAtOnce() {
    return entriesInFlight == 0 && bytesSincePoll < BUSY_BYTES;
  }

  void poll() {
    bytesSincePoll = 0;
    while (!queue.isEmpty() && monotonicMs.getAsLong() - queue.peek().sinceMs > TIMEOUT_MS) {
      giveUp(queue.remove());
    }
    if (entriesInFlight < MAX_ENTRIES_IN_FLIGHT) {
      sendEntry();
    }
  }

  /** The clock may have been behind, so no batch that has come so far goes into a further entry. */
  void doubtDates() {
    doubtedMs = monotonicMs.getAsLong();
    while (!queue.isEmpty()) {
      giveUp(queue.remove());
    }
  }

  /** Whether the batches that had come by this instant may be misdated. */
  boolean doubts(long cameMs) {
    return cameMs <= doubtedMs;
  }

  int heldBytes() {
    return heldBytes;
  }

  /** Whether some batch waits for a poll. */
  boolean hasWaiting() {
    return !queue.isEmpty();
  }

  private void sendEntry() {
    if (queue.isEmpty()) {
      return;
    }
    List<Waiting> entry = new ArrayList<>();
    int bytes = 0;
    do {
      bytes += queue.peek().batch.length;
      entry.add(queue.remove());
    } while (!queue.isEmpty() && bytes + queue.peek().batch.length <= ENTRY_BYTES);
    entriesInFlight++;
    bytesSincePoll += bytes;
    append
        .apply(entry.stream().map(Waiting::batch).toList())
        .whenComplete(
            (receipts, failure) -> {
              if (failure == null) {
                onReceipts(entry, receipts);
              } else {
                onUnknownOutcome(entry);
              }
            });
  }

  private void onReceipts(List<Waiting> entry, List<Receipt> receipts) {
    entriesInFlight--;
    List<Waiting> again = new ArrayList<>();
    for (int i = 0; i < entry.size(); i++) {
      if (receipts.get(i) instanceof Receipt.TryAgain) {
        again.add(entry.get(i));
      } else {
        heldBytes -= entry.get(i).batch.length;
        entry.get(i).receipt.complete(receipts.get(i));
      }
    }
    putBack(again);
    if (mayGoAtOnce() && again.isEmpty()) {
      sendEntry();
    }
  }

  private void onUnknownOutcome(List<Waiting> entry) {
    entriesInFlight--;
    entry.stream().filter(waiting -> !waiting.repeatable).forEach(this::giveUp);
    putBack(entry.stream().filter(Waiting::repeatable).toList());
  }

  /** To the front, in their order, for the next poll. */
  private void putBack(List<Waiting> batches) {
    for (int i = batches.size() - 1; i >= 0; i--) {
      if (doubts(batches.get(i).sinceMs)) {
        giveUp(batches.get(i));
      } else {
        queue.addFirst(batches.get(i));
      }
    }
  }

  private void giveUp(Waiting waiting) {
    heldBytes -= waiting.batch.length;
    waiting.receipt.completeExceptionally(Problem.unavailable(UNCONFIRMED));
  }
}
