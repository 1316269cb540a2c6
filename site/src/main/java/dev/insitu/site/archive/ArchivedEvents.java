package dev.insitu.site.archive;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.Event;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.site.store.EventStore;
import dev.insitu.site.store.LaneEvents;
import dev.insitu.site.store.SavedEvent;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A long lane's events. One that is still in the {@link EventStore} has all its columns, and an
 * older one those that were archived, unless it is among the {@link OldEvents}. Events from before
 * a FROM NOW are left out.
 */
public final class ArchivedEvents implements LaneEvents {
  /** If no old event is larger, each is taken to be as large as the largest. */
  private static final int GUESSED_BYTES = 2048;

  final Archive archive;
  final KeyReader reader;

  private final Archives owner;
  private final EventStore recent;
  private final long countsFromMs;
  private final boolean isLate;
  private Schema stream;

  /** The number of the first event that counts, once it is known. */
  private long firstCountedSeq;

  public ArchivedEvents(Archives owner, Lane lane, Message.Catalog catalog, long nowMs) {
    this.owner = owner;
    this.archive = owner.of(lane, catalog, nowMs);
    this.reader = new KeyReader(archive);
    this.recent = owner.recent;
    this.stream = lane.stream();
    this.isLate = lane.isLate();
    this.countsFromMs = lane.spec().countsFromMs();
    this.firstCountedSeq = countsFromMs == Time.MIN_TIME ? 0 : -1;
  }

  /** What it keeps in the heap. */
  public long heldBytes() {
    return reader.heldBytes();
  }

  /** The first number that the site's log still has. */
  long firstRecentSeq() {
    return recent.firstSeq();
  }

  public Archive archive() {
    return archive;
  }

  /** A list that has got an empty first version brings in no more candidates. */
  public void adopt(Lane lane, Message.Catalog catalog) {
    List<String> filled = ArchivedRows.filledOf(lane, catalog);
    if (!filled.equals(archive.rows().filled)) {
      archive.setRows(new ArchivedRows(owner.site, archive.rows().selection, filled));
    }
  }

  @Override
  public void update(Lane later) {
    stream = later.stream();
    if (!archive.rows().selection.equals(later.selection())) {
      archive.setRows(
          new ArchivedRows(
              owner.site, Objects.requireNonNull(later.selection()), archive.rows().filled));
    }
  }

  @Override
  public long firstSeq() {
    if (firstCountedSeq < 0) {
      long seq = searchSavedAfter(countsFromMs - 1);
      if (seq == recent.nextSeq() || archive.reselection() != null) {
        return seq;
      }
      firstCountedSeq = seq;
    }
    return Math.max(firstCountedSeq, archive.firstSeq());
  }

  @Override
  public @Nullable SavedEvent get(long seq) {
    if (isRecent(seq)) {
      return recent.get(stream, seq);
    }
    byte[] row = row(seq);
    return row == null ? null : archive.rows().decode(seq, row);
  }

  @Override
  public @Nullable SavedEvent whole(long seq) {
    SavedEvent kept = get(seq);
    if (kept == null || isRecent(seq) || !hasMoreColumnsElsewhere()) {
      return kept;
    }
    Event old = owner.old().find(stream, publicSeq(seq)).orElse(kept.event());
    List<Value> values = new ArrayList<>(kept.event().values());
    for (int column = 0; column < values.size(); column++) {
      if (!archive.rows().columns.get(column)) {
        values.set(column, old.value(column));
      }
    }
    return new SavedEvent(seq, kept.savedAtMs(), new Event(old.time(), old.site(), values));
  }

  private boolean hasMoreColumnsElsewhere() {
    return archive.rows().lacksColumns && owner.old().hasAnyOf(stream);
  }

  @Override
  public void prefetch(LongList seqs) {
    if (!seqs.isEmpty() && isRecent(seqs.getLong(seqs.size() - 1))) {
      recent.prefetch(seqs);
    }
  }

  @Override
  public int excessBytesOf(long seq) {
    return isRecent(seq) && recent.hasOnlyOrdinaryEvents()
        ? 0
        : LaneEvents.super.excessBytesOf(seq);
  }

  @Override
  public long timeOf(long seq) {
    if (isRecent(seq)) {
      return recent.timeOf(seq);
    }
    byte[] row = row(seq);
    return row == null ? Time.MAX_TIME : ArchivedRows.timeMs(row);
  }

  @Override
  public long publicSeq(long seq) {
    return isRecent(seq)
        ? recent.publicSeq(seq)
        : seq + ArchivedRows.publicOffset(Objects.requireNonNull(row(seq)));
  }

  @Override
  public int bytesOf(long seq) {
    if (isRecent(seq)) {
      return recent.bytesOf(seq);
    } else if (hasMoreColumnsElsewhere()) {
      SavedEvent saved = owner.old().mostEventBytes() <= GUESSED_BYTES ? null : whole(seq);
      return saved == null
          ? Math.min(GUESSED_BYTES, Math.max(owner.old().mostEventBytes(), archive.mostRowBytes()))
          : bytesOf(saved.event());
    } else if (archive.mostRowBytes() <= EventStore.ORDINARY_BYTES) {
      return archive.mostRowBytes();
    }
    byte[] row = row(seq);
    return row == null ? 0 : row.length;
  }

  private static int bytesOf(Event event) {
    ByteWriter out = new ByteWriter();
    event.values().forEach(out::writeValue);
    return out.size();
  }

  @Override
  public boolean exceed(LongList seqs, long bytes) {
    LongList inStore = new LongArrayList();
    long left = bytes;
    for (int i = 0; i < seqs.size() && left >= 0; i++) {
      if (isRecent(seqs.getLong(i))) {
        inStore.add(seqs.getLong(i));
      } else {
        left -= bytesOf(seqs.getLong(i));
      }
    }
    return left < 0 || recent.exceed(inStore, left);
  }

  /** In a replay, the archive and the histories also have events that the store has yet to get. */
  private boolean isRecent(long seq) {
    return seq >= recent.firstSeq() && seq < recent.nextSeq() && seq >= firstSeq();
  }

  private byte @Nullable [] row(long seq) {
    return seq < firstSeq() ? null : reader.row(seq);
  }

  /** It leaves out the events and the columns that no rule of the lane can need. */
  @Override
  public void scan(long fromSeq, long untilSeq, long untilMs, Predicate<SavedEvent> visitor) {
    long firstSeq = Math.max(fromSeq, firstSeq());
    boolean[] goesOn = {true};
    archive.scan(
        firstSeq,
        untilSeq,
        (seq, row) -> goesOn[0] = visitor.test(archive.rows().decode(seq, row)));
    if (goesOn[0] && archive.resumeSeq() < untilSeq) {
      recent.scan(stream, Math.max(firstSeq, archive.resumeSeq()), untilSeq, untilMs, visitor);
    }
  }

  @Override
  public long firstDatedFrom(long timeMs) {
    long seq = Math.max(firstSeq(), archive.firstDatedFrom(timeMs));
    return seq < recent.firstSeq() ? seq : Math.max(seq, recent.firstDatedFrom(timeMs));
  }

  @Override
  public long firstSavedAfter(long timeMs) {
    return Math.max(firstSeq(), searchSavedAfter(timeMs));
  }

  private long searchSavedAfter(long timeMs) {
    long high = recent.firstSavedAfter(timeMs);
    for (long low = high > recent.firstSeq() ? high : archive.firstSeq(); low < high; ) {
      long middle = (low + high) >>> 1;
      if (nextArchivedMs(middle) > timeMs) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return high;
  }

  @Override
  public long savedFromMs(long seq) {
    long archivedMs = nextArchivedMs(seq);
    long inStore = Math.max(seq, recent.firstSeq());
    if (archivedMs < Time.MAX_TIME) {
      return archivedMs;
    }
    return inStore < recent.nextSeq()
        ? Objects.requireNonNull(recent.get(inStore)).savedAtMs()
        : recent.lastSavedBefore(Time.MAX_TIME);
  }

  /** When the next event was saved of those that only the archive has, if there is one. */
  private long nextArchivedMs(long fromSeq) {
    long[] savedAtMs = {Time.MAX_TIME};
    archive.scan(
        fromSeq,
        recent.firstSeq(),
        (seq, row) -> {
          savedAtMs[0] = ArchivedRows.savedAtMs(row);
          return false;
        });
    return savedAtMs[0];
  }

  @Override
  public long keptFromMs() {
    return ifCounted(archive.keptFromMs());
  }

  @Override
  public long keptFromMs(Rule rule) {
    return ifCounted(rule.lists().isEmpty() ? archive.listlessFromMs() : archive.keptFromMs());
  }

  private long ifCounted(long keptFromMs) {
    return keptFromMs - 2 * Time.EARLIEST_MS < countsFromMs ? Time.MIN_TIME : keptFromMs;
  }

  @Override
  public long oldestSavedAfter(long timeMs) {
    long seq = firstSavedAfter(timeMs);
    if (seq >= recent.nextSeq()) {
      return Time.MAX_TIME;
    }
    if (isLate && seq > recent.firstSeq()) {
      return recent.oldestSavedIn(timeMs, Time.MAX_TIME);
    }
    long savedMs = savedFromMs(seq);
    return savedMs - Time.EVALUATED_MS - Lateness.extraMs(stream.sources(), savedMs);
  }
}
