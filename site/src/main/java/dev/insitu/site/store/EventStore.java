package dev.insitu.site.store;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.PackedEvents;
import dev.insitu.protocol.codec.RowLayout;
import dev.insitu.rules.Event;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Schema;
import dev.insitu.site.list.SiteLists;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.log.SavedBatch;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The saved events, by number. Their rows lie on the tape, and the heads of batches here.
 *
 * <p>Inside a site, numbers have no gaps. Clients and coordinators see <em>public</em> numbers,
 * which are the same until a loss makes them skip ahead.
 */
public final class EventStore {
  private static final int ROWS_PER_READ = 256;

  /** By {@link #bytesOf}, a call record takes less. */
  public static final int ORDINARY_BYTES = 128;

  // By bytesOf. Decoded events take up to twenty times as much.
  private static final int BYTES_PER_READ = 128 << 10;
  public static final int BYTES_PER_PAGE = 1 << 20;

  /** If no event of a batch has more bytes of texts and choices, each is taken to have the most. */
  private static final int SHORT_REST_BYTES = 128;

  private final String site;
  private final PagedLog tape;
  private final StreamVersions versions = new StreamVersions();
  private final BatchList batches;
  private final LastBatches lastSaved;
  private final LastBatches lastExpired;

  private @Nullable SiteLists lists;
  private long nextSeq;
  private long seqOffset;
  private final ExpiredAges expiredAges;
  private long expiredThroughMs;

  /** No event has more by {@link #bytesOf}. */
  private int mostEventBytes;

  // The last batch that was read, its layout, and room to unpack its rows in.
  private @Nullable StoredBatch loaded;
  private final RowLayout layout = new RowLayout();
  private final RowLayout.Body body = this::readLoaded;
  private PackedEvents unpacked;

  /**
   * An event as it was saved.
   *
   * @param shiftMs what was added to the times that its batch was sent with
   * @param agedFromMs when it was saved, plus the leaps of time since
   */
  public record Original(Schema stream, Event event, long shiftMs, long agedFromMs) {}

  /** A batch as its sender was told of it. */
  public record Held(
      String stream,
      long firstSeq,
      Batch.@Nullable Identity identity,
      Receipt.Saved receipt,
      long agedFromMs) {}

  /** Moves the time of a stream's event ahead by its extra lateness. */
  public interface Dating {
    long asUsualMs(String stream, long timeMs);
  }

  /**
   * A store whose earlier events, the last saved at {@code savedAtMs}, have all expired.
   *
   * @param earlier what {@link #lastSaved} gave just after them
   */
  public EventStore(
      String site,
      PagedLog tape,
      long nextSeq,
      long savedAtMs,
      Map<String, LastBatches.Last> earlier) {
    this.tape = tape;
    this.batches = new BatchList(tape);
    this.site = site;
    this.unpacked = new PackedEvents(site, 0, 0);

    this.nextSeq = nextSeq;
    this.expiredThroughMs = savedAtMs;
    this.expiredAges = new ExpiredAges(nextSeq == 0 ? Long.MIN_VALUE : savedAtMs);
    this.lastSaved = new LastBatches(earlier);
    this.lastExpired = new LastBatches(earlier);
  }

  /** The last batch of each stream, even if it has expired. */
  public Map<String, LastBatches.Last> lastSaved() {
    return lastSaved.byStream();
  }

  /** From now on, hidden columns have the answers of these lists. */
  public void answerFrom(SiteLists held) {
    lists = held;
  }

  /** From now on, events are given with the columns of these streams. */
  public void adopt(List<Schema> streams) {
    versions.adopt(streams);
    mostEventBytes = batches.mostEventBytes();
  }

  public long firstSeq() {
    return batches.isEmpty() ? nextSeq : batches.firstSeq(0);
  }

  public long nextSeq() {
    return nextSeq;
  }

  public long seqOffset() {
    return seqOffset;
  }

  /** The public numbers of events that are saved from now on are higher by so much. */
  public void skipPublicSeqs(long offset) {
    seqOffset = offset;
  }

  /** The public number of an event that is held, or of the next one. */
  public long publicSeq(long seq) {
    if (seq >= nextSeq || batches.isEmpty()) {
      return seq + seqOffset;
    }
    StoredBatch stored = batches.get(batches.indexOf(seq));
    return stored.firstPublicSeq() + seq - stored.firstSeq();
  }

  public long heldBytes() {
    return batches.heldBytes();
  }

  /** How much more it would take, had no heads been moved to the tape. */
  public long shelvedBytes() {
    return batches.shelvedBytes();
  }

  /** The heads of batches may take so much of the heap. Older ones move to the tape. */
  public void limitHeads(long bytes) {
    batches.setBudget(bytes);
  }

  public Receipt.Saved add(byte[] batch, long savedAtMs) {
    ByteReader in = new ByteReader(batch);
    BatchCodec.Header header = BatchCodec.Header.read(in);

    int layoutOffset = in.position();
    layout.load(in);
    byte[] head = Arrays.copyOf(batch, in.position());
    long position = tape.append(batch, in.skipBytes(), in.position());
    StoredBatch stored =
        new StoredBatch(
            nextSeq,
            nextSeq + seqOffset,
            savedAtMs,
            header.oldestMs(),
            datedBeforeMs(header, savedAtMs),
            header.count(),
            versions.of(in.readBytes()),
            head,
            layoutOffset,
            layout.rowBytes(),
            layout.mostRestBytes(),
            position);
    loaded = stored;
    mostEventBytes = Math.max(mostEventBytes, stored.mostEventBytes());
    batches.add(stored, header.identity());
    lastSaved.add(stored.stream(), savedAtMs, ownDatedBeforeMs(header, savedAtMs));
    nextSeq += header.count();
    return new Receipt.Saved(stored.firstPublicSeq(), stored.count(), savedAtMs, header.shiftMs());
  }

  /** An event is dated far ahead of its saving only if its site had to guess the time. */
  private static long ownDatedBeforeMs(BatchCodec.Header header, long savedAtMs) {
    return Math.max(savedAtMs + 2 * Time.EARLIEST_MS, header.newestMs() + 1);
  }

  private long datedBeforeMs(BatchCodec.Header header, long savedAtMs) {
    long ownMs = ownDatedBeforeMs(header, savedAtMs);
    return batches.isEmpty()
        ? ownMs
        : Math.max(ownMs, batches.get(batches.size() - 1).datedBeforeMs());
  }

  /** The answer that an earlier batch with this idempotency key settles. */
  public Optional<Receipt> receiptFor(Batch.Identity identity) {
    StoredBatch stored = batches.withKeyOf(identity);
    if (stored == null) {
      return Optional.empty();
    }
    BatchCodec.Header header = stored.header();
    return Optional.of(
        identity.equals(header.identity())
            ? new Receipt.Saved(
                stored.firstPublicSeq(), stored.count(), stored.savedAtMs(), header.shiftMs())
            : new Receipt.KeyReused(stored.count()));
  }

  /** Whether it does not hold this batch, which would not have expired. */
  public boolean lacks(SavedBatch batch) {
    int index = countWhile(stored -> stored.firstPublicSeq() <= batch.firstSeq()) - 1;
    if (batch.savedAtMs() <= expiredThroughMs || index < 0) {
      return batch.savedAtMs() > expiredThroughMs;
    }
    StoredBatch stored = batches.get(index);
    var receipt = new Receipt.Saved(stored.firstPublicSeq(), stored.count(), stored.savedAtMs(), 0);
    return !batch.equals(SavedBatch.of(receipt, stored.header().identity()));
  }

  /** When the last batch before this instant was saved, even if it has expired. */
  public long lastSavedBefore(long timeMs) {
    int count = countWhile(stored -> stored.savedAtMs() < timeMs);
    return count == 0 ? expiredThroughMs : batches.get(count - 1).savedAtMs();
  }

  /** The event with this number, unless it has expired. */
  public @Nullable SavedEvent get(long seq) {
    if (seq < firstSeq()) {
      return null;
    }
    StoredBatch stored = holding(seq);
    int row = (int) (seq - stored.firstSeq());
    return new SavedEvent(seq, stored.savedAtMs(), read(stored, row, row + 1)[0]);
  }

  /** An event that is held, with the columns of its own batch. */
  public Original original(long seq) {
    StoredBatch stored = holding(seq);
    int row = (int) (seq - stored.firstSeq());
    return new Original(
        stored.version().schema,
        readAsSaved(stored, row, row + 1)[0],
        stored.header().shiftMs(),
        batches.agedFromMs(batches.indexOf(seq)));
  }

  /** Visits those of a range of numbers, which must lie in one batch. */
  public void forEachOriginal(long fromSeq, long untilSeq, ObjLongConsumer<Original> visitor) {
    StoredBatch stored = holding(fromSeq);
    long shiftMs = stored.header().shiftMs();
    long agedMs = batches.agedFromMs(batches.indexOf(fromSeq));
    for (long seq = fromSeq; seq < untilSeq; seq++) {
      int row = (int) (seq - stored.firstSeq());
      Event event = readAsSaved(stored, row, row + 1)[0];
      visitor.accept(new Original(stored.version().schema, event, shiftMs, agedMs), seq);
    }
  }

  /** The batch of an event that is held. */
  public Held batchHolding(long seq) {
    StoredBatch stored = holding(seq);
    BatchCodec.Header header = stored.header();
    return new Held(
        stored.stream(),
        stored.firstSeq(),
        header.identity(),
        new Receipt.Saved(
            stored.firstPublicSeq(), stored.count(), stored.savedAtMs(), header.shiftMs()),
        batches.agedFromMs(batches.indexOf(seq)));
  }

  /** The columns of a batch, from its encoding of them. */
  public Schema columnsOf(byte[] encodedStream) {
    return versions.of(encodedStream).schema;
  }

  /** The first event whose age counts from this instant or a later one. */
  public long firstAgedFrom(long timeMs) {
    int index =
        countWhile(stored -> batches.agedFromMs(batches.indexOf(stored.firstSeq())) < timeMs);
    return index < batches.size() ? batches.get(index).firstSeq() : nextSeq;
  }

  /** The event's time, without decoding it. It is {@link Time#MAX_TIME} once it has expired. */
  public long timeOf(long seq) {
    if (seq < firstSeq()) {
      return Time.MAX_TIME;
    }
    StoredBatch stored = holding(seq);
    return load(stored).timeMs(body, (int) (seq - stored.firstSeq()));
  }

  /**
   * About what the event takes with all its columns, without decoding it. The time to decode it and
   * its size on a link both grow with that.
   */
  public int bytesOf(long seq) {
    if (seq < firstSeq()) {
      return 0;
    }
    StoredBatch stored = holding(seq);
    return stored.mostRestBytes() <= SHORT_REST_BYTES
        ? stored.mostEventBytes()
        : stored.version().fixedBytes()
            + load(stored).restBytes(body, (int) (seq - stored.firstSeq()));
  }

  /** Whether no event takes more than a call record. */
  public boolean hasOnlyOrdinaryEvents() {
    return mostEventBytes <= ORDINARY_BYTES;
  }

  /** Whether these events together take more than so many bytes, by {@link #bytesOf}. */
  public boolean exceed(LongList seqs, long bytes) {
    if ((long) seqs.size() * mostEventBytes <= bytes) {
      return false;
    }
    long most = 0;
    for (int i = 0; i < seqs.size() && !batches.isEmpty(); i++) {
      most += batches.get(batches.indexOf(seqs.getLong(i))).mostEventBytes();
    }
    long sum = 0;
    for (int i = 0; most > bytes && sum <= bytes && i < seqs.size(); i++) {
      sum += bytesOf(seqs.getLong(i));
    }
    return sum > bytes;
  }

  /** The event as a row of this type, unless it has expired or is of another stream. */
  public @Nullable SavedEvent get(Schema rows, long seq) {
    StoredBatch stored = seq < firstSeq() ? null : holding(seq);
    if (stored == null || !rows.reads(stored.stream())) {
      return null;
    }
    int row = (int) (seq - stored.firstSeq());
    return new SavedEvent(
        seq, stored.savedAtMs(), rows.rowOf(stored.stream(), read(stored, row, row + 1)[0]));
  }

  /** Brings these events into the processor's cache. */
  public void prefetch(LongList seqs) {
    batches.prefetch(seqs);
  }

  /** Visits a stream's events in a range of numbers, for as long as the visitor returns true. */
  public void scan(Schema stream, long fromSeq, long untilSeq, Predicate<SavedEvent> visitor) {
    scan(stream, fromSeq, untilSeq, Time.MAX_TIME, visitor);
  }

  /** The same, but passes over the batches of which no event precedes {@code untilMs}. */
  public void scan(
      Schema stream, long fromSeq, long untilSeq, long untilMs, Predicate<SavedEvent> visitor) {
    for (int i = batches.indexOf(fromSeq);
        i < batches.size() && batches.get(i).firstSeq() < untilSeq;
        i++) {
      StoredBatch stored = batches.get(i);
      if (!stream.reads(stored.stream())
          || Math.min(stored.oldestMs(), stored.savedAtMs()) >= untilMs) {
        continue;
      }
      long seq = Math.max(fromSeq, stored.firstSeq());
      long endSeq = Math.min(untilSeq, stored.firstSeq() + stored.count());
      while (seq < endSeq) {
        int row = (int) (seq - stored.firstSeq());
        long rows = Math.min(ROWS_PER_READ, stored.rowsIn(BYTES_PER_READ));
        for (Event event : read(stored, row, row + (int) Math.min(rows, endSeq - seq))) {
          if (!visitor.test(
              new SavedEvent(seq++, stored.savedAtMs(), stream.rowOf(stored.stream(), event)))) {
            return;
          }
        }
      }
    }
  }

  /**
   * Visits a stream's events in a range of numbers a block at a time, for as long as the visitor
   * returns true. The values of other columns than these may be missing.
   */
  public void scanBlocks(
      Schema stream, BitSet columns, long fromSeq, long untilSeq, Predicate<SavedBlock> visitor) {
    SavedBlock block = new SavedBlock(site);
    PackedScan packing = null;
    for (int i = batches.indexOf(fromSeq);
        i < batches.size() && batches.firstSeq(i) < untilSeq;
        i++) {
      StoredBatch stored = batches.get(i);
      boolean asSaved =
          stream.join() == null
              && stored.version().isCurrent()
              && stored.version().width() == stream.columns().size();
      int row = (int) Math.max(0, fromSeq - stored.firstSeq());
      int endRow =
          stream.reads(stored.stream())
              ? (int) Math.min(stored.count(), untilSeq - stored.firstSeq())
              : 0;
      while (row < endRow) {
        if (!block.hasRoom(asSaved) || block.size() >= stored.rowsIn(BYTES_PER_READ)) {
          if (!visitor.test(block)) {
            return;
          }
          block.clear();
        }
        long room = Math.min(SavedBlock.MOST_ROWS, stored.rowsIn(BYTES_PER_READ)) - block.size();
        int untilRow = (int) Math.min(endRow, row + room);
        long seq = stored.firstSeq() + row;
        if (asSaved) {
          packing =
              packing != null ? packing : PackedScan.of(site, stored.version(), columns, lists);
          load(stored).unpack(body, row, untilRow, packing.columns(), packing.rows());
          block.addNew(packing.rows(), packing.hidden(), seq, stored.savedAtMs());
        } else {
          for (Event event : read(stored, row, untilRow)) {
            block.add(
                new SavedEvent(seq++, stored.savedAtMs(), stream.rowOf(stored.stream(), event)));
          }
        }
        row = untilRow;
      }
    }
    if (block.size() > 0) {
      var unused = visitor.test(block);
    }
  }

  /**
   * A stream's first events from a public number on, under their public numbers. The page ends
   * where their columns change, or when it has grown large.
   */
  public EventPage page(String stream, long fromSeq, int limit) {
    List<SavedEvent> events = new ArrayList<>();
    Schema columns = new Schema(stream, List.of());
    int first = Math.max(0, countWhile(stored -> stored.firstPublicSeq() <= fromSeq) - 1);
    long bytesLeft = BYTES_PER_PAGE;
    for (int i = first; i < batches.size() && events.size() < limit && bytesLeft > 0; i++) {
      StoredBatch stored = batches.get(i);
      long seq = Math.max(fromSeq, stored.firstPublicSeq());
      int count =
          (int)
              Math.max(
                  0,
                  Math.min(limit - events.size(), stored.firstPublicSeq() + stored.count() - seq));
      if (!stream.equals(stored.stream()) || count == 0) {
        continue;
      }
      if (!events.isEmpty() && !columns.equals(stored.version().shown())) {
        break;
      }
      columns = stored.version().shown();
      int row = (int) (seq - stored.firstPublicSeq());
      int taken = 0;
      for (; taken < count && bytesLeft > 0; taken++) {
        bytesLeft -= bytesOf(stored.firstSeq() + row + taken);
      }
      for (Event event : readAsSaved(stored, row, row + taken)) {
        events.add(new SavedEvent(seq++, stored.savedAtMs(), stored.version().toShown(event)));
      }
    }
    return new EventPage(columns, events);
  }

  /** The page of some events that were saved with these columns, and are no longer held here. */
  public EventPage asShown(byte[] encodedStream, List<SavedEvent> saved) {
    StreamVersions.Version version = versions.of(encodedStream);
    return new EventPage(
        version.shown(),
        saved.stream()
            .map(it -> new SavedEvent(it.seq(), it.savedAtMs(), version.toShown(it.event())))
            .toList());
  }

  /** The number of the first event that was saved after this instant. */
  public long firstSavedAfter(long timeMs) {
    int index = countWhile(stored -> stored.savedAtMs() <= timeMs);
    return index < batches.size() ? batches.get(index).firstSeq() : nextSeq;
  }

  /** No event that is dated from this instant on has a lower number than the one returned. */
  public long firstDatedFrom(long timeMs) {
    int index = countWhile(stored -> stored.datedBeforeMs() <= timeMs);
    return index < batches.size() ? batches.get(index).firstSeq() : nextSeq;
  }

  /** The first number in a range whose batch has an event from this instant on, or else its end. */
  public long firstReaching(long timeMs, long fromSeq, long untilSeq) {
    for (int i = batches.indexOf(fromSeq);
        i < batches.size() && batches.firstSeq(i) < untilSeq;
        i++) {
      if (batches.get(i).header().newestMs() >= timeMs) {
        return Math.max(fromSeq, batches.firstSeq(i));
      }
    }
    return untilSeq;
  }

  /** The time of the last batch's newest event. */
  public long lastDatedMs() {
    return batches.isEmpty() ? Time.MIN_TIME : batches.get(batches.size() - 1).header().newestMs();
  }

  /** This event and all earlier ones are dated before the instant returned. */
  public long datedBeforeMs(long seq) {
    return batches.get(batches.indexOf(seq)).datedBeforeMs();
  }

  /** Of the events before this number, none after the one returned is dated by this instant. */
  public long lastDatedBy(long timeMs, long beforeSeq) {
    int index = batches.indexOf(beforeSeq - 1);
    while (index > 0 && batches.get(index).oldestMs() > timeMs) {
      index--;
    }
    return Math.min(beforeSeq, batches.get(index).firstSeq() + batches.get(index).count()) - 1;
  }

  /** The number of the first held event whose public number is no lower than this. */
  public long firstFromPublic(long publicSeq) {
    int index = countWhile(stored -> stored.firstPublicSeq() + stored.count() <= publicSeq);
    return index == batches.size()
        ? nextSeq
        : batches.get(index).firstSeq()
            + Math.max(0, publicSeq - batches.get(index).firstPublicSeq());
  }

  /** No event that was saved in this span is older than the instant returned. */
  public long oldestSavedIn(long afterMs, long untilMs) {
    long oldestMs = oldestSavedIn(afterMs, untilMs, (stream, timeMs) -> timeMs);
    return afterMs < expiredThroughMs
        ? oldestMs - Lateness.extraMs(versions.current(), afterMs)
        : oldestMs;
  }

  /** The same for times that are dated {@linkplain Schema#asUsualMs as usual}. */
  public long oldestSavedIn(long afterMs, long untilMs, Dating dating) {
    long oldestMs =
        afterMs < expiredThroughMs
            ? expiredAges.oldestSavedIn(afterMs, untilMs, dating)
            : Time.MAX_TIME;
    for (int i = batches.size() - 1; i >= 0 && batches.get(i).savedAtMs() > afterMs; i--) {
      if (batches.get(i).savedAtMs() <= untilMs) {
        oldestMs =
            Math.min(
                oldestMs, dating.asUsualMs(batches.get(i).stream(), batches.get(i).oldestMs()));
      }
    }
    return oldestMs;
  }

  /** What {@link #oldestSavedIn} knows of the expired events, if anything, for the next process. */
  public byte @Nullable [] expiredAges() {
    return expiredAges.encode();
  }

  /** Call it before any event expires. */
  public void recallExpiredAges(byte[] encoded) {
    expiredAges.recall(encoded);
  }

  /**
   * No event of the stream from this instant on has expired, unless it was dated wrongly: further
   * ahead of its saving than the time has leapt since.
   */
  public long keptFromMs(Schema stream) {
    return stream.sources().stream()
        .mapToLong(it -> lastExpired.endMs(it.name()))
        .max()
        .orElseThrow();
  }

  /** Time has leapt to this instant, perhaps wrongly. The batches grow no older by that. */
  public void discountLeap(long leapMs, long toMs) {
    if (leapMs > 0) {
      lastSaved.discountLeap(leapMs, toMs);
      lastExpired.discountLeap(leapMs, toMs);
      batches.changeAges(fromMs -> LastBatches.afterLeap(fromMs, leapMs, toMs));
    }
  }

  public void expireBefore(long savedAtMs) {
    expireBefore(savedAtMs, Long.MAX_VALUE);
  }

  /** The same, but keeps the events from a number on. */
  public void expireBefore(long savedAtMs, long keptSeq) {
    int count = 0;
    while (count < batches.size()
        && batches.agedFromMs(count) < savedAtMs
        && batches.firstSeq(count) + batches.get(count).count() <= keptSeq) {
      count++;
    }
    boolean hasLateStream =
        count > 0
            && versions.current().stream().anyMatch(it -> !it.lateness().equals(Lateness.USUAL));
    for (int i = 0; i < count; i++) {
      StoredBatch stored = batches.get(i);
      BatchCodec.Header header = stored.header();
      expiredThroughMs = stored.savedAtMs();
      if (hasLateStream) {
        expiredAges.add(stored.stream(), expiredThroughMs, stored.oldestMs());
      } else {
        expiredAges.forgetThrough(expiredThroughMs);
      }
      lastExpired.add(
          stored.stream(), batches.agedFromMs(i), ownDatedBeforeMs(header, stored.savedAtMs()));
    }
    batches.removeFirst(count);
    tape.discardBefore(batches.isEmpty() ? tape.end() : batches.get(0).position());
  }

  private Event[] read(StoredBatch stored, int fromRow, int untilRow) {
    Event[] events = readAsSaved(stored, fromRow, untilRow);
    for (int i = 0; i < events.length; i++) {
      events[i] = asRulesSee(stored.version(), stored.firstSeq() + fromRow + i, events[i]);
    }
    return events;
  }

  private Event asRulesSee(StreamVersions.Version version, long seq, Event saved) {
    Event event = version.toCurrent(saved);
    Schema withTests = version.withTests();
    return lists == null || withTests == null ? event : lists.answering(withTests, seq, event);
  }

  /** Turns events with these columns into what rules would see if they were saved now. */
  public UnaryOperator<Event> preview(Schema stream) {
    StreamVersions.Version version = versions.of(StreamVersions.encode(stream));
    return event -> asRulesSee(version, nextSeq, event);
  }

  private Event[] readAsSaved(StoredBatch stored, int fromRow, int untilRow) {
    BitSet columns = stored.version().allColumns;
    if (unpacked.columns() != columns.length()) {
      unpacked = new PackedEvents(site, columns.length(), 0);
    }
    unpacked.clear();
    load(stored).unpack(body, fromRow, untilRow, columns, unpacked);
    Event[] events = new Event[unpacked.size()];
    for (int row = 0; row < events.length; row++) {
      events[row] = unpacked.get(row);
    }
    return events;
  }

  /** The batch's layout. It and {@link #body} hold until another is loaded. */
  @SuppressWarnings("ReferenceEquality")
  private RowLayout load(StoredBatch stored) {
    if (loaded != stored) {
      layout.load(new ByteReader(stored.head(), stored.layoutOffset()));
      loaded = stored;
    }
    return layout;
  }

  private void readLoaded(int offset, byte[] target, int length) {
    tape.read(Objects.requireNonNull(loaded).position() + offset, target, length);
  }

  /** Past the last batch lie other bytes of the tape, which might pass for an event. */
  private StoredBatch holding(long seq) {
    return batches.get(batches.indexOf(Objects.checkIndex(seq, nextSeq)));
  }

  /** The length of the prefix of batches that pass a test which only a prefix passes. */
  private int countWhile(Predicate<StoredBatch> test) {
    int high = batches.size();
    int low = high;
    // Most searches end among the newest batches, so this one gallops back from there.
    for (int step = 1; low > 0 && !test.test(batches.get(low - 1)); step *= 2) {
      high = low - 1;
      low = Math.max(0, low - step);
    }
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
