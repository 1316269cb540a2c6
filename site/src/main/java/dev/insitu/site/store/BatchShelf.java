package dev.insitu.site.store;

import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.site.ids.IdIndex;
import dev.insitu.site.ids.IdLimits;
import dev.insitu.site.log.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The oldest batches of a member that has too many for its heap. Each lies on the tape, after its
 * own rows, so it is discarded no sooner than they are. Memory outside the heap has a slot for
 * each, and the heap two bytes for an idempotency key.
 */
final class BatchShelf {
  // A slot's fields.
  private static final int FIRST_SEQ = 0;
  private static final int AGED_FROM_MS = 1;
  private static final int POSITION = 2;
  private static final int LENGTH = 3;

  private final PagedLog tape;
  private final SlotQueue slots;

  // The streams' versions, and for each the most that one of its events has beyond its columns.
  private final List<StreamVersions.Version> versions = new ArrayList<>();
  private final List<Integer> mostRestBytes = new ArrayList<>();

  private IdIndex keys;

  private long shelvedBytes;
  private @Nullable StoredBatch lastRead;

  BatchShelf(PagedLog tape) {
    this.tape = tape;
    slots = new SlotQueue(tape, LENGTH + 1);
    keys = new IdIndex(tape, IdLimits.OF_KEYS);
  }

  int size() {
    return slots.size();
  }

  long heldBytes() {
    return size() == 0 ? 0 : keys.heldBytes();
  }

  /** What its batches would take in the heap. */
  long shelvedBytes() {
    return shelvedBytes;
  }

  int mostEventBytes() {
    int most = 0;
    for (int i = 0; i < versions.size(); i++) {
      most = Math.max(most, versions.get(i).fixedBytes() + mostRestBytes.get(i));
    }
    return most;
  }

  void add(StoredBatch batch, long agedFromMs) {
    if (!versions.contains(batch.version())) {
      versions.add(batch.version());
      mostRestBytes.add(0);
    }
    int version = versions.indexOf(batch.version());
    mostRestBytes.set(version, Math.max(mostRestBytes.get(version), batch.mostRestBytes()));
    byte[] bytes = encode(batch, version);
    slots.add(batch.firstSeq(), agedFromMs, tape.append(bytes), bytes.length);
    shelvedBytes += batch.heldBytes();
    Batch.Identity identity = batch.header().identity();
    if (identity != null) {
      keys.add(new IdempotencyKey(identity).hash(), batch.firstSeq());
    }
  }

  private static byte[] encode(StoredBatch batch, int version) {
    ByteWriter out = new ByteWriter();
    LongStream.of(
            batch.firstPublicSeq(),
            batch.savedAtMs(),
            batch.oldestMs(),
            batch.datedBeforeMs(),
            batch.count(),
            version)
        .forEach(out::writeSignedLong);
    out.writeBytes(batch.head());
    LongStream.of(batch.layoutOffset(), batch.rowBytes(), batch.mostRestBytes(), batch.position())
        .forEach(out::writeSignedLong);
    return out.toByteArray();
  }

  StoredBatch get(int index) {
    if (lastRead == null || lastRead.firstSeq() != firstSeq(index)) {
      int length = (int) slots.get(index, LENGTH);
      ByteReader in = new ByteReader(tape.read(slots.get(index, POSITION), length));
      lastRead =
          new StoredBatch(
              firstSeq(index),
              in.readSignedLong(),
              in.readSignedLong(),
              in.readSignedLong(),
              in.readSignedLong(),
              (int) in.readSignedLong(),
              versions.get((int) in.readSignedLong()),
              in.readBytes(),
              (int) in.readSignedLong(),
              (int) in.readSignedLong(),
              (int) in.readSignedLong(),
              in.readSignedLong());
    }
    return lastRead;
  }

  long firstSeq(int index) {
    return slots.get(index, FIRST_SEQ);
  }

  long agedFromMs(int index) {
    return slots.get(index, AGED_FROM_MS);
  }

  void changeAges(LongUnaryOperator change) {
    slots.changeAll(AGED_FROM_MS, change);
  }

  /** As {@link BatchList#indexOf}. */
  int indexOf(long seq) {
    int low = 0;
    for (int left = size(); left > 1; left -= left / 2) {
      low += firstSeq(low + left / 2) <= seq ? left / 2 : 0;
    }
    return low;
  }

  @Nullable StoredBatch withKey(IdempotencyKey key) {
    boolean isFound =
        keys.anyMatch(
            key.hash(),
            firstSeq(0),
            seq -> {
              Batch.Identity identity = get(indexOf(seq)).header().identity();
              return identity != null && new IdempotencyKey(identity).equals(key);
            });
    return isFound ? lastRead : null;
  }

  void removeFirst(int count) {
    if (count == 0) {
      return;
    }
    for (int i = 0; i < count; i++) {
      shelvedBytes -= get(i).heldBytes();
    }
    slots.removeFirst(count);
    if (size() > 0) {
      keys.forgetBefore(firstSeq(0));
    } else {
      keys = new IdIndex(tape, IdLimits.OF_KEYS);
      versions.clear();
      mostRestBytes.clear();
    }
  }
}
