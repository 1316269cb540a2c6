package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.alertlog.KnownEvents;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Shards;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;

/**
 * Reopens the keys of one shard that have an event at an unheard site, by the alert log. A storm
 * leaves tens of thousands of those. No alert is due for them, so they are opened a few at a time
 * while the shard is otherwise idle, and are looked up as bulk work.
 */
final class KnownEventScan {
  /** Most of them belong to other shards, and are only passed over. */
  private static final int EVENTS_PER_TURN = 1024;

  /** Each beat looks at all open keys, so the scan stays only so far ahead of the lookups. */
  private static final int MOST_LOOKUPS = 128;

  private final int shard;
  private final Map<Integer, LaneState> lanes;
  private final KnownEvents events;
  private final KeyCoverage coverage;

  private Set<String> sites = Set.of();
  private Iterator<Command.Known> left = Collections.emptyIterator();

  KnownEventScan(
      int shard, Map<Integer, LaneState> lanes, KnownEvents events, KeyCoverage coverage) {
    this.shard = shard;
    this.lanes = lanes;
    this.events = events;
    this.coverage = coverage;
  }

  void restart(Set<String> unheard) {
    sites = unheard;
    left = events.all().iterator();
  }

  boolean isDone() {
    return !left.hasNext();
  }

  /** Returns whether it did anything. */
  boolean advance() {
    if (isDone() || coverage.lookupsUnderWay() >= MOST_LOOKUPS) {
      return false;
    }
    for (int count = 0; count < EVENTS_PER_TURN && left.hasNext(); count++) {
      reopen(left.next());
    }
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
