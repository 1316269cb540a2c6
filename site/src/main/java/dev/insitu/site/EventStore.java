package dev.insitu.site;

import dev.insitu.protocol.Time;
import dev.insitu.protocol.wire.ByteReader;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The saved events, by number, in the bytes that they came in. */
final class EventStore {
  /** The place of every so many events is remembered, so that finding one decodes only a few. */
  private static final int STRIDE = 4;

  /** A batch's record, array headers and idempotency key. */
  private static final int BATCH_OVERHEAD_BYTES = 176;

  private final String site;
  private final Map<String, Schema> streams = new HashMap<>();
  private final ArrayList<Stored> batches = new ArrayList<>();
  private final Map<IdempotencyKey, Stored> byKey = new HashMap<>();
  private long nextSeq;
  private long expiredThroughMs;
  private long heldBytes;

  private record IdempotencyKey(long high, long low) {
    IdempotencyKey(Batch.Identity identity) {
      this(identity.keyHigh(), identity.keyLow());
    }
  }

  private record Stored(
      long firstSeq,
      long savedAtMs,
      long oldestMs,
      int count,
      Schema stream,
      byte[] bytes,
      int[] places) {
    long heldBytes() {
      return BATCH_OVERHEAD_BYTES + bytes.length + (long) Integer.BYTES * places.length;
    }

    Saves.Header header() {
      return Saves.Header.read(new ByteReader(bytes));
    }
  }

  /** A store whose earlier events, the last saved at {@code savedAtMs}, have all expired. */
  EventStore(String site, List<Schema> streams, long nextSeq, long savedAtMs) {
    this.site = site;
    streams.forEach(stream -> this.streams.put(stream.name(), stream));
    this.nextSeq = nextSeq;
    this.expiredThroughMs = savedAtMs;
  }

  long firstSeq() {
    return batches.isEmpty() ? nextSeq : batches.get(0).firstSeq();
  }

  long nextSeq() {
    return nextSeq;
  }

  long heldBytes() {
    return heldBytes;
  }

  Receipt.Saved add(byte[] batch, long savedAtMs) {
    ByteReader in = new ByteReader(batch);
    Saves.Header header = Saves.Header.read(in);
    Schema stream =
        Objects.requireNonNull(
            streams.get(header.stream()), "a stream of the log is missing from the rules file");
    int[] places = new int[Math.max(1, (header.count() + STRIDE - 1) / STRIDE)];
    places[0] = in.position();
    Stored stored =
        new Stored(nextSeq, savedAtMs, header.oldestMs(), header.count(), stream, batch, places);
    batches.add(stored);
    if (header.identity() != null) {
      byKey.put(new IdempotencyKey(header.identity()), stored);
    }
    nextSeq += header.count();
    heldBytes += stored.heldBytes();
    return new Receipt.Saved(stored.firstSeq(), stored.count(), savedAtMs, header.shiftMs());
  }

  /** The answer that an earlier batch with this idempotency key settles. */
  Optional<Receipt> receiptFor(Batch.Identity identity) {
    Stored stored = byKey.get(new IdempotencyKey(identity));
    if (stored == null) {
      return Optional.empty();
    }
    Saves.Header header = stored.header();
    return Optional.of(
        identity.equals(header.identity())
            ? new Receipt.Saved(
                stored.firstSeq(), stored.count(), stored.savedAtMs(), header.shiftMs())
            : new Receipt.KeyReused());
  }

  /** The event with this number, unless it has expired. */
  @Nullable SavedEvent get(long seq) {
    if (seq < firstSeq()) {
      return null;
    }
    Stored stored = batches.get(batchOf(seq));
    int position = (int) (seq - stored.firstSeq());
    return new SavedEvent(
        seq, stored.savedAtMs(), decode(stored, seek(stored, position), position));
  }

  /** As {@link #get}, for an event that may be of another stream. */
  @Nullable Event eventOf(Schema stream, long seq) {
    SavedEvent saved = get(seq);
    return saved != null && batches.get(batchOf(seq)).stream().name().equals(stream.name())
        ? saved.event()
        : null;
  }

  /** Visits a stream's events in a range of numbers, for as long as the visitor returns true. */
  void scan(
      Schema stream,
      long fromSeq,
      long untilSeq,
      java.util.function.Predicate<SavedEvent> visitor) {
    for (int i = batchOf(fromSeq);
        i < batches.size() && batches.get(i).firstSeq() < untilSeq;
        i++) {
      Stored stored = batches.get(i);
      long from = Math.max(0, fromSeq - stored.firstSeq());
      if (from >= stored.count() || !stored.stream().name().equals(stream.name())) {
        continue;
      }
      ByteReader in = seek(stored, (int) from);
      for (int position = (int) from; position < stored.count(); position++) {
        if (!visitor.test(
            new SavedEvent(
                stored.firstSeq() + position, stored.savedAtMs(), decode(stored, in, position)))) {
          return;
        }
      }
    }
  }

  /** The number of the first event that was saved after this instant. */
  long firstSavedAfter(long timeMs) {
    int index = countWhile(stored -> stored.savedAtMs() <= timeMs);
    return index < batches.size() ? batches.get(index).firstSeq() : nextSeq;
  }

  /** No event that was saved in this span is older than the instant returned. */
  long oldestSavedIn(long afterMs, long untilMs) {
    long oldestMs = afterMs < expiredThroughMs ? afterMs - Time.JUDGED_MS : Time.FOREVER;
    for (int i = batches.size() - 1; i >= 0 && batches.get(i).savedAtMs() > afterMs; i--) {
      if (batches.get(i).savedAtMs() <= untilMs) {
        oldestMs = Math.min(oldestMs, batches.get(i).oldestMs());
      }
    }
    return oldestMs;
  }

  void expireBefore(long savedAtMs) {
    List<Stored> expired = batches.subList(0, countWhile(stored -> stored.savedAtMs() < savedAtMs));
    for (Stored stored : expired) {
      Batch.Identity identity = stored.header().identity();
      if (identity != null) {
        byKey.remove(new IdempotencyKey(identity), stored);
      }
      heldBytes -= stored.heldBytes();
      expiredThroughMs = stored.savedAtMs();
    }
    expired.clear();
  }

  private ByteReader seek(Stored stored, int position) {
    int place = position / STRIDE;
    while (stored.places()[place] == 0) {
      place--;
    }
    ByteReader in = new ByteReader(stored.bytes(), stored.places()[place]);
    for (int skipped = place * STRIDE; skipped < position; skipped++) {
      decode(stored, in, skipped);
    }
    return in;
  }

  private Event decode(Stored stored, ByteReader in, int position) {
    if (position % STRIDE == 0) {
      stored.places()[position / STRIDE] = in.position();
    }
    return Saves.readEvent(in, stored.oldestMs(), site, stored.stream());
  }

  private int batchOf(long seq) {
    return Math.max(0, countWhile(stored -> stored.firstSeq() <= seq) - 1);
  }

  /** The length of the prefix of batches that pass a test which only a prefix passes. */
  private int countWhile(java.util.function.Predicate<Stored> test) {
    int low = 0;
    int high = batches.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(batches.get(middle))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
