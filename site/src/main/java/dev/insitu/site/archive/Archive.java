package dev.insitu.site.archive;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.protocol.catalog.Selection;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.site.archive.RowKeys.Table;
import dev.insitu.site.archive.SortedStore.Write;
import dev.insitu.site.list.SiteLists;
import dev.insitu.site.store.EventStore;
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
public final class Archive {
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
  private int mostRowBytes;
  private @Nullable Reselection reselection;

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
    keepsLookedUp = in.hasMore() && in.readVarInt() > 0;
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
    out.writeVarLong(keepsLookedUp ? 1 : 0);
    if (reselection != null) {
      reselection.write(out);
    }
    unwritten.add(Write.put(RowKeys.of(Table.ARCHIVES, id), out.toByteArray()));
    owner.commit(unwritten);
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

  // Filling.

  /** The number of the first event that it has not been shown. */
  long resumeSeq() {
    return resumeSeq;
  }

  /**
   * Returns those of the rows that are selected, and adds the new ones. No event may be left out.
   */
  long take(SavedBlock block, long offered) {
    Rule rule = rows().selection.rule();
    long selected = rows().selection.evaluator().relevant(block, offered);
    for (int row = first(selected); row < MOST_ROWS; row = next(selected, row)) {
      Event event = block.event(row);
      if (!rule.hasKey(event)) {
        selected &= ~(1L << row);
      } else if (block.seq(row) >= resumeSeq) {
        add(block.seq(row), block.savedAtMs(row), rule.keyOf(event), event);
      }
    }
    return selected;
  }

  private void add(long seq, long savedAtMs, String key, Event event) {
    if (savedAtMs - datedAtMs >= DATE_EVERY_MS) {
      datedAtMs = savedAtMs;
      dates.put(newestMs + 1, seq);
      ByteWriter date = new ByteWriter();
      date.writeSignedLong(newestMs + 1);
      unwritten.add(Write.put(RowKeys.and(ofDates, seq), date.toByteArray()));
    }
    put(seq, savedAtMs, owner.recent.publicSeq(seq) - seq, key, event);
    resumeSeq = seq + 1;
  }

  private void put(long seq, long savedAtMs, long publicOffset, String key, Event event) {
    byte[] row = rows().encode(savedAtMs, publicOffset, event, keepsLookedUp);
    unwritten.add(Write.put(RowKeys.and(byNumber, seq), row));
    unwritten.add(Write.put(keyOf(key, seq), row));
    newestMs = Math.max(newestMs, event.time());
    oldestMs = Math.min(oldestMs, savedAtMs);
    mostRowBytes = Math.max(mostRowBytes, row.length);
    deletions++;
  }

  /** All events before this number have been shown to it. Those that it took can be read now. */
  void markFilled(long untilSeq) {
    if (untilSeq > resumeSeq || !unwritten.isEmpty()) {
      resumeSeq = Math.max(resumeSeq, untilSeq);
      commit();
    }
  }

  long agreedSeq() {
    return agreedSeq;
  }

  /**
   * Takes what this member has not indexed yet of the events before this number. Every member must
   * call it at the same places in the log.
   */
  public void fillBefore(long untilSeq) {
    if (untilSeq <= agreedSeq) {
      return;
    }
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
    agreedSeq = untilSeq;
    commit();
  }

  // Selecting anew after a list's first filling.

  /** Call it before this archive is given any event. */
  void reselectFrom(Archive source, String list, long nowMs) {
    reselection = new Reselection(source.id, list, source.firstSeq, nowMs + Reselection.MOST_MS);
    newestMs = source.newestMs;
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
    NavigableMap<Long, byte[]> taken = new TreeMap<>();
    boolean canGoOn = nowMs < work.untilMs() && lists.hasFirstVersion(work.list());
    if (canGoOn) {
      source.scan(
          work.nextSeq(),
          firstSeq,
          (seq, row) -> {
            taken.put(seq, row);
            return taken.size() < Reselection.ROWS_PER_BEAT;
          });
    }
    taken.forEach(
        (seq, row) -> {
          Event event = rows().answeredAnew(seq, row, work.list(), lists);
          if (rows().selection.evaluator().isRelevant(event)) {
            put(
                seq,
                ArchivedRows.savedAtMs(row),
                ArchivedRows.publicOffset(row),
                rows().selection.rule().keyOf(event),
                event);
          }
        });
    if (taken.size() == Reselection.ROWS_PER_BEAT) {
      reselection = work.resumingAt(taken.lastKey() + 1);
    } else {
      reselection = null;
      firstSeq = Math.min(firstSeq, source.firstSeq);
      keptFromMs = canGoOn ? source.keptFromMs : keptFromMs;
      oldestMs = Time.MIN_TIME;
    }
    commit();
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

  private boolean expire(long seq, byte[] row) {
    long savedAtMs = ArchivedRows.savedAtMs(row);
    long agedFromMs = Math.max(savedAtMs, Math.min(leaptToMs, savedAtMs + leaptMs));
    if (agedFromMs < floorMs) {
      keptFromMs = Math.max(keptFromMs, floorMs + 2 * Time.EARLIEST_MS);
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
      dates.values().removeIf(first -> first >= seq);
      firstSeq = Math.min(firstSeq, seq);
      resumeSeq = seq;
      agreedSeq = Math.min(agreedSeq, seq);
      commit();
    }
  }

  void drop() {
    for (Table table : List.of(Table.ARCHIVES, Table.EVENTS, Table.EVENTS_BY_KEY, Table.DATES)) {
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
    if (fromSeq < untilSeq) {
      owner.store.scan(
          RowKeys.and(byNumber, fromSeq),
          RowKeys.and(byNumber, untilSeq),
          (key, row) -> visitor.visit(RowKeys.numberOf(key), row));
    }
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
