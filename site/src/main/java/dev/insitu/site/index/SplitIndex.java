package dev.insitu.site.index;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.site.store.EventStore;
import dev.insitu.site.store.PagedLog;
import dev.insitu.site.store.SavedBlock;
import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Two indexes of one lane: of the events that were saved promptly, and of the overdue ones. A table
 * can be passed over only if all its events are too early. In one index, each table that is filled
 * during a backlog would have live events too, and every search would go through the whole backlog.
 */
public final class SplitIndex implements EventIndex {
  public static final long OVERDUE_MS = 10 * 60_000;

  private final LaneIndex prompt;
  private final LaneIndex overdue;
  private final double[] otherTotals = new double[MOST_ROWS];
  private final long[] otherSeqs = new long[MOST_ROWS];

  public SplitIndex(EventStore store, PagedLog tape, Lane lane, long closedSeq) {
    prompt = new LaneIndex(store, tape, lane, closedSeq, block -> ~overdueIn(block));
    overdue = new LaneIndex(store, tape, lane, closedSeq, SplitIndex::overdueIn);
  }

  private static long overdueIn(SavedBlock block) {
    long rows = 0;
    for (int row = 0; row < block.size(); row++) {
      rows |= block.savedAtMs(row) - block.timeMs(row) > OVERDUE_MS ? 1L << row : 0;
    }
    return rows;
  }

  @Override
  public void update(Lane later) {
    prompt.update(later);
    overdue.update(later);
  }

  @Override
  public boolean isBuilt() {
    return prompt.isBuilt() && overdue.isBuilt();
  }

  @Override
  public boolean hasEveryEvent() {
    return prompt.hasEveryEvent() && overdue.hasEveryEvent();
  }

  @Override
  public boolean serves(LaneRule rule) {
    return prompt.serves(rule) && overdue.serves(rule);
  }

  @Override
  public long firstSeq() {
    return Math.max(prompt.firstSeq(), overdue.firstSeq());
  }

  @Override
  public long resumeSeq() {
    return Math.min(prompt.resumeSeq(), overdue.resumeSeq());
  }

  @Override
  public long wanted(SavedBlock block, long rows) {
    long late = overdueIn(block);
    return (prompt.wanted(block, rows) & ~late) | (overdue.wanted(block, rows) & late);
  }

  @Override
  public void add(SavedBlock block, BlockKeys keys, long rows, double[] weights) {
    long late = overdueIn(block);
    prompt.add(block, keys, rows & ~late, weights);
    overdue.add(block, keys, rows & late, weights);
  }

  @Override
  public void markIndexed(long untilSeq, long closedSeq) {
    prompt.markIndexed(untilSeq, closedSeq);
    overdue.markIndexed(untilSeq, closedSeq);
  }

  @Override
  public boolean skim(int events, long reportedSeq, long nowMs) {
    boolean any = prompt.skim(events, reportedSeq, nowMs);
    return overdue.skim(events, reportedSeq, nowMs) || any;
  }

  @Override
  public boolean extendBack(int events) {
    return prompt.extendBack(events) || overdue.extendBack(events);
  }

  @Override
  public KeyIndex.Weight weightAround(String key, long timeMs) {
    KeyIndex.Weight one = prompt.weightAround(key, timeMs);
    KeyIndex.Weight other = overdue.weightAround(key, timeMs);
    return new KeyIndex.Weight(
        timeMs, one.total() + other.total(), Math.min(one.firstSeq(), other.firstSeq()));
  }

  @Override
  public void weighAround(
      SavedBlock block,
      BlockKeys keys,
      long rows,
      boolean roughly,
      double[] totals,
      long[] firstSeqs) {
    prompt.weighAround(block, keys, rows, roughly, totals, firstSeqs);
    overdue.weighAround(block, keys, rows, roughly, otherTotals, otherSeqs);
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      totals[row] += otherTotals[row];
      firstSeqs[row] = Math.min(firstSeqs[row], otherSeqs[row]);
    }
  }

  @Override
  public LongList newest(String key, long fromMs, int most) {
    return merge(prompt.newest(key, fromMs, most), overdue.newest(key, fromMs, most), most);
  }

  @Override
  public LongList numbered(String key, long fromSeq, long untilSeq) {
    return merge(
        prompt.numbered(key, fromSeq, untilSeq),
        overdue.numbered(key, fromSeq, untilSeq),
        Integer.MAX_VALUE);
  }

  @Override
  public LongList before(String key, long fromSeq, long untilSeq, int most) {
    return merge(
        prompt.before(key, fromSeq, untilSeq, most),
        overdue.before(key, fromSeq, untilSeq, most),
        most);
  }

  private static LongList merge(LongList one, LongList other, int most) {
    if (one.isEmpty() || other.isEmpty()) {
      return one.isEmpty() ? other : one;
    }
    one.addAll(other);
    one.sort(LongComparators.OPPOSITE_COMPARATOR);
    one.size(Math.min(most, one.size()));
    return one;
  }

  @Override
  public long tableStartBefore(long seq) {
    return Math.max(prompt.tableStartBefore(seq), overdue.tableStartBefore(seq));
  }

  @Override
  public long newestMs() {
    return Math.max(prompt.newestMs(), overdue.newestMs());
  }

  @Override
  public long frontMs(long timeMs, long nowMs) {
    return nowMs - timeMs > OVERDUE_MS ? overdue.newestMs() : Math.min(nowMs, prompt.newestMs());
  }

  @Override
  public long firstSeqFrom(long fromMs) {
    return Math.min(prompt.firstSeqFrom(fromMs), overdue.firstSeqFrom(fromMs));
  }

  @Override
  public void sweep(long nowMs) {
    prompt.sweep(nowMs);
    overdue.sweep(nowMs);
  }

  @Override
  public void limitTables(long bytes) {
    prompt.limitTables(bytes);
    overdue.limitTables(bytes);
  }

  @Override
  public void shelveOldest() {
    (prompt.heldBytes() > overdue.heldBytes() ? prompt : overdue).shelveOldest();
  }

  @Override
  public long heldBytes() {
    return prompt.heldBytes() + overdue.heldBytes();
  }
}
