package dev.insitu.site.index;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.site.store.EventStore;
import dev.insitu.site.store.PagedLog;
import dev.insitu.site.store.SavedBlock;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A lane's {@link KeyIndex}, and how far it has got. It grows forward with the closed events, and
 * backward when a rule joins whose window reaches before its start.
 *
 * <p>Once all rules of the lane are retired, it takes only the events that are late enough for
 * them. If a rule joins after that, the stretch that its windows reach into is indexed anew.
 */
public final class LaneIndex implements EventIndex {
  private final EventStore store;
  private final PagedLog tape;
  private final KeyIndex index;
  private final ToLongFunction<SavedBlock> ownRows;
  private Lane lane;
  private long resumeSeq;
  private long mostTableBytes = Long.MAX_VALUE;
  private boolean built;
  private boolean skimming = true;

  /** From this number on the index has every event, unless it {@link #isSparse}. */
  private long firstSeq;

  /** Whether events that no rule reads have been left out since the last rule joined. */
  private boolean isSparse;

  /** The ids of the rules that read events from before {@link #firstSeq}, which may be missing. */
  private final Set<Integer> unserved = new HashSet<>();

  /** The stretch before {@link #firstSeq}, while it is being indexed. */
  private @Nullable KeyIndex earlier;

  private long earlierFromSeq;
  private long earlierResumeSeq;

  public LaneIndex(EventStore store, PagedLog tape, Lane lane, long closedSeq) {
    this(store, tape, lane, closedSeq, block -> -1L);
  }

  /** One that is given only some rows of each block, and itself takes only those. */
  LaneIndex(
      EventStore store,
      PagedLog tape,
      Lane lane,
      long closedSeq,
      ToLongFunction<SavedBlock> ownRows) {
    this.ownRows = ownRows;
    this.store = store;
    this.tape = tape;
    this.lane = lane;
    this.index = new KeyIndex(tape, tableSpanMs());
    this.firstSeq = Math.min(closedSeq, firstNeededSeq(lane.members().stream()));
    this.resumeSeq = firstSeq;
  }

  @Override
  public void update(Lane later) {
    for (LaneRule rule : later.members()) {
      if (lane.member(rule.id()) == null) {
        join(rule);
      }
    }
    lane = later;
    unserved.removeIf(id -> later.member(id) == null);
    index.setSpan(tableSpanMs());
  }

  private void join(LaneRule rule) {
    if (isSparse) {
      isSparse = false;
      firstSeq = resumeSeq;
      index.endTable();
    }
    if (firstNeededSeq(rule) < firstSeq) {
      unserved.add(rule.id());
    }
  }

  @Override
  public boolean isBuilt() {
    return built;
  }

  @Override
  public boolean hasEveryEvent() {
    return built && !isSparse;
  }

  @Override
  public boolean serves(LaneRule rule) {
    return built && !unserved.contains(rule.id());
  }

  @Override
  public long firstSeq() {
    return firstSeq;
  }

  @Override
  public long resumeSeq() {
    return resumeSeq;
  }

  @Override
  public long wanted(SavedBlock block, long rows) {
    long later = rows & block.from(resumeSeq);
    long wanted =
        unserved.isEmpty() && earlier == null ? later & block.preceding(lane.untilMs()) : later;
    isSparse |= wanted != later;
    return wanted;
  }

  @Override
  public void add(SavedBlock block, BlockKeys keys, long rows, double[] weights) {
    index.add(block, keys, rows, weights);
  }

  @Override
  public void markIndexed(long untilSeq, long closedSeq) {
    resumeSeq = Math.max(resumeSeq, untilSeq);
    built |= resumeSeq >= closedSeq;
  }

  @Override
  public boolean extendBack(int events) {
    if (earlier == null) {
      if (unserved.isEmpty()) {
        return false;
      }
      long neededSeq =
          firstNeededSeq(lane.members().stream().filter(rule -> unserved.contains(rule.id())));
      earlierFromSeq = Math.min(firstSeq, index.tableStartAt(neededSeq));
      earlier = new KeyIndex(tape, tableSpanMs());
      earlierResumeSeq = earlierFromSeq;
    }
    KeyIndex stretch = earlier;
    stretch.limitTables(mostTableBytes);
    long untilSeq = Math.min(firstSeq, earlierResumeSeq + events);
    addUnweighed(stretch, earlierResumeSeq, untilSeq);
    earlierResumeSeq = untilSeq;
    if (untilSeq == firstSeq) {
      index.replace(earlierFromSeq, firstSeq, stretch);
      index.forgetBefore(store.firstSeq());
      firstSeq = earlierFromSeq;
      earlier = null;
      lane.members().stream()
          .filter(rule -> firstNeededSeq(rule) >= firstSeq)
          .forEach(rule -> unserved.remove(rule.id()));
    }
    return true;
  }

  @Override
  public boolean skim(int events, long reportedSeq, long nowMs) {
    long fromSeq = Math.max(resumeSeq, store.firstSeq());
    long oldMs = oldBeforeMs(Math.min(nowMs, store.lastDatedMs()));
    long untilSeq =
        skimming
            ? store.firstReaching(
                Math.min(oldMs, lane.untilMs()), fromSeq, Math.min(reportedSeq, fromSeq + events))
            : fromSeq;
    if (untilSeq > fromSeq) {
      addUnweighed(index, fromSeq, untilSeq);
      index.shelveBefore(oldMs);
      resumeSeq = untilSeq;
    } else if (skimming) {
      skimming = false;
      index.endTable();
    }
    return skimming;
  }

  /** Takes the events before this number, for an index that only people will search. */
  public void addForLookups(long untilSeq) {
    if (resumeSeq < untilSeq) {
      addUnweighed(index, resumeSeq, untilSeq);
    }
    index.shelveBefore(Time.MAX_TIME);
    markIndexed(untilSeq, untilSeq);
  }

  private void addUnweighed(KeyIndex target, long fromSeq, long untilSeq) {
    BlockKeys keys = new BlockKeys();
    double[] unknown = new double[SavedBlock.MOST_ROWS];
    Arrays.fill(unknown, Double.POSITIVE_INFINITY);
    store.scanBlocks(
        lane.stream(),
        lane.key().columns(),
        fromSeq,
        untilSeq,
        block -> {
          target.add(
              block,
              keys,
              keys.take(lane, block, block.rows() & ownRows.applyAsLong(block)),
              unknown);
          return true;
        });
  }

  /** Only late events and pulls will look at events before the instant returned. */
  private long oldBeforeMs(long nowMs) {
    return nowMs - lane.withinMs() - Time.EARLIEST_MS;
  }

  @Override
  public KeyIndex.Weight weightAround(String key, long timeMs) {
    return index.weightAround(key, timeMs, lane.withinMs());
  }

  @Override
  public void weighAround(
      SavedBlock block,
      BlockKeys keys,
      long rows,
      boolean roughly,
      double[] totals,
      long[] firstSeqs) {
    index.weighAround(block, keys, rows, lane.withinMs(), roughly, totals, firstSeqs);
  }

  @Override
  public LongList newest(String key, long fromMs, int most) {
    return index.newest(key, fromMs, most);
  }

  @Override
  public void prefetch(List<String> keys, long fromMs) {
    index.prefetch(keys, fromMs);
  }

  @Override
  public LongList numbered(String key, long fromSeq, long untilSeq) {
    return index.numbered(key, fromSeq, untilSeq);
  }

  @Override
  public LongList before(String key, long fromSeq, long untilSeq, int most) {
    return index.before(key, fromSeq, untilSeq, most);
  }

  @Override
  public long tableStartBefore(long seq) {
    return index.tableStartBefore(seq);
  }

  @Override
  public long newestMs() {
    return index.newestMs();
  }

  @Override
  public long firstSeqFrom(long fromMs) {
    return index.firstSeqFrom(fromMs);
  }

  @Override
  public void sweep(long nowMs) {
    index.forgetBefore(store.firstSeq());
    index.shelveBefore(oldBeforeMs(Math.min(nowMs, newestMs())));
  }

  @Override
  public void limitTables(long bytes) {
    mostTableBytes = bytes;
    index.limitTables(bytes);
  }

  @Override
  public void shelveOldest() {
    (earlier != null && earlier.heldBytes() > 0 ? earlier : index).shelveOldest();
  }

  @Override
  public long heldBytes() {
    return index.heldBytes() + (earlier == null ? 0 : earlier.heldBytes());
  }

  private long firstNeededSeq(Stream<LaneRule> rules) {
    return rules.mapToLong(this::firstNeededSeq).min().orElseThrow();
  }

  private long firstNeededSeq(LaneRule rule) {
    return store.firstDatedFrom(rule.fromMs() - rule.withinMs());
  }

  private long tableSpanMs() {
    return Math.max(Time.EARLIEST_MS, lane.withinMs() / 4);
  }
}
