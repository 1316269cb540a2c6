package dev.insitu.site;

import dev.insitu.rules.Schema;
import java.util.ArrayList;
import java.util.List;

/** Brings the lanes' indexes up to the closed events, in steps too short to hold up saving. */
final class Indexer {
  /** Ten to forty milliseconds of indexing. */
  private static final int CATCH_UP_EVENTS = 16_384;

  private final SiteState state;
  private boolean mayExtend;

  Indexer(SiteState state) {
    this.state = state;
  }

  /** Notes that rules may have joined whose windows reach before their lane's index. */
  void onNewRules() {
    mayExtend = true;
  }

  /** Takes one step for the lanes that are built. */
  void advance() {
    if (isBehind()) {
      indexSome(lanes(true));
    }
  }

  /**
   * Indexes a few more events for the lanes that are behind, as they are after a replay, when new,
   * or after a large beat. Returns whether any still is. Each member does this at its own pace.
   */
  boolean catchUp() {
    if (isCurrent()) {
      mayExtend =
          mayExtend
              && state.lanes().stream()
                  .anyMatch(cache -> cache.index().extendBack(CATCH_UP_EVENTS));
      return mayExtend;
    }
    advance();
    if (isBehind()) {
      return true;
    }
    List<LaneCache> unbuilt = lanes(false);
    indexSome(unbuilt);
    unbuilt.forEach(cache -> cache.index().sweep(state.closedMs()));
    return mayExtend || !isCurrent();
  }

  /** Whether a report would have to wait for the index. A new lane's can be left out of it. */
  boolean isOwed() {
    return (mayExtend || !isCurrent())
        && (isBehind() || state.lanes().stream().anyMatch(LaneCache::owesIndex));
  }

  /** Indexes every closed event for the lanes that are built. */
  void finish() {
    if (isBehind()) {
      index(lanes(true), state.closedSeq());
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
    index(caches, fromSeq + Math.min(CATCH_UP_EVENTS, state.closedSeq() - fromSeq));
  }

  private long resumeSeq(List<LaneCache> caches) {
    long seq = state.closedSeq();
    for (LaneCache cache : caches) {
      seq = Math.min(seq, cache.index().resumeSeq());
    }
    return seq;
  }

  private void index(List<LaneCache> caches, long untilSeq) {
    for (Schema stream : state.catalog().streams()) {
      List<LaneCache> readers = new ArrayList<>(caches);
      readers.removeIf(
          cache ->
              cache.index().resumeSeq() >= untilSeq
                  || !cache.lane().stream().name().equals(stream.name()));
      state
          .store()
          .scan(
              stream,
              resumeSeq(readers),
              untilSeq,
              saved -> {
                for (LaneCache cache : readers) {
                  if (saved.seq() >= cache.index().resumeSeq()) {
                    cache.index(saved, state.reportedSeq());
                  }
                }
                return true;
              });
    }
    caches.forEach(cache -> cache.index().markIndexed(untilSeq, state.closedSeq()));
  }
}
