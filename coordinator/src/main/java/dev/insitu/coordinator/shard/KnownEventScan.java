package dev.insitu.coordinator.shard;

import java.util.TreeMap;
import java.util.List;
import dev.insitu.protocol.Time;
import dev.insitu.coordinator.state.Span;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.alertlog.SentMarks;
import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.KnownEvents;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Shards;
import java.util.Map;
import java.util.Set;

/**
 * Reopens the keys of one shard that have an event at an unheard site, by the alert log. A storm
 * leaves tens of thousands of those. No alert is due for them, so they are opened a few at a time
 * while the shard is otherwise idle, and are looked up as bulk work.
 *
 * <p>A site that is absent can't replay what it had said since the checkpoint either. Its marks
 * from that time name the keys that the last owner may not have got to.
 */
final class KnownEventScan {
  private static final int EVENTS_PER_TURN = 16;

  private static final int ROWS_PER_TURN = 256;

  /** Each beat looks at all open keys, so the scan stays only so far ahead of the lookups. */
  private static final int MOST_LOOKUPS = 128;

  private static final Span ALL_TIME = Span.from(Time.MIN_TIME);

  private final int shard;
  private final Map<Integer, LaneState> lanes;
  private final KnownEvents events;
  private final SentMarks marks;
  private final KeyCoverage coverage;
  private final Command.Checkpoint start;

  private Set<String> sites = Set.of();
  private KnownEvents.Cursor left;
  private SentMarks.Cursor marksLeft;

  KnownEventScan(
      int shard, Map<Integer, LaneState> lanes, AlertLogStateMachine alertLog, KeyCoverage coverage, Command.Checkpoint start) {
    this.shard = shard;
    this.lanes = lanes;
    this.events = alertLog.knownEvents();
    this.marks = alertLog.marks();
    this.start = start;
    this.coverage = coverage;
    this.left = events.ofShard(shard, sites);
    this.marksLeft = marks.ofShard(shard, Map.of());
  }

  void restart(Set<String> unheard, List<SiteId> absent) {
    sites = unheard;
    left = events.ofShard(shard, unheard);
    Map<String, Long> sinceBeats = new TreeMap<>();
    for (SiteId site : absent) {
      long laggingBeat = start.laggards().getOrDefault(site.name(), start.beat());
      sinceBeats.put(site.name(), Math.min(start.beat(), laggingBeat));
    }
    marksLeft = marks.ofShard(shard, sinceBeats);
  }

  boolean isDone() {
    return left.isDone() && marksLeft.isDone();
  }

  /** Returns whether it did anything. */
  boolean advance(PieceLimits limits) {
    if (isDone() || coverage.lookupsUnderWay() >= limits.items(MOST_LOOKUPS)) {
      return false;
    }
    if (left.isDone()) {
      marksLeft.next(limits.items(ROWS_PER_TURN), limits.items(EVENTS_PER_TURN)).forEach(this::reopen);
    } else {
      left.next(limits.items(EVENTS_PER_TURN)).forEach(this::reopen);
    }
    return true;
  }

  /** Takes a key out of its turn, as a client has asked about it. */
  void reopenNow(String key) {
    if (!isDone()) {
      lanes.keySet().forEach(lane -> events.of(lane, key).forEach(this::reopen));
      lanes.values().stream()
          .filter(lane -> !marksLeft.isDone() && Shards.of(key) == shard)
          .filter(lane -> lane.lane().members().stream().anyMatch(rule -> lane.isMarked(key, rule, ALL_TIME)))
          .forEach(lane -> lane.reopen(key, ALL_TIME, OpenKey.NO_BEAT).mayBePending = true);
    }
  }

  private void reopen(Command.Mark mark) {
    for (LaneState lane : lanes.values()) {
      if (lane.lane().covers(mark.site())
          && lane.lane().members().stream().anyMatch(it -> it.relevance().equals(mark.relevance()))) {
        Span ends = lane.endsHolding(mark.firstMs()).hull(lane.endsHolding(mark.lastMs()));
        lane.reopen(mark.key(), ends, OpenKey.NO_BEAT).mayBePending = true;
      }
    }
  }

  private void reopen(Command.Known known) {
    LaneState lane = Shards.of(known.key()) == shard ? lanes.get(known.lane()) : null;
    if (lane != null && sites.contains(known.event().site())) {
      lane.reopen(known.key(), lane.endsHolding(known.event().time()), OpenKey.NO_BEAT)
              .mayBePending =
          true;
    }
  }
}
