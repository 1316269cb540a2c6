package dev.insitu.site.archive;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.site.index.BlockKeys;
import dev.insitu.site.index.EventIndex;
import dev.insitu.site.index.KeyIndex;
import dev.insitu.site.index.LaneIndex;
import dev.insitu.site.store.SavedBlock;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * A long lane's index, which is its {@link Archive}. It keeps no weights, so a key is read for each
 * new event until it has a load.
 */
public final class ArchiveIndex implements EventIndex {
  /** A range of so many numbers has few enough events of any key to list them at once. */
  private static final long STRETCH = 1 << 20;

  /** Only the table that is being filled stays in memory. */
  private static final long RECENT_TABLE_BYTES = 2 << 20;

  private final ArchivedEvents events;
  private final LaneIndex recent;
  private final Archive archive;
  private final LongSupplier reportedSeq;
  private final LongSupplier closedSeq;
  private long resumeSeq;
  private boolean built;

  /**
   * The filter has seen the events before {@code reportedSeq}. It shows none from {@code closedSeq}
   * on, although the archive has some while it is ahead of a replay.
   */
  public ArchiveIndex(
      ArchivedEvents events, LaneIndex recent, LongSupplier reportedSeq, LongSupplier closedSeq) {
    this.recent = recent;
    this.events = events;
    this.archive = events.archive;
    this.reportedSeq = reportedSeq;
    this.closedSeq = closedSeq;
  }

  @Override
  public void update(Lane later) {
    recent.update(later);
  }

  @Override
  public EventIndex ofRecentEvents() {
    return built ? recent : this;
  }

  @Override
  public boolean isBuilt() {
    return built;
  }

  @Override
  public boolean hasEveryEvent() {
    return false;
  }

  @Override
  public boolean serves(LaneRule rule) {
    return built && archive.reselection() == null;
  }

  @Override
  public long firstSeq() {
    return events.firstSeq();
  }

  /** After a replay, it passes over all that is both archived and reported. */
  @Override
  public long resumeSeq() {
    return built
        ? resumeSeq
        : Math.max(resumeSeq, Math.min(archive.resumeSeq(), reportedSeq.getAsLong()));
  }

  @Override
  public long wanted(SavedBlock block, long rows) {
    return archive.take(block, rows & block.from(resumeSeq())) & block.from(events.firstSeq());
  }

  /** The archive has taken them already, with those that do not count for this lane. */
  @Override
  public void add(SavedBlock block, BlockKeys keys, long rows, double[] weights) {}

  @Override
  public void markIndexed(long untilSeq, long closedSeq) {
    archive.markFilled(untilSeq);
    recent.addForLookups(untilSeq);
    resumeSeq = Math.max(resumeSeq(), untilSeq);
    built |= resumeSeq >= closedSeq;
  }

  @Override
  public boolean skim(int count, long reportedSeq, long nowMs) {
    recent.addForLookups(Math.min(resumeSeq(), recent.resumeSeq() + count));
    return recent.resumeSeq() < resumeSeq();
  }

  @Override
  public boolean extendBack(int count) {
    return false;
  }

  @Override
  public KeyIndex.Weight weightAround(String key, long timeMs) {
    return KeyIndex.Weight.unknown(timeMs);
  }

  @Override
  public void weighAround(
      SavedBlock block,
      BlockKeys keys,
      long rows,
      boolean roughly,
      double[] totals,
      long[] firstSeqs) {
    Arrays.fill(totals, Double.POSITIVE_INFINITY);
  }

  @Override
  public LongList newest(String key, long fromMs, int most) {
    return before(key, firstSeqFrom(fromMs), Long.MAX_VALUE, most);
  }

  @Override
  public LongList numbered(String key, long fromSeq, long untilSeq) {
    return events.reader.all(key, Math.max(fromSeq, firstSeq()), closed(untilSeq));
  }

  @Override
  public LongList before(String key, long fromSeq, long untilSeq, int most) {
    return events.reader.before(key, Math.max(fromSeq, firstSeq()), closed(untilSeq), most);
  }

  private long closed(long untilSeq) {
    return Math.min(untilSeq, closedSeq.getAsLong());
  }

  @Override
  public long tableStartBefore(long seq) {
    return Math.max(0, seq - STRETCH);
  }

  @Override
  public long newestMs() {
    return archive.newestMs();
  }

  @Override
  public long firstSeqFrom(long fromMs) {
    return events.firstDatedFrom(fromMs);
  }

  /** Several lanes may share the archive, so the site lets it expire. */
  @Override
  public void sweep(long nowMs) {
    events.reader.endBeat();
    recent.sweep(nowMs);
  }

  @Override
  public void limitTables(long bytes) {
    recent.limitTables(Math.min(bytes, RECENT_TABLE_BYTES));
  }

  @Override
  public void shelveOldest() {
    recent.shelveOldest();
  }

  @Override
  public long heldBytes() {
    return recent.heldBytes();
  }
}
