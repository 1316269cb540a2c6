package dev.insitu.site.store;

import dev.insitu.site.log.Batch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The held batches, the oldest first. A log can't be refused, so those that outgrow a budget move
 * to a {@link BatchShelf}.
 */
final class BatchList {
  /** A step moves this share of them, since taking any from the front copies the rest. */
  private static final int SHELVED_PART = 16;

  private static final int MOST_SHELVED_AT_ONCE = 1 << 14;

  private final PagedLog tape;
  private final BatchShelf shelf;

  // These have the batches after those on the shelf, of which there is at least one if it has any.
  private final ArrayList<StoredBatch> batches = new ArrayList<>();
  private final Map<IdempotencyKey, StoredBatch> byKey = new HashMap<>();

  /** A search of the batches themselves would miss the cache at each step. */
  private final LongArrayList firstSeqs = new LongArrayList();

  private final LongArrayList agedFromMs = new LongArrayList();

  private long heldBytes;
  private long budgetBytes = Long.MAX_VALUE;

  /** Nobody reads it, but without it the compiler would drop a {@link #prefetch}. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  BatchList(PagedLog tape) {
    this.tape = tape;
    this.shelf = new BatchShelf(tape);
  }

  void setBudget(long bytes) {
    budgetBytes = bytes;
  }

  long heldBytes() {
    return heldBytes + shelf.heldBytes();
  }

  long shelvedBytes() {
    return shelf.shelvedBytes();
  }

  int size() {
    return shelf.size() + batches.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }

  StoredBatch get(int index) {
    return index < shelf.size() ? shelf.get(index) : batches.get(index - shelf.size());
  }

  long firstSeq(int index) {
    return index < shelf.size() ? shelf.firstSeq(index) : firstSeqs.getLong(index - shelf.size());
  }

  /** The instant from which a batch's age counts: its saving, plus the leaps of time since. */
  long agedFromMs(int index) {
    return index < shelf.size()
        ? shelf.agedFromMs(index)
        : agedFromMs.getLong(index - shelf.size());
  }

  void changeAges(LongUnaryOperator change) {
    shelf.changeAges(change);
    agedFromMs.replaceAll(change);
  }

  /** No event has more by {@link EventStore#bytesOf}. */
  int mostEventBytes() {
    return batches.stream()
        .mapToInt(StoredBatch::mostEventBytes)
        .reduce(shelf.mostEventBytes(), Math::max);
  }

  @Nullable StoredBatch withKeyOf(Batch.Identity identity) {
    IdempotencyKey key = new IdempotencyKey(identity);
    StoredBatch found = byKey.get(key);
    return found != null || shelf.size() == 0 ? found : shelf.withKey(key);
  }

  void add(StoredBatch batch, Batch.@Nullable Identity identity) {
    if (heldBytes > budgetBytes) {
      int count = Math.min(MOST_SHELVED_AT_ONCE, 1 + batches.size() / SHELVED_PART);
      for (int i = 0; i < count; i++) {
        shelf.add(batches.get(i), agedFromMs.getLong(i));
      }
      removeFromHeap(count);
    }
    batches.add(batch);
    firstSeqs.add(batch.firstSeq());
    agedFromMs.add(batch.savedAtMs());
    if (identity != null) {
      byKey.put(new IdempotencyKey(identity), batch);
    }
    heldBytes += batch.heldBytes();
  }

  void removeFirst(int count) {
    int shelved = Math.min(count, shelf.size());
    shelf.removeFirst(shelved);
    removeFromHeap(count - shelved);
  }

  private void removeFromHeap(int count) {
    List<StoredBatch> oldest = batches.subList(0, count);
    for (StoredBatch batch : oldest) {
      Batch.Identity identity = batch.header().identity();
      if (identity != null) {
        byKey.remove(new IdempotencyKey(identity), batch);
      }
      heldBytes -= batch.heldBytes();
    }
    firstSeqs.removeElements(0, count);
    agedFromMs.removeElements(0, count);
    oldest.clear();
  }

  /** The last batch that begins at or before this event, or else the first. */
  int indexOf(long seq) {
    if (shelf.size() > 0 && seq < firstSeqs.getLong(0)) {
      return shelf.indexOf(seq);
    }
    int low = 0;
    for (int left = firstSeqs.size(); left > 1; left -= left / 2) {
      low = narrow(seq, low, left / 2);
    }
    return shelf.size() + low;
  }

  /**
   * One step of a binary search. It has no branch, as the processor would guess half of them wrong.
   */
  private int narrow(long seq, int low, int half) {
    return low + (half & ~(int) ((seq - firstSeqs.elements()[low + half]) >> 63));
  }

  /**
   * Each event is about ten cache misses in a row, so each step is taken for all of them, and their
   * misses overlap.
   */
  void prefetch(LongList seqs) {
    int count = batches.isEmpty() ? 0 : seqs.size();
    long[] wanted = seqs.toLongArray();
    int[] numbers = new int[count];
    for (int left = firstSeqs.size(); left > 1; left -= left / 2) {
      for (int i = 0; i < count; i++) {
        numbers[i] = narrow(wanted[i], numbers[i], left / 2);
      }
    }
    for (int i = 0; i < count; i++) {
      StoredBatch stored = batches.get(numbers[i]);
      wanted[i] =
          stored.position() + Math.max(0, wanted[i] - stored.firstSeq()) * stored.rowBytes();
    }
    for (int i = 0; i < count; i++) {
      byte[] head = batches.get(numbers[i]).head();
      fetched += head[head.length - 1] + tape.touch(wanted[i]);
    }
  }
}
