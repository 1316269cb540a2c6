package dev.insitu.site.filter;

import static dev.insitu.site.index.SeqsByTime.cellOf;

import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.site.WorkSlice;
import dev.insitu.site.index.SeqsByTime;
import dev.insitu.site.lane.KeyHistory;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.store.SavedEvent;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The numbers of one key's events that one rule does not know, by time. Each event is read once to
 * be put here, and only so many in one report. So answering a pull takes time for the events that
 * are sent, and none for those that stay.
 */
public final class UnsentQueue {

  /** No earlier event is queued. */
  public final long fromMs;

  private final LaneCache cache;
  private final RuleState rule;
  private final String key;
  private final SeqsByTime queued = new SeqsByTime();
  private final NavigableMap<Long, LongList> cells = queued.cells;

  /** Events that the index has named and that are yet to be read, the next one last. */
  private final LongArrayList unread = new LongArrayList();

  // The index has been asked about the numbers from the first of these until just before the other.
  private long listedFromSeq;
  private long listedUntilSeq;

  public UnsentQueue(LaneCache cache, RuleState rule, String key, long fromMs) {
    this.cache = cache;
    this.rule = rule;
    this.key = key;
    this.fromMs = fromMs;
    this.listedFromSeq = cache.index().resumeSeq();
    this.listedUntilSeq = listedFromSeq;
  }

  /** Reads on, the newest events first, and returns whether the queue now has them all. */
  public boolean fill(WorkSlice slice) {
    list(listedUntilSeq, cache.index().resumeSeq());
    listedUntilSeq = cache.index().resumeSeq();
    long firstSeq = cache.index().firstSeqFrom(fromMs);
    while (!unread.isEmpty() || listedFromSeq > firstSeq) {
      if (slice.isOver()) {
        return false;
      } else if (unread.isEmpty()) {
        long untilSeq = listedFromSeq;
        listedFromSeq = cache.index().tableStartBefore(untilSeq);
        list(listedFromSeq, untilSeq);
      } else {
        read(unread.popLong(), slice);
      }
    }
    unread.trim();
    return true;
  }

  /**
   * Offers the events of a span, until one is refused. The anchor is near the first window end that
   * is in doubt. The events that may end that window come first, and then the window from its end
   * backward, since its last part may prove a hit already. The later ones follow.
   */
  public void drain(long firstMs, long anchorMs, long untilMs, Predicate<SavedEvent> taker) {
    NavigableMap<Long, LongList> later = cells.subMap(cellOf(anchorMs), true, untilMs, false);
    long nearUntilMs =
        later.isEmpty()
            ? anchorMs
            : Math.min(untilMs, Math.max(anchorMs + Time.GRAIN_MS, later.firstKey() + 1));
    if (drain(later.headMap(nearUntilMs, false), taker)
        && drain(cells.subMap(firstMs, true, cellOf(anchorMs), false).descendingMap(), taker)) {
      drain(later, taker);
    }
  }

  /** The first instant from which no event is queued up to the anchor. */
  public long emptyFromMs(long anchorMs) {
    Long cell = cells.lowerKey(cellOf(anchorMs));
    return cell == null ? fromMs : cell + SeqsByTime.CELL_MS;
  }

  /** The first instant, from about the anchor on, at which an event may be queued. */
  public long emptyUntilMs(long anchorMs) {
    return Objects.requireNonNullElse(cells.ceilingKey(cellOf(anchorMs)), Time.MAX_TIME);
  }

  private boolean drain(NavigableMap<Long, LongList> some, Predicate<SavedEvent> taker) {
    for (; !some.isEmpty(); some.pollFirstEntry()) {
      LongList seqs = some.firstEntry().getValue();
      for (; !seqs.isEmpty(); seqs.removeLong(seqs.size() - 1)) {
        SavedEvent saved = readUnlessKnown(seqs.getLong(seqs.size() - 1));
        if (saved != null && !taker.test(saved)) {
          return false;
        }
      }
    }
    return true;
  }

  private void list(long fromSeq, long untilSeq) {
    LongList seqs = cache.index().numbered(key, fromSeq, untilSeq);
    for (int i = seqs.size() - 1; i >= 0; i--) {
      unread.add(seqs.getLong(i));
    }
  }

  private void read(long seq, WorkSlice slice) {
    SavedEvent saved = readUnlessKnown(seq);
    if (saved == null) {
      return;
    }
    Event event = saved.event();
    slice.charge(event, List.of(rule));
    if (event.time() >= fromMs
        && key.equals(cache.lane().keyOf(event))
        && saved.countsFor(rule.rule)) {
      queued.add(seq, event.time());
    }
  }

  private @Nullable SavedEvent readUnlessKnown(long seq) {
    KeyHistory history = cache.find(key);
    return history != null && history.isKnownTo(rule.rule, seq) ? null : cache.read(seq);
  }
}
