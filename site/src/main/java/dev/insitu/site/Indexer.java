package dev.insitu.site;

import dev.insitu.rules.Schema;
import java.util.ArrayList;
import java.util.List;

/** Brings the lanes' indexes up to the closed events, in steps too short to hold up saving. */
final class Indexer {
  /** Ten to forty milliseconds of indexing. */
  private static final int CATCH_UP_EVENTS = 16_384;

  private final SiteState state;

  Indexer(SiteState state) {
    this.state = state;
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
      return false;
    }
    advance();
    if (isBehind()) {
      return true;
    }
    List<LaneCache> unbuilt = lanes(false);
    indexSome(unbuilt);
    unbuilt.forEach(cache -> cache.shelve(state.closedMs()));
    return !unbuilt.stream().allMatch(LaneCache::isBuilt);
  }

  /** Whether a report would have to wait for the index. A new lane's can be left out of it. */
  boolean isOwed() {
    return !isCurrent() && (isBehind() || lanes(false).stream().anyMatch(LaneCache::isOpen));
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
      if (!cache.isBuilt() || cache.resumeSeq() < state.closedSeq()) {
        return false;
      }
    }
    return true;
  }

  private boolean isBehind() {
    for (LaneCache cache : state.lanes()) {
      if (cache.isBuilt() && cache.resumeSeq() < state.closedSeq()) {
        return true;
      }
    }
    return false;
  }

  private List<LaneCache> lanes(boolean built) {
    List<LaneCache> caches = new ArrayList<>(state.lanes());
    caches.removeIf(cache -> cache.isBuilt() != built);
    return caches;
  }

  private void indexSome(List<LaneCache> caches) {
    long fromSeq = Math.max(state.store().firstSeq(), resumeSeq(caches));
    index(caches, fromSeq + Math.min(CATCH_UP_EVENTS, state.closedSeq() - fromSeq));
  }

  private long resumeSeq(List<LaneCache> caches) {
    long seq = state.closedSeq();
    for (LaneCache cache : caches) {
      seq = Math.min(seq, cache.resumeSeq());
    }
    return seq;
  }

  private void index(List<LaneCache> caches, long untilSeq) {
    for (Schema stream : state.catalog().streams()) {
      List<LaneCache> readers = new ArrayList<>(caches);
      readers.removeIf(
          cache ->
              cache.resumeSeq() >= untilSeq || !cache.lane().stream().name().equals(stream.name()));
      state
          .store()
          .scan(
              stream,
              resumeSeq(readers),
              untilSeq,
              saved -> {
                for (LaneCache cache : readers) {
                  if (saved.seq() >= cache.resumeSeq()) {
                    cache.index(saved, state.reportedSeq());
                  }
                }
                return true;
              });
    }
    caches.forEach(cache -> cache.markIndexed(untilSeq, state.closedSeq()));
  }
}
