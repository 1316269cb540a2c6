package dev.insitu.site.ids;

import dev.insitu.ingest.Rejections;
import dev.insitu.ingest.RowId;
import dev.insitu.ingest.RowMarks;
import dev.insitu.ingest.RowNotes;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Schema;
import dev.insitu.site.archive.SortedStore;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.EncodedEvents;
import dev.insitu.site.log.Entry;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.store.EventStore;
import dev.insitu.site.store.Heir;
import dev.insitu.site.store.PagedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The ids of a site's saved events. Those of the last hour are made from the log's batches, which
 * outlast them, so a replay makes them again. A late stream has {@link OldIds} besides.
 *
 * <p>A proposer {@linkplain #sift sifts} a batch against all that it has applied. As the entry is
 * applied, each member {@linkplain #check checks} only the events that were saved after that. They
 * all follow the proposer's last checkpoint, so members agree wherever they began to replay.
 */
public final class SavedIds {
  private static final long FOUND_MS = Time.REMEMBERED_MS + IdTerm.SLACK_MS;

  private final EventStore store;
  private final PagedLog pages;
  private final IdLimits limits;
  private final Map<String, StreamIds> byStream = new TreeMap<>();
  private final SortedStore archived;
  private final Map<String, OldIds> oldByStream = new TreeMap<>();
  private final KeptReceipts receipts;
  private Map<String, List<String>> uniqueByStream = Map.of();
  private List<Schema> streams = List.of();
  private long catalogVersion;

  /** The ids of the events before it are gone. */
  private long firstSeq;

  /** Those events are dated before this instant. */
  private long forgottenMs;

  private long incarnationMs = Time.MIN_TIME;
  private long confirmedMs = Time.MAX_TIME;

  /** Takes the repeats out of one batch. Entries may be applied between its steps. */
  public interface Sifter {
    /** Goes through at most so many further rows, and returns how many. */
    default int sift(int mostRows) {
      return 0;
    }

    /** It is empty while rows are left. */
    Optional<Entry.Offer> offer();

    static Sifter of(Entry.Offer offer) {
      return () -> Optional.of(offer);
    }
  }

  /** A batch that has passed the {@link #check}. */
  public static final class Checked {
    private static final Checked WITHOUT_IDS = new Checked(null, new long[0]);

    private final @Nullable Rows rows;
    private final long[] hashes;

    private Checked(@Nullable Rows rows, long[] hashes) {
      this.rows = rows;
      this.hashes = hashes;
    }
  }

  public SavedIds(EventStore store, PagedLog pages, SortedStore archived, IdLimits limits) {
    this.store = store;
    this.archived = archived;
    this.pages = pages;
    this.limits = limits;
    this.receipts = new KeptReceipts(pages);
    this.firstSeq = store.nextSeq();
    this.forgottenMs =
        firstSeq == 0 ? Time.MIN_TIME : store.lastSavedBefore(Time.MAX_TIME) + Time.EARLIEST_MS + 1;
    pages.discardBefore(pages.end());
    OldIds.streamsIn(archived).forEach(this::oldIdsOf);
  }

  private OldIds oldIdsOf(String stream) {
    return oldByStream.computeIfAbsent(
        stream, name -> new OldIds(name, archived, pages, store, idsOf(name), limits));
  }

  /** Those that must be shown the events before their ids are forgotten here. */
  public List<Heir> heirs(long closedMs) {
    if (new IdTerm(Lateness.USUAL, closedMs, confirmedMs).hasOldDoubts()) {
      streams.forEach(this::keepOldIdsOf);
    }
    List<Heir> heirs = new ArrayList<>(0);
    for (OldIds old : oldByStream.values()) {
      if (isNeeded(old, closedMs)) {
        old.skipTo(idsOf(old.stream).firstSeq(), forgottenMs, termOf(old.stream, closedMs));
        heirs.add(old);
      }
    }
    return heirs;
  }

  private void keepOldIdsOf(Schema stream) {
    if (!oldByStream.containsKey(stream.name())) {
      oldIdsOf(stream.name()).adopt(stream);
      oldIdsOf(stream.name()).enter(incarnationMs);
    }
  }

  private boolean isNeeded(OldIds old, long closedMs) {
    return old.isNeeded(termOf(old.stream, closedMs));
  }

  /**
   * The site has heard of all changes of a lateness before this instant. With {@link
   * Time#MAX_TIME}, nothing is kept for any other.
   */
  public void confirm(long atMs) {
    confirmedMs = atMs;
  }

  /** Call it at each checkpoint. */
  public void enter(long incarnationSinceMs) {
    incarnationMs = incarnationSinceMs;
    oldByStream.values().forEach(old -> old.enter(incarnationSinceMs));
  }

  private IdTerm termOf(String stream, long closedMs) {
    return new IdTerm(
        Schema.named(stream, streams).map(Schema::lateness).orElse(Lateness.USUAL),
        closedMs,
        confirmedMs);
  }

  public void adopt(Message.Catalog catalog) {
    catalogVersion = catalog.version();
    streams = catalog.streams();
    for (Schema stream : streams) {
      if (oldByStream.containsKey(stream.name())) {
        oldIdsOf(stream.name()).adopt(stream);
      } else if (!stream.lateness().equals(Lateness.USUAL)) {
        keepOldIdsOf(stream);
      }
    }
    uniqueByStream =
        catalog.streams().stream()
            .filter(stream -> !stream.unique().isEmpty())
            .collect(Collectors.toMap(Schema::name, Schema::unique));
  }

  /** About how many it holds. */
  public long size() {
    return byStream.values().stream().mapToLong(StreamIds::size).sum()
        + oldByStream.values().stream().mapToLong(OldIds::size).sum();
  }

  /** What it counts toward the budget for things that lie outside the heap. */
  public long shelvedBytes() {
    return receipts.shelvedBytes();
  }

  public long heldBytes() {
    return pages.heldBytes()
        + receipts.heldBytes()
        + receipts.slotBytes()
        + byStream.values().stream().mapToLong(StreamIds::heldBytes).sum();
  }

  /** Finds what to propose for a batch from {@link BatchCodec#encode}, whose key is new. */
  public Sifter sift(byte[] offered, long closedMs) {
    RowNotes notes = BatchCodec.notesOf(offered);
    byte[] batch = BatchCodec.withoutNotes(offered);
    Rows rows = rowsWithIds(batch, notes.marks());
    if (rows == null && notes.hasUntimelyRows()) {
      return Sifter.of(new Entry.Answered(new Receipt.Overtaken()));
    }
    rows = rows == null ? rowsOfDoubtfulKey(batch, notes.marks()) : rows;
    if (rows == null) {
      Receipt.Skipped skipped = new Receipt.Skipped(0, notes.rejected());
      return Sifter.of(
          new Entry.Fresh(
              batch, notes.rejected().isEmpty() ? null : sifting(RowMarks.NONE, skipped)));
    } else if (rows.lackUniqueColumn()) {
      return Sifter.of(new Entry.Answered(new Receipt.Overtaken()));
    }
    return sift(batch, rows, notes, closedMs);
  }

  private Sifter sift(byte[] batch, Rows rows, RowNotes notes, long closedMs) {
    Sieve sieve =
        new Sieve(
            rows,
            notes,
            idsOf(rows),
            oldByStream.get(rows.stream().name()),
            store,
            termOf(rows.stream().name(), closedMs));
    boolean passesBadRows = notes.skipsBadRows() || rows.events().header().bookmark() != null;
    Entry.Sifting start = sifting(RowMarks.NONE, Receipt.Skipped.NONE);
    return new Sifter() {
      @Override
      public int sift(int mostRows) {
        return sieve.run(passesBadRows, mostRows);
      }

      @Override
      public Optional<Entry.Offer> offer() {
        return sieve.isDone(passesBadRows)
            ? Optional.of(offerOf(batch, rows, notes, sieve, start))
            : Optional.empty();
      }
    };
  }

  private static Entry.Offer offerOf(
      byte[] batch, Rows rows, RowNotes notes, Sieve sieve, Entry.Sifting start) {
    Rejections rejected = notes.rejected().with(sieve.rejected);
    if (!rejected.isEmpty() && !notes.skipsBadRows()) {
      return new Entry.Answered(new Receipt.Refused(rejected));
    }
    return new Entry.Fresh(
        sieve.fresh.cardinality() == rows.size()
            ? batch
            : rows.events().encodeOnly(sieve.fresh, rows.stream()),
        new Entry.Sifting(
            start.checkedSeq(),
            start.catalogVersion(),
            rows.marks().select(sieve.fresh, !rows.isUnique()),
            new Receipt.Skipped(sieve.repeats, rejected)));
  }

  private Entry.Sifting sifting(RowMarks marks, Receipt.Skipped skipped) {
    return new Entry.Sifting(store.nextSeq(), catalogVersion, marks, skipped);
  }

  /** It is empty if the batch must be sifted again, since its proposer was behind. */
  public Optional<Checked> check(Entry.Fresh offer) {
    Entry.Sifting sifting = offer.sifting();
    Rows rows = rowsWithIds(offer.batch(), sifting == null ? RowMarks.NONE : sifting.marks());
    if (rows == null) {
      return Optional.of(Checked.WITHOUT_IDS);
    } else if (sifting == null
        || sifting.catalogVersion() != catalogVersion
        || sifting.checkedSeq() < firstSeq
        || rows.lackUniqueColumn()) {
      return Optional.empty();
    }
    long[] hashes = rows.hashes();
    long fromSeq = sifting.checkedSeq();
    StreamIds saved = idsOf(rows);
    for (int row = 0; row < hashes.length && fromSeq < store.nextSeq(); row++) {
      if (isSaved(saved, rows, row, hashes[row], fromSeq)) {
        return Optional.empty();
      }
    }
    return Optional.of(new Checked(rows, hashes));
  }

  private boolean isSaved(StreamIds saved, Rows rows, int row, long hash, long fromSeq) {
    if (!rows.isUnique()) {
      RowId id = rows.marks().id(row);
      return id != null && saved.find(id, fromSeq, -1) >= 0;
    }
    return saved.anyUnique(
        hash,
        fromSeq,
        -1,
        seq -> {
          EventStore.Original earlier = store.original(seq);
          return rows.sharesId(rows.get(row), earlier.stream(), earlier.event());
        });
  }

  /** The batch's events are saved under the numbers from this one on. */
  public void add(Checked batch, long seq) {
    if (batch.rows != null && batch.hashes.length > 0) {
      idsOf(batch.rows).add(batch.rows, batch.hashes, seq);
    }
  }

  /** Remembers the answer to a batch that has skipped rows, after the checkpoint of this epoch. */
  public void keep(String stream, Batch.Identity identity, Receipt.Saved receipt, long epoch) {
    receipts.add(
        new KeptReceipts.Origin(stream, identity, store.nextSeq() - receipt.count()),
        receipt,
        epoch);
  }

  public Optional<Receipt> receiptFor(Batch.Identity identity) {
    return receipts.receiptFor(identity);
  }

  /**
   * The same for the batches of late streams that are over an hour old. Only a proposer may ask.
   */
  public Optional<Receipt> oldReceiptFor(Batch.Identity identity, long closedMs) {
    return oldByStream.values().stream()
        .flatMap(old -> old.receiptFor(identity, termOf(old.stream, closedMs)).stream())
        .findFirst();
  }

  /** A replay must not begin after this epoch's checkpoint, or it would miss a kept answer. */
  public long oldestEpoch() {
    return receipts.oldestEpoch();
  }

  /** See {@link EventStore#discountLeap}. */
  public void discountLeap(long leapMs, long toMs) {
    if (leapMs > 0) {
      receipts.discountLeap(leapMs, toMs);
      oldByStream.values().forEach(old -> old.discountLeap(leapMs, toMs));
    }
  }

  /** Its moments must follow from the log alone, and come before events expire. */
  public void expire(long closedMs) {
    long floorMs = closedMs - FOUND_MS;
    if (store.firstAgedFrom(floorMs) > firstSeq) {
      firstSeq = store.firstAgedFrom(floorMs);
      forgottenMs = floorMs + Time.EARLIEST_MS;
    }
    long position =
        receipts.expireBefore(
            floorMs,
            (origin, receipt, agedFromMs) -> {
              OldIds old = oldByStream.get(origin.stream());
              if (old != null && isNeeded(old, closedMs)) {
                old.keep(origin.identity(), receipt, origin.seq(), agedFromMs);
              }
            });
    for (Map.Entry<String, StreamIds> ids : byStream.entrySet()) {
      OldIds old = oldByStream.get(ids.getKey());
      long takenSeq = old != null && isNeeded(old, closedMs) ? old.agreedSeq() : Long.MAX_VALUE;
      position = Math.min(position, ids.getValue().forgetBefore(Math.min(firstSeq, takenSeq)));
    }
    pages.discardBefore(Math.min(pages.end(), position));
    oldByStream
        .values()
        .forEach(old -> old.expireBefore(termOf(old.stream, closedMs).foundFromMs()));
  }

  /** The rows of a batch without ids, if the site may have forgotten its idempotency key. */
  private @Nullable Rows rowsOfDoubtfulKey(byte[] batch, RowMarks marks) {
    if (oldByStream.isEmpty()) {
      return null;
    }
    EncodedEvents events = new EncodedEvents("", batch);
    Schema stream = store.columnsOf(events.encodedStream());
    OldIds old = oldByStream.get(stream.name());
    return old != null
            && events.header().identity() != null
            && old.mayHaveForgotten(events.header().oldestMs())
        ? new Rows(events, stream, List.of(), marks)
        : null;
  }

  private @Nullable Rows rowsWithIds(byte[] batch, RowMarks marks) {
    if (uniqueByStream.isEmpty() && !marks.hasIds()) {
      return null;
    }
    EncodedEvents events = new EncodedEvents("", batch);
    Schema stream = store.columnsOf(events.encodedStream());
    Rows rows =
        new Rows(events, stream, uniqueByStream.getOrDefault(stream.name(), List.of()), marks);
    return rows.haveIds() ? rows : null;
  }

  private StreamIds idsOf(Rows rows) {
    return idsOf(rows.stream().name());
  }

  private StreamIds idsOf(String stream) {
    return byStream.computeIfAbsent(stream, name -> new StreamIds(pages, limits, firstSeq));
  }
}
