package dev.insitu.coordinator.marks;

import dev.insitu.coordinator.memory.HeapUse;
import dev.insitu.coordinator.memory.MemoryBudget;
import dev.insitu.coordinator.shard.KeyCoverage;
import dev.insitu.coordinator.shard.LaneState;
import dev.insitu.coordinator.shard.OpenKey;
import dev.insitu.coordinator.shard.PieceLimits;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Command;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Stands in for the replay of a site that is absent. Its marks from the time since the checkpoint
 * name the keys that the last owner may not have got to.
 */
public final class KnownEventScan {
  private static final int EVENTS_PER_TURN = 16;

  private static final int ROWS_PER_TURN = 256;

  /** The keys that wait for their lookups belong to no site, and may take so much of the budget. */
  private static final double SHARE_FOR_LOOKUPS = 0.25;

  private static final int LEAST_LOOKUPS = 128;

  private final int shard;
  private final Collection<LaneState> lanes;
  private final SentMarks marks;
  private final Command.Checkpoint start;

  private SentMarks.Cursor left;

  public KnownEventScan(
      int shard, Collection<LaneState> lanes, SentMarks marks, Command.Checkpoint start) {
    this.shard = shard;
    this.lanes = lanes;
    this.marks = marks;
    this.start = start;
    this.left = marks.ofShard(shard, Map.of());
  }

  public void restart(List<SiteId> absent) {
    Map<String, Long> sinceBeats = new TreeMap<>();
    for (SiteId site : absent) {
      long laggingBeat = start.laggards().getOrDefault(site.name(), start.beat());
      sinceBeats.put(site.name(), Math.min(start.beat(), laggingBeat));
    }
    left = marks.ofShard(shard, sinceBeats);
  }

  public boolean isDone() {
    return left.isDone();
  }

  /**
   * Returns whether it did anything. It stays only so far ahead of the lookups as fits the heap.
   */
  public boolean advance(PieceLimits limits, KeyCoverage coverage, MemoryBudget memory) {
    double fitting = SHARE_FOR_LOOKUPS * memory.bytes() / Shards.COUNT / HeapUse.OPEN_KEY_BYTES;
    if (isDone() || coverage.lookupsUnderWay() >= Math.max(LEAST_LOOKUPS, fitting)) {
      return false;
    }
    left.next(limits.items(ROWS_PER_TURN), limits.items(EVENTS_PER_TURN)).forEach(this::reopen);
    return true;
  }

  private void reopen(Command.Mark mark) {
    for (LaneState lane : lanes) {
      if (lane.lane().covers(mark.site())
          && lane.lane().members().stream()
              .anyMatch(it -> it.relevance().digest() == mark.relevance().digest())) {
        Span ends = lane.endsHolding(mark.firstMs()).hull(lane.endsHolding(mark.lastMs()));
        lane.reopen(mark.key(), ends, OpenKey.NO_BEAT);
      }
    }
  }
}
