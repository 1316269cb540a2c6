package dev.insitu.site.ids;

import dev.insitu.ingest.Records;
import dev.insitu.ingest.RowId;
import dev.insitu.ingest.RowMarks;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.rules.Event;
import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Schema;
import dev.insitu.site.archive.RowKeys;
import dev.insitu.site.archive.RowKeys.Table;
import dev.insitu.site.archive.SortedStore;
import dev.insitu.site.archive.SortedStore.Write;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.store.EventStore;
import dev.insitu.site.store.Heir;
import dev.insitu.site.store.PagedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The ids and idempotency keys of one late stream, from when its log is about to drop them until
 * its lateness is over. They lie beside the archives, and so are copied and replayed as those are.
 *
 * <p>A site that is out of touch may be missing a raise, so it keeps them for every stream, and for
 * longer. Of a stream that has never been late, it leaves out the ids of rows with times: the age
 * of such a row shows that it may be a repeat.
 *
 * <p>Only a proposer reads them. What was saved after it had looked is still in the log.
 */
final class OldIds implements Heir {
  // The first byte of a key. They are stored.
  private static final int UNIQUE = 0;
  private static final int BROUGHT = 1;
  private static final int RECEIPT = 2;

  /** A receipt that tells of skipped rows, and so goes before that of the batch itself. */
  private static final int WHOLE_RECEIPT = 3;

  /**
   * What is left of an event that was saved under UNIQUE.
   *
   * @param sentMs its time as it was sent
   * @param columns how many of the stream's columns the digest covers
   */
  record Trace(
      long publicSeq,
      long agedFromMs,
      long timeMs,
      boolean wasTimed,
      long sentMs,
      int columns,
      long digest) {}

  final String stream;

  private final SortedStore store;
  private final EventStore events;
  private final StreamIds recent;
  private final byte[] head;
  private final List<Write> unwritten = new ArrayList<>();
  private final AgingRows rows;
  private Schema declared;
  private long doubtedFromMs = Time.MAX_TIME;

  // These are stored.
  private long resumeSeq = -1;
  private long agreedSeq = -1;
  private long knownFromMs = Time.MIN_TIME;
  private long leaptToMs = Time.MIN_TIME;
  private long incarnationMs = Time.MIN_TIME;

  /** A bit for each kind of key that it has ever held. */
  private int kinds;

  OldIds(
      String stream,
      SortedStore store,
      PagedLog pages,
      EventStore events,
      StreamIds recent,
      IdLimits limits) {
    this.stream = stream;
    this.store = store;
    this.events = events;
    this.recent = recent;
    this.declared = new Schema(stream, List.of());
    long owner = KeyedHash.shared(stream);
    this.head = RowKeys.of(Table.OLD_ID_HEADS, owner);
    this.rows = new AgingRows(store, pages, owner, limits, unwritten);
    byte[] stored = store.get(head);
    if (stored != null) {
      ByteReader in = new ByteReader(stored);
      in.readString();
      resumeSeq = in.readSignedLong();
      agreedSeq = in.readSignedLong();
      knownFromMs = in.readSignedLong();
      leaptToMs = in.readSignedLong();
      incarnationMs = in.readSignedLong();
      kinds = in.readVarInt();
      rows.read(in);
    }
  }

  /** Those that the store has any for. */
  static List<String> streamsIn(SortedStore store) {
    List<String> streams = new ArrayList<>();
    byte[] all = RowKeys.of(Table.OLD_ID_HEADS);
    store.scan(
        all, RowKeys.after(all), (key, row) -> streams.add(new ByteReader(row).readString()));
    return streams;
  }

  private void commit() {
    ByteWriter out = new ByteWriter();
    out.writeString(stream);
    for (long number : new long[] {resumeSeq, agreedSeq, knownFromMs, leaptToMs, incarnationMs}) {
      out.writeSignedLong(number);
    }
    out.writeVarLong(kinds);
    rows.write(out);
    unwritten.add(Write.put(head, out.toByteArray()));
    store.write(unwritten);
    unwritten.clear();
  }

  void adopt(Schema later) {
    declared = later;
  }

  /** Whether its stream is late or may be, or has been so lately that some ids are still needed. */
  boolean isNeeded(IdTerm term) {
    return !declared.lateness().isDeclaredUsual()
        || declared.lateness().heldFromMs(term.nowMs()) < term.nowMs() - Time.LATEST_MS
        || term.hasOldDoubts();
  }

  /**
   * Goes on from this event, unless it has come further. The ids before it are gone, and their
   * events are dated before {@code forgottenMs}. The log may still have their batches' keys.
   */
  void skipTo(long seq, long forgottenMs, IdTerm term) {
    doubtedFromMs = term.doubtedFromMs();
    if (agreedSeq < seq) {
      if (resumeSeq < seq && declared.lateness().changedMs() > 0) {
        knownFromMs = Math.max(knownFromMs, forgottenMs);
        takeKeys(Math.max(resumeSeq, events.firstAgedFrom(term.foundFromMs())), seq);
      }
      resumeSeq = Math.max(resumeSeq, seq);
      agreedSeq = seq;
      commit();
    }
  }

  private void takeKeys(long fromSeq, long untilSeq) {
    for (long seq = fromSeq; seq < untilSeq; ) {
      EventStore.Held batch = events.batchHolding(seq);
      takeKey(batch, seq);
      seq = batch.firstSeq() + batch.receipt().count();
    }
  }

  private void takeKey(EventStore.Held batch, long seq) {
    if (batch.stream().equals(stream) && seq == batch.firstSeq() && batch.identity() != null) {
      put(RECEIPT, batch.identity(), batch.receipt(), seq, batch.agedFromMs());
    }
  }

  /**
   * Whether an event with this time may be a repeat whose id or key the site no longer knows. That
   * matters only to a site that has heard of a raise too late. A key ages from its batch's saving,
   * and an event may be dated ahead of that.
   */
  boolean mayHaveForgotten(long timeMs) {
    return timeMs < knownFromMs + Time.EARLIEST_MS;
  }

  long size() {
    return rows.size();
  }

  // Taking.

  @Override
  public long resumeSeq() {
    return resumeSeq;
  }

  @Override
  public long agreedSeq() {
    return agreedSeq;
  }

  @Override
  public void fillBefore(long untilSeq) {
    if (untilSeq > agreedSeq) {
      agreedSeq = untilSeq;
      takeBefore(untilSeq);
    }
  }

  @Override
  public void takeBefore(long untilSeq) {
    while (resumeSeq < untilSeq) {
      EventStore.Held batch = events.batchHolding(resumeSeq);
      long endSeq = Math.min(untilSeq, batch.firstSeq() + batch.receipt().count());
      takeKey(batch, resumeSeq);
      if (batch.stream().equals(stream) && recent.hasIds(resumeSeq)) {
        takeIds(endSeq);
      }
      resumeSeq = endSeq;
    }
    commit();
  }

  private void takeIds(long endSeq) {
    if (!declared.lateness().equals(Lateness.USUAL)) {
      events.forEachOriginal(resumeSeq, endSeq, this::take);
      return;
    }
    for (long seq = resumeSeq; seq < endSeq; seq++) {
      if (recent.marksOf(seq).isTimed(0)) {
        knownFromMs = Math.max(knownFromMs, events.timeOf(seq) + 1);
      } else {
        take(events.original(seq), seq);
      }
    }
  }

  private void take(EventStore.Original saved, long seq) {
    RowMarks marks = recent.marksOf(seq);
    Event event = saved.event();
    long atMs = Math.max(saved.agedFromMs(), event.time());
    RowId id = marks.id(0);
    if (id != null) {
      put(BROUGHT, keyOf(id), begin(seq, saved.agedFromMs()), atMs);
    } else if (recent.isUnique(seq) && hasUniqueColumns(saved.stream())) {
      ByteWriter value = begin(seq, saved.agedFromMs());
      value.writeVarLong(events.publicSeq(seq) - seq);
      value.writeSignedLong(saved.agedFromMs() - event.time());
      value.writeBoolean(marks.isTimed(0));
      value.writeSignedLong(saved.shiftMs());
      int columns = Records.comparedColumns(saved.stream());
      value.writeVarLong(columns);
      value.writeLong(Records.digest(event, columns));
      put(UNIQUE, keyOf(declared.unique(), saved.stream(), event), value, atMs);
    }
  }

  private boolean hasUniqueColumns(Schema saved) {
    return !declared.unique().isEmpty()
        && declared.unique().stream().allMatch(name -> saved.indexOf(name) >= 0);
  }

  /** Call it before the answer to a batch that has skipped rows is forgotten. */
  void keep(Batch.Identity identity, Receipt.Saved receipt, long seq, long agedFromMs) {
    put(WHOLE_RECEIPT, identity, receipt, seq, agedFromMs);
    commit();
  }

  private void put(int kind, Batch.Identity identity, Receipt.Saved receipt, long seq, long atMs) {
    ByteWriter value = begin(seq, atMs);
    value.writeLong(identity.body());
    BatchCodec.writeReceipt(value, receipt);
    put(kind, keyOf(kind, identity), value, atMs);
  }

  private static ByteWriter begin(long seq, long agedFromMs) {
    ByteWriter value = new ByteWriter(32);
    value.writeVarLong(seq);
    value.writeSignedLong(agedFromMs);
    return value;
  }

  private void put(int kind, byte[] key, ByteWriter value, long atMs) {
    kinds |= 1 << kind;
    long lifeMs = Math.max(declared.lateness().declaredMs(), atMs - doubtedFromMs);
    rows.put(key, value.toByteArray(), atMs, lifeMs);
  }

  // Finding.

  private boolean hasAny(int kind) {
    return (kinds >>> kind & 1) != 0 && !rows.isEmpty();
  }

  /** Whether a row has brought this id that may still be repeated. */
  boolean has(RowId id, IdTerm term) {
    AgingRows.Found found = hasAny(BROUGHT) ? rows.get(keyOf(id)) : null;
    if (found == null) {
      return false;
    }
    long fromMs = skipToRest(found);
    return term.mayBeRepeated(fromMs) || term.isInDoubt(fromMs);
  }

  boolean hasUniqueIds() {
    return hasAny(UNIQUE);
  }

  @Nullable Trace find(List<String> unique, Schema columns, Event event) {
    AgingRows.Found found = rows.get(keyOf(unique, columns, event));
    if (found == null) {
      return null;
    }
    ByteReader in = found.value();
    long seq = in.readVarLong();
    long agedFromMs = in.readSignedLong();
    long publicSeq = seq + in.readVarLong();
    long timeMs = agedFromMs - in.readSignedLong();
    return new Trace(
        publicSeq,
        agedFromMs + found.leaptMs(),
        timeMs,
        in.readBoolean(),
        timeMs - in.readSignedLong(),
        in.readVarInt(),
        in.readLong());
  }

  Optional<Receipt> receiptFor(Batch.Identity identity, IdTerm term) {
    for (int kind : new int[] {WHOLE_RECEIPT, RECEIPT}) {
      AgingRows.Found found = hasAny(kind) ? rows.get(keyOf(kind, identity)) : null;
      if (found == null) {
        continue;
      }
      long fromMs = skipToRest(found);
      boolean isSame = found.value().readLong() == identity.body();
      if (term.mayBeRepeated(fromMs) || (isSame && term.isInDoubt(fromMs))) {
        Receipt.Saved saved = (Receipt.Saved) BatchCodec.readReceipt(found.value());
        return Optional.of(isSame ? saved : new Receipt.KeyReused(saved.count()));
      }
    }
    return Optional.empty();
  }

  /** Returns the instant from which the row's age counts. */
  private static long skipToRest(AgingRows.Found found) {
    found.value().readVarLong();
    return found.value().readSignedLong() + found.leaptMs();
  }

  private static byte[] keyOf(RowId id) {
    ByteWriter key = new ByteWriter(1 + RowId.BYTES);
    key.writeByte(BROUGHT);
    id.write(key);
    return key.toByteArray();
  }

  private static byte[] keyOf(int kind, Batch.Identity identity) {
    ByteWriter key = new ByteWriter(1 + 2 * Long.BYTES);
    key.writeByte(kind);
    key.writeLong(identity.keyHigh());
    key.writeLong(identity.keyLow());
    return key.toByteArray();
  }

  /** The id itself, so that no collision can drop an event. */
  private static byte[] keyOf(List<String> unique, Schema columns, Event event) {
    ByteWriter key = new ByteWriter(48);
    key.writeByte(UNIQUE);
    unique.forEach(name -> key.writeValue(event.value(columns.indexOf(name))));
    return key.toByteArray();
  }

  // Forgetting.

  /** As {@link EventStore#discountLeap}. A replay finds the store's leaps counted already. */
  void discountLeap(long leapMs, long toMs) {
    if (toMs > leaptToMs) {
      leaptToMs = toMs;
      rows.discountLeap(leapMs);
      commit();
    }
  }

  void expireBefore(long floorMs) {
    long goneMs = rows.expireBefore(floorMs);
    if (goneMs > Time.MIN_TIME) {
      knownFromMs = Math.max(knownFromMs, goneMs + 1);
      commit();
    }
  }

  /** After a loss, the numbers of the lost events are used again, and they may be sent again. */
  void enter(long incarnationSinceMs) {
    if (incarnationSinceMs > incarnationMs) {
      incarnationMs = incarnationSinceMs;
      long seq = events.nextSeq();
      if (resumeSeq > seq) {
        rows.removeIf(value -> value.readVarLong() >= seq);
        resumeSeq = seq;
        agreedSeq = Math.min(agreedSeq, seq);
      }
      commit();
    }
  }
}
