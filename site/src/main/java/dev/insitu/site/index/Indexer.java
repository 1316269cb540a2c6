package dev.insitu.site.index;

import dev.insitu.rules.Schema;
import dev.insitu.site.WorkSlice;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.store.SavedBlock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Brings the lanes' indexes up to the closed events, in steps too short to hold up saving. */
public final class Indexer {
  /** Ten to forty milliseconds of indexing for cheap rules. */
  private static final int CATCH_UP_EVENTS = 16_384;

  /** In budgets. A member refuses batches before its indexes and histories take so much. */
  private static final double MOST_WITH_HISTORIES = 2.5;

  /** The histories that long lanes keep in the heap take one part in so many of the budget. */
  private static final int BUDGETS_PER_STORED_SHARE = 3;

  private final SiteState state;
  private long budgetBytes = Long.MAX_VALUE;
  private boolean mayExtend;
  private boolean hasRoom = true;

  public Indexer(SiteState state) {
    this.state = state;
  }

  /** Notes that rules may have joined whose windows reach before their lane's index. */
  public void onNewRules() {
    mayExtend = true;
  }

  /** Without room in memory, no index grows for a rule that is only preparing. */
  public void setRoom(boolean forNewRules) {
    hasRoom = forNewRules;
  }

  /**
   * The most memory that all indexes together may keep, and likewise the heads of batches. The rest
   * lies on the tape.
   */
  public void setBudget(long bytes) {
    budgetBytes = bytes;
    state.store().limitHeads(bytes);
  }

  public long budgetBytes() {
    return budgetBytes;
  }

  /** Takes one step for the lanes that are built. */
  public void advance() {
    if (isBehind()) {
      indexSome(lanes(true));
    }
  }

  /**
   * Indexes a few more events for the lanes that are behind, as they are after a replay, when new,
   * or after a large beat. Returns whether any still is. Each member does this at its own pace.
   */
  public boolean catchUp() {
    if (!mayExtend && isCurrent()) {
      return false;
    }
    advance();
    if (isBehind()) {
      return true;
    }
    List<LaneCache> unbuilt = lanes(false);
    unbuilt.removeIf(cache -> !mayGrow(cache));
    limitTables();
    int events = state.limits().items(CATCH_UP_EVENTS);
    if (unbuilt.stream()
        .anyMatch(cache -> cache.index().skim(events, state.reportedSeq(), state.closedMs()))) {
      shelveExcess();
      return true;
    }
    if (!unbuilt.isEmpty()) {
      indexSome(unbuilt);
      unbuilt.forEach(cache -> cache.index().sweep(state.closedMs()));
      return true;
    }
    boolean extended =
        mayExtend
            && lanes(true).stream()
                .anyMatch(cache -> mayGrow(cache) && cache.index().extendBack(events));
    shelveExcess();
    mayExtend &= extended || !hasRoom;
    return extended;
  }

  /** Takes a short step with the weights of the long lanes, one lane after the other. */
  public void reweigh() {
    WorkSlice slice = state.limits().slice(WorkSlice.UNITS / 3);
    for (LaneCache cache : state.lanes()) {
      if (!slice.isOver()) {
        cache.reweigh(slice, state.closedMs());
      }
    }
  }

  public boolean isReweighing() {
    return state.lanes().stream().anyMatch(LaneCache::isReweighing);
  }

  private boolean mayGrow(LaneCache cache) {
    return hasRoom || cache.owesIndex() || cache.hasUnopenedRuleInForce();
  }

  /** Whether a report would have to wait for the index. A new lane's can be left out of it. */
  public boolean isOwed() {
    return (mayExtend || !isCurrent())
        && (isBehind() || state.lanes().stream().anyMatch(LaneCache::owesIndex));
  }

  /** Indexes every closed event for the lanes that are built. */
  public void finish() {
    if (isBehind()) {
      index(lanes(true), state.closedSeq(), false);
    }
  }

  /** Whether every lane has every closed event. This is asked several times in each beat. */
  private boolean isCurrent() {
    for (LaneCache cache : state.lanes()) {
      if (!cache.index().isBuilt() || cache.index().resumeSeq() < state.closedSeq()) {
        return false;
      }
    }
    return true;
  }

  private boolean isBehind() {
    for (LaneCache cache : state.lanes()) {
      if (cache.index().isBuilt() && cache.index().resumeSeq() < state.closedSeq()) {
        return true;
      }
    }
    return false;
  }

  private List<LaneCache> lanes(boolean built) {
    List<LaneCache> caches = new ArrayList<>(state.lanes());
    caches.removeIf(cache -> cache.index().isBuilt() != built);
    return caches;
  }

  private void indexSome(List<LaneCache> caches) {
    long fromSeq = Math.max(state.store().firstSeq(), resumeSeq(caches));
    index(
        caches,
        fromSeq + Math.min(state.limits().items(CATCH_UP_EVENTS), state.closedSeq() - fromSeq),
        true);
  }

  private long resumeSeq(List<LaneCache> caches) {
    long seq = state.closedSeq();
    for (LaneCache cache : caches) {
      seq = Math.min(seq, cache.index().resumeSeq());
    }
    return seq;
  }

  private void index(List<LaneCache> caches, long untilSeq, boolean sliced) {
    limitTables();
    Map<String, List<LaneCache>> byRows = new LinkedHashMap<>();
    caches.forEach(
        cache ->
            byRows
                .computeIfAbsent(cache.lane().stream().name(), unused -> new ArrayList<>())
                .add(cache));
    for (List<LaneCache> readers : byRows.values()) {
      long reachedSeq = index(readers.get(0).lane().stream(), readers, untilSeq, sliced);
      readers.forEach(cache -> cache.index().markIndexed(reachedSeq, state.closedSeq()));
    }
    shelveExcess();
  }

  /** The tables that are being filled may take half of the budget. */
  private void limitTables() {
    state
        .lanes()
        .forEach(cache -> cache.index().limitTables(budgetBytes / 2 / state.lanes().size()));
  }

  /**
   * A log can't be refused, and may hold more keys with claims than this member would have
   * admitted: its heap may be smaller than it was, or than the others' are. Call it between moves.
   */
  public void shelveHistories() {
    long inHeap = 0;
    long rest = 0;
    int longLanes = 0;
    for (LaneCache cache : state.lanes()) {
      longLanes += cache.lane().isLong() ? 1 : 0;
    }
    for (LaneCache cache : state.lanes()) {
      cache.histories().endMove(budgetBytes / BUDGETS_PER_STORED_SHARE / Math.max(1, longLanes));
      inHeap += cache.histories().heldBytes();
      rest += cache.histories().shelvedBytes() + cache.index().heldBytes();
    }
    if (inHeap > budgetBytes / 2 && inHeap + rest > MOST_WITH_HISTORIES * budgetBytes) {
      state.lanes().forEach(cache -> cache.histories().shelve());
    }
  }

  private void shelveExcess() {
    List<EventIndex> indexes = state.lanes().stream().map(LaneCache::index).toList();
    while (indexes.stream().mapToLong(EventIndex::heldBytes).sum() > budgetBytes) {
      Collections.max(indexes, Comparator.comparingLong(EventIndex::heldBytes)).shelveOldest();
    }
  }

  /** Returns the number of the first event that it has left out. */
  private long index(Schema stream, List<LaneCache> readers, long untilSeq, boolean sliced) {
    WorkSlice slice = state.limits().slice(WorkSlice.UNITS);
    long[] reachedSeq = {untilSeq};
    if (resumeSeq(readers) < untilSeq) {
      BitSet columns = new BitSet();
      readers.forEach(cache -> columns.or(cache.readColumns().columns()));
      state
          .store()
          .scanBlocks(
              stream,
              columns,
              resumeSeq(readers),
              untilSeq,
              block -> {
                int rows = sliced ? affordable(block, readers, slice) : block.size();
                readers.forEach(
                    cache -> cache.index(block, SavedBlock.before(rows), state.reportedSeq()));
                reachedSeq[0] = rows < block.size() ? block.seq(rows) : untilSeq;
                return rows == block.size();
              });
    }
    return reachedSeq[0];
  }

  /** Charges the slice for the block's first rows, and returns how many it has paid for. */
  private static int affordable(SavedBlock block, List<LaneCache> readers, WorkSlice slice) {
    long ordinaryUnits = 0;
    for (LaneCache cache : readers) {
      ordinaryUnits += WorkSlice.READ_UNITS / 4;
      for (RuleState rule : cache.rules()) {
        ordinaryUnits += block.oldestMs() < rule.rule.untilMs() ? rule.ordinaryUnits : 0;
      }
    }
    int row = 0;
    for (; row < block.size() && !slice.isOver(); row++) {
      if ((block.ordinary() >>> row & 1) != 0) {
        slice.charge(ordinaryUnits);
      } else {
        for (LaneCache cache : readers) {
          slice.charge(block.event(row), cache.rules());
        }
      }
    }
    return row;
  }
}
