package dev.insitu.site.ids;

import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.store.IdempotencyKey;
import dev.insitu.site.store.LastBatches;
import dev.insitu.site.store.PagedLog;
import dev.insitu.site.store.SlotQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The answers to batches that had an idempotency key and skipped rows. The saved events could not
 * give those again, and such a batch may have saved none. They lie on the pages, and the heap has
 * two bytes for each key.
 */
final class KeptReceipts {
  // A slot's fields. The epoch is that of the checkpoint before it.
  private static final int POSITION = 0;
  private static final int LENGTH = 1;
  private static final int AGED_FROM_MS = 2;
  private static final int EPOCH = 3;

  /** What each counts toward a member's budget, which so bounds their slots. */
  private static final int RECEIPT_BYTES = 192;

  private record Kept(Origin origin, Receipt.Saved receipt) {}

  /** A batch, and the number of the next event when it came. */
  record Origin(String stream, Batch.Identity identity, long seq) {}

  /** Is told of each answer as it expires. */
  interface Listener {
    void onExpired(Origin origin, Receipt.Saved receipt, long agedFromMs);
  }

  private final PagedLog pages;

  /** The oldest comes first. */
  private final SlotQueue slots;

  /** It knows them by their numbers, which count from the first that was ever kept. */
  private final IdIndex keys;

  private long firstNumber;

  KeptReceipts(PagedLog pages) {
    this.pages = pages;
    slots = new SlotQueue(pages, EPOCH + 1);
    keys = new IdIndex(pages, IdLimits.OF_KEYS);
  }

  long heldBytes() {
    return keys.heldBytes();
  }

  /** The slots take heap only where the pages do. */
  long slotBytes() {
    return slots.heldBytes();
  }

  long shelvedBytes() {
    return (long) RECEIPT_BYTES * slots.size();
  }

  void add(Origin origin, Receipt.Saved receipt, long epoch) {
    ByteWriter out = new ByteWriter();
    out.writeString(origin.stream());
    out.writeLong(origin.identity().keyHigh());
    out.writeLong(origin.identity().keyLow());
    out.writeLong(origin.identity().body());
    out.writeSignedLong(origin.seq());
    BatchCodec.writeReceipt(out, receipt);
    slots.add(pages.append(out.toByteArray()), out.size(), receipt.savedAtMs(), epoch);
    keys.add(new IdempotencyKey(origin.identity()).hash(), firstNumber + slots.size() - 1);
  }

  private Kept read(int index) {
    ByteReader in =
        new ByteReader(pages.read(slots.get(index, POSITION), (int) slots.get(index, LENGTH)));
    return new Kept(
        new Origin(
            in.readString(),
            new Batch.Identity(in.readLong(), in.readLong(), in.readLong()),
            in.readSignedLong()),
        (Receipt.Saved) BatchCodec.readReceipt(in));
  }

  Optional<Receipt> receiptFor(Batch.Identity identity) {
    IdempotencyKey key = new IdempotencyKey(identity);
    List<Receipt> found = new ArrayList<>(0);
    keys.anyMatch(
        key.hash(),
        firstNumber,
        number -> {
          Kept kept = number < firstNumber ? null : read((int) (number - firstNumber));
          return kept != null
              && key.equals(new IdempotencyKey(kept.origin.identity()))
              && found.add(
                  kept.origin.identity().equals(identity)
                      ? kept.receipt
                      : new Receipt.KeyReused(kept.receipt.count()));
        });
    return found.stream().findFirst();
  }

  long oldestEpoch() {
    return slots.size() == 0 ? Long.MAX_VALUE : slots.get(0, EPOCH);
  }

  void discountLeap(long leapMs, long toMs) {
    slots.changeAll(AGED_FROM_MS, fromMs -> LastBatches.afterLeap(fromMs, leapMs, toMs));
  }

  /** Returns the first position of the pages that it still needs. */
  long expireBefore(long timeMs, Listener listener) {
    int count = 0;
    for (; count < slots.size() && slots.get(count, AGED_FROM_MS) < timeMs; count++) {
      Kept oldest = read(count);
      listener.onExpired(oldest.origin, oldest.receipt, slots.get(count, AGED_FROM_MS));
    }
    slots.removeFirst(count);
    firstNumber += count;
    keys.forgetBefore(firstNumber);
    return slots.size() == 0 ? Long.MAX_VALUE : slots.get(0, POSITION);
  }
}
