package dev.insitu.site.archive;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.protocol.catalog.Selection;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.rules.Event;
import dev.insitu.site.archive.RowKeys.Table;
import dev.insitu.site.archive.SortedStore.Write;
import dev.insitu.site.list.SiteLists;
import dev.insitu.site.store.EventStore;
import dev.insitu.site.store.Heir;
import dev.insitu.site.store.SavedBlock;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The events of one {@link Selection}, under the numbers that the site gave them. Each is stored
 * twice: by key, so that one read gives a key's window, and by number, for pushes, rescans and
 * expiry.
 */
public final class Archive implements Heir {
  private static final long DATE_EVERY_MS = 900_000;

  /** In one beat, so many more events may be deleted than were added. */
  private static final int SPARE_DELETIONS = 1024;

  private static final int MOST_UNWRITTEN = 4096;

  private static final int SAMPLES = 8;

  /** Visits an event's number and row, and returns whether to go on. */
  interface RowVisitor {
    boolean visit(long seq, byte[] row);
  }

  final long id;

  private final Archives owner;
  private final byte[] byNumber;
  private final byte[] byKey;
  private final byte[] ofDates;
  private final List<Write> unwritten = new ArrayList<>();

  /** By instant, a number before which all events are dated earlier. */
  private final NavigableMap<Long, Long> dates = new TreeMap<>();

  /** Null until a lane has asked for it. */
  private @Nullable ArchivedRows rows;

  // These are stored.
  private long firstSeq;
  private long resumeSeq;
  private long keptFromMs = Time.MIN_TIME;
  private long newestMs = Time.MIN_TIME;

  /** If it is before {@code keptFromMs}, all that lacks since was brought in by a list. */
  private long listlessFromMs = Time.MAX_TIME;

  private int mostRowBytes;
  private @Nullable Reselection reselection;
  private @Nullable Candidates candidates;

  /** Whether its rows also have the columns that a list's first version is to be asked about. */
  boolean keepsLookedUp;

  /**
   * Every member has been shown the events before this number. It follows from the log alone, while
   * {@code resumeSeq} also depends on how far this member has got with its index.
   */
  private long agreedSeq;

  /**
   * The events that have aged since before this instant have expired, even if they are still there.
   */
  private long floorMs = Time.MIN_TIME;

  // By this instant, time had leapt so far since the oldest event was saved.
  private long leaptToMs = Time.MIN_TIME;
  private long leaptMs;

  private boolean isNew;
  private long datedAtMs = Time.MIN_TIME;
  private int deletions;

  /** No event has aged since earlier, so nothing need be read until the floor passes it. */
  private long oldestMs = Time.MIN_TIME;

  Archive(Archives owner, long id) {
    this.owner = owner;
    this.id = id;
    this.byNumber = RowKeys.of(Table.EVENTS, id);
    this.byKey = RowKeys.of(Table.EVENTS_BY_KEY, id);
    this.ofDates = RowKeys.of(Table.DATES, id);
    byte[] stored = owner.store.get(RowKeys.of(Table.ARCHIVES, id));
    if (stored == null) {
      isNew = true;
      firstSeq = owner.recent.firstSeq();
      resumeSeq = firstSeq;
      agreedSeq = firstSeq;
      return;
    }
    ByteReader in = new ByteReader(stored);
    firstSeq = in.readSignedLong();
    resumeSeq = in.readSignedLong();
    keptFromMs = in.readSignedLong();
    newestMs = in.readSignedLong();
    mostRowBytes = (int) in.readSignedLong();
    floorMs = in.readSignedLong();
    leaptToMs = in.readSignedLong();
    leaptMs = in.readSignedLong();
    agreedSeq = in.hasMore() ? in.readSignedLong() : resumeSeq;
    int flags = in.hasMore() ? in.readVarInt() : 0;
    keepsLookedUp = (flags & 1) != 0;
    candidates = (flags & 2) == 0 ? null : Candidates.read(in, owner.store, id, unwritten);
    listlessFromMs = (flags & 4) == 0 ? Time.MAX_TIME : in.readSignedLong();
    reselection = in.hasMore() ? Reselection.read(in) : null;
    owner.store.scan(
        ofDates,
        RowKeys.after(ofDates),
        (key, row) -> {
          dates.put(new ByteReader(row).readSignedLong(), RowKeys.numberOf(key));
          return true;
        });
  }

  private void commit() {
    ByteWriter out = new ByteWriter();
    LongStream.of(
            firstSeq,
            resumeSeq,
            keptFromMs,
            newestMs,
            mostRowBytes,
            floorMs,
            leaptToMs,
            leaptMs,
            agreedSeq)
        .forEach(out::writeSignedLong);
    out.writeVarLong(
        (keepsLookedUp ? 1 : 0)
            + (candidates == null ? 0 : 2)
            + (listlessFromMs < keptFromMs ? 4 : 0));
    if (candidates != null) {
      candidates.write(out);
    }
    if (listlessFromMs < keptFromMs) {
      out.writeSignedLong(listlessFromMs);
    }
    if (reselection != null) {
      reselection.write(out);
    }
    unwritten.add(Write.put(RowKeys.of(Table.ARCHIVES, id), out.toByteArray()));
    owner.commit(unwritten);
    long excess = candidates == null ? 0 : candidates.beyond(owner.mostCandidates);
    if (candidates != null && excess > 0 && reselection == null) {
      candidates.dropOldest(excess, savedAtMs -> true);
      commit();
    }
  }

  /** Takes the selection as it is compiled for the latest streams. */
  void setRows(ArchivedRows latest) {
    rows = latest;
    if (isNew) {
      isNew = false;
      keptFromMs = owner.recent.keptFromMs(latest.selection.rule().stream());
      commit();
    }
  }

  ArchivedRows rows() {
    return Objects.requireNonNull(rows);
  }

  /** Begins to keep {@link Candidates} from this event on, if it needs them and has none. */
  public void keepCandidates(FeatureLevel level, long fromSeq, long wholeFromMs) {
    if (candidates == null && rows().widened != null && level.allows(FeatureLevel.V13)) {
      candidates = new Candidates(owner.store, id, unwritten, fromSeq, wholeFromMs);
      commit();
    }
  }

  @Nullable Candidates candidates() {
    return candidates;
  }

  // Filling.

  @Override
  public long resumeSeq() {
    return resumeSeq;
  }

  /**
   * Returns those of the rows that are selected, and adds the new ones. No event may be left out.
   */
  long take(SavedBlock block, long offered) {
    long selected = rows().selection.among(block, offered);
    Selection widened = rows().widened;
    long kept =
        candidates == null || widened == null
            ? selected
            : selected
                | widened.among(block, offered & ~selected & block.from(candidates.firstSeq));
    for (int row = first(kept); row < MOST_ROWS; row = next(kept, row)) {
      long seq = block.seq(row);
      if (seq >= resumeSeq) {
        boolean isSelected = (selected >>> row & 1) != 0;
        if (isSelected) {
          date(seq, block.savedAtMs(row));
        }
        put(
            seq,
            block.savedAtMs(row),
            owner.recent.publicSeq(seq) - seq,
            block.event(row),
            isSelected);
        resumeSeq = seq + 1;
      }
    }
    return selected;
  }

  private void date(long seq, long savedAtMs) {
    if (savedAtMs - datedAtMs >= DATE_EVERY_MS) {
      datedAtMs = savedAtMs;
      dates.put(newestMs + 1, seq);
      ByteWriter date = new ByteWriter();
      date.writeSignedLong(newestMs + 1);
      unwritten.add(Write.put(RowKeys.and(ofDates, seq), date.toByteArray()));
    }
  }

  private void put(long seq, long savedAtMs, long publicOffset, Event event, boolean isSelected) {
    byte[] row = rows().encode(savedAtMs, publicOffset, event, keepsLookedUp);
    deletions++;
    if (!isSelected) {
      Objects.requireNonNull(candidates).put(seq, row);
      return;
    }
    unwritten.add(Write.put(RowKeys.and(byNumber, seq), row));
    unwritten.add(Write.put(keyOf(rows().selection.rule().keyOf(event), seq), row));
    newestMs = Math.max(newestMs, event.time());
    oldestMs = Math.min(oldestMs, savedAtMs);
    mostRowBytes = Math.max(mostRowBytes, row.length);
  }

  /** All events before this number have been shown to it. Those that it took can be read now. */
  void markFilled(long untilSeq) {
    if (untilSeq > resumeSeq || !unwritten.isEmpty()) {
      resumeSeq = Math.max(resumeSeq, untilSeq);
      commit();
    }
  }

  @Override
  public long agreedSeq() {
    return agreedSeq;
  }

  @Override
  public void fillBefore(long untilSeq) {
    if (untilSeq > agreedSeq) {
      takeAllBefore(untilSeq);
      agreedSeq = untilSeq;
      commit();
    }
  }

  @Override
  public void takeBefore(long untilSeq) {
    takeAllBefore(untilSeq);
    commit();
  }

  private void takeAllBefore(long untilSeq) {
    if (resumeSeq < untilSeq) {
      owner.recent.scanBlocks(
          rows().selection.rule().stream(),
          rows().columns,
          resumeSeq,
          untilSeq,
          block -> {
            take(block, block.rows());
            if (unwritten.size() > MOST_UNWRITTEN) {
              commit();
            }
            return true;
          });
      resumeSeq = untilSeq;
    }
  }

  // Selecting anew after a list's first filling.

  /** Call it before this archive is given any event. */
  void reselectFrom(Archive source, List<String> lists, long nowMs) {
    reselection = new Reselection(source.id, lists, source.firstSeq, nowMs + Reselection.MOST_MS);
    newestMs =
        Math.max(
            source.newestMs,
            source.candidates == null ? Time.MIN_TIME : source.candidates.newestMs);
    leaptToMs = source.leaptToMs;
    leaptMs = source.leaptMs;
  }

  /** Null unless older events are yet to come. None of those can be read until all are here. */
  @Nullable Reselection reselection() {
    return reselection;
  }

  /**
   * Call it when a rule opens. A leader that has replayed its log meanwhile has taken more steps
   * than the other members.
   */
  public void finishReselection(SiteLists lists) {
    while (reselection != null) {
      reselect(lists, Time.MIN_TIME);
    }
  }

  /** Takes one beat's step. */
  public void reselect(SiteLists lists, long nowMs) {
    Reselection work = reselection;
    if (work == null) {
      return;
    }
    Archive source = owner.withId(work.source());
    boolean canGoOn =
        nowMs < work.untilMs()
            && rows().selection.readWith(work.lists()).stream()
                .filter(list -> work.lists().contains(list) || rows().filled.contains(list))
                .allMatch(lists::hasFirstVersion);
    reselection =
        canGoOn
            ? work.step(
                source,
                firstSeq,
                (seq, row) -> retake(seq, row, rows().answeredAnew(seq, row, work.lists(), lists)))
            : null;
    if (reselection == null) {
      long selectedFromMs = canGoOn ? source.keptFromMs : Time.MAX_TIME;
      long allFromMs =
          source.candidates == null
              ? Time.MAX_TIME
              : Math.max(selectedFromMs, source.candidates.keptFromMs);
      boolean brought = rows().selection.widenedByFilling(work.lists()).isPresent();
      firstSeq = Math.min(firstSeq, source.firstSeq);
      keptFromMs = Math.min(keptFromMs, brought ? allFromMs : selectedFromMs);
      listlessFromMs = canGoOn ? source.listlessFromMs() : Time.MAX_TIME;
      oldestMs = Time.MIN_TIME;
      if (candidates != null) {
        candidates.firstSeq = Math.min(candidates.firstSeq, firstSeq);
        candidates.keptFromMs = Math.min(candidates.keptFromMs, allFromMs);
      }
    }
    commit();
  }

  private void retake(long seq, byte[] row, Event event) {
    Selection widened = candidates == null ? null : rows().widened;
    boolean isSelected = rows().selection.evaluator().isRelevant(event);
    if (isSelected || (widened != null && widened.evaluator().isRelevant(event))) {
      put(seq, ArchivedRows.savedAtMs(row), ArchivedRows.publicOffset(row), event, isSelected);
    }
  }

  // Forgetting.

  /** As {@link EventStore#discountLeap}. */
  public void discountLeap(long leapMs, long toMs) {
    if (leapMs > 0 && toMs > leaptToMs) {
      leaptMs = leapMs + (leaptToMs > floorMs ? leaptMs : 0);
      leaptToMs = toMs;
      commit();
    }
  }

  /** Lets the events expire that were saved before this instant, and deletes a beat's share. */
  public void expireBefore(long savedAtMs) {
    floorMs = Math.max(floorMs, savedAtMs);
    deletions += SPARE_DELETIONS;
    if (candidates != null) {
      candidates.dropOldest(deletions, it -> agedFromMs(it) < floorMs);
      markFilled(resumeSeq);
    }
    if (oldestMs < floorMs) {
      oldestMs = Time.MAX_TIME;
      scan(firstSeq, resumeSeq, this::expire);
      while (!dates.isEmpty() && dates.firstEntry().getValue() < firstSeq) {
        unwritten.add(Write.delete(RowKeys.and(ofDates, dates.pollFirstEntry().getValue())));
      }
      commit();
    }
    deletions = 0;
  }

  private long agedFromMs(long savedAtMs) {
    return Math.max(savedAtMs, Math.min(leaptToMs, savedAtMs + leaptMs));
  }

  private boolean expire(long seq, byte[] row) {
    long agedFromMs = agedFromMs(ArchivedRows.savedAtMs(row));
    if (agedFromMs < floorMs) {
      keptFromMs = Math.max(keptFromMs, floorMs + 2 * Time.EARLIEST_MS);
      listlessFromMs = Math.max(listlessFromMs, floorMs + 2 * Time.EARLIEST_MS);
    }
    if (agedFromMs >= floorMs || deletions-- == 0) {
      oldestMs = agedFromMs;
      return false;
    }
    unwritten.add(Write.delete(RowKeys.and(byNumber, seq)));
    unwritten.add(
        Write.delete(keyOf(rows().selection.rule().keyOf(rows().decode(seq, row).event()), seq)));
    firstSeq = seq + 1;
    return true;
  }

  /** Forgets the events from this number on. It reads all rows, but only a loss calls for it. */
  void forgetFrom(long seq) {
    if (resumeSeq > seq) {
      owner.store.scan(
          byKey,
          RowKeys.after(byKey),
          (key, row) -> ~RowKeys.numberOf(key) < seq || unwritten.add(Write.delete(key)));
      unwritten.add(new Write(RowKeys.and(byNumber, seq), null, RowKeys.after(byNumber)));
      unwritten.add(new Write(RowKeys.and(ofDates, seq), null, RowKeys.after(ofDates)));
      if (candidates != null) {
        candidates.forgetFrom(seq);
      }
      dates.values().removeIf(first -> first >= seq);
      firstSeq = Math.min(firstSeq, seq);
      resumeSeq = seq;
      agreedSeq = Math.min(agreedSeq, seq);
      commit();
    }
  }

  void drop() {
    for (Table table :
        List.of(Table.ARCHIVES, Table.EVENTS, Table.EVENTS_BY_KEY, Table.DATES, Table.CANDIDATES)) {
      unwritten.add(Write.deleteAll(RowKeys.of(table, id)));
    }
    owner.commit(unwritten);
  }

  // Comparing.

  /** Its oldest event, and a few more that are spread evenly over the numbers. */
  public List<ArchiveSample> samples() {
    Set<ArchiveSample> samples = new LinkedHashSet<>();
    for (int i = 0; i < SAMPLES; i++) {
      scan(
          firstSeq + i * (resumeSeq - firstSeq) / SAMPLES,
          resumeSeq,
          (seq, row) -> {
            samples.add(new ArchiveSample(id, seq, ArchivedRows.savedAtMs(row)));
            return false;
          });
    }
    return List.copyOf(samples);
  }

  /** An event that has expired here, or is still to be taken, is not lacking. */
  boolean lacks(ArchiveSample sample) {
    return reselection == null
        && sample.seq() < Math.max(resumeSeq, owner.recent.firstSeq())
        && sample.savedAtMs() >= floorMs
        && row(sample.seq()) == null;
  }

  // Reading.

  long firstSeq() {
    return firstSeq;
  }

  /** No selected event from this instant on is missing. */
  long keptFromMs() {
    return keptFromMs;
  }

  /** The same for the events of a rule that tests no list. */
  long listlessFromMs() {
    return Math.min(listlessFromMs, keptFromMs);
  }

  long newestMs() {
    return newestMs;
  }

  int mostRowBytes() {
    return mostRowBytes;
  }

  /** No event that is dated from this instant on has a lower number than the one returned. */
  long firstDatedFrom(long timeMs) {
    Map.Entry<Long, Long> date = dates.floorEntry(timeMs);
    return timeMs > newestMs
        ? resumeSeq
        : date == null ? firstSeq : Math.max(firstSeq, date.getValue());
  }

  byte @Nullable [] row(long seq) {
    return owner.store.get(RowKeys.and(byNumber, seq));
  }

  void scan(long fromSeq, long untilSeq, RowVisitor visitor) {
    RowKeys.scan(owner.store, byNumber, fromSeq, untilSeq, visitor);
  }

  /** The highest number comes first. */
  void scanKey(String key, long fromSeq, long untilSeq, RowVisitor visitor) {
    if (fromSeq < untilSeq) {
      owner.store.scan(
          keyOf(key, untilSeq - 1),
          RowKeys.after(keyOf(key, fromSeq)),
          (name, row) -> visitor.visit(~RowKeys.numberOf(name), row));
    }
  }

  private byte[] keyOf(String key, long seq) {
    return RowKeys.and(RowKeys.and(byKey, key), ~seq);
  }
}
