package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.alertlog.KnownEvents;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Shards;
import java.util.Map;
import java.util.Set;

/**
 * Reopens the keys of one shard that have an event at an unheard site, by the alert log. A storm
 * leaves tens of thousands of those. No alert is due for them, so they are opened a few at a time
 * while the shard is otherwise idle, and are looked up as bulk work.
 */
final class KnownEventScan {
  private static final int EVENTS_PER_TURN = 16;

  /** Each beat looks at all open keys, so the scan stays only so far ahead of the lookups. */
  private static final int MOST_LOOKUPS = 128;

  private final int shard;
  private final Map<Integer, LaneState> lanes;
  private final KnownEvents events;
  private final KeyCoverage coverage;

  private Set<String> sites = Set.of();
  private KnownEvents.Cursor left;

  KnownEventScan(
      int shard, Map<Integer, LaneState> lanes, KnownEvents events, KeyCoverage coverage) {
    this.shard = shard;
    this.lanes = lanes;
    this.events = events;
    this.coverage = coverage;
    this.left = events.ofShard(shard, sites);
  }

  void restart(Set<String> unheard) {
    sites = unheard;
    left = events.ofShard(shard, unheard);
  }

  boolean isDone() {
    return left.isDone();
  }

  /** Returns whether it did anything. */
  boolean advance(PieceLimits limits) {
    if (isDone() || coverage.lookupsUnderWay() >= limits.items(MOST_LOOKUPS)) {
      return false;
    }
    left.next(limits.items(EVENTS_PER_TURN)).forEach(this::reopen);
    return true;
  }

  /** Takes a key out of its turn, as a client has asked about it. */
  void reopenNow(String key) {
    if (!isDone()) {
      lanes.keySet().forEach(lane -> events.of(lane, key).forEach(this::reopen));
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
