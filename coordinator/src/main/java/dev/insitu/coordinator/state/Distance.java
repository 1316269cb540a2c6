package dev.insitu.coordinator.state;

import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far some of a key's events are from a hit under one rule. It stays true as long as it is told
 * of every further event, so a key with many events takes a light one without a look at the others.
 */
final class Distance {
  private static final int BYTES = 96;

  // A headroom keeps a chance and an amount for each event, and the corners of two curves.
  private static final int HEADROOM_BYTES = 256;
  private static final int HEADROOM_BYTES_PER_EVENT = 16;

  /** What its rule reads. */
  private final Projection columns;

  /** It counts no event before this instant. */
  final long fromMs;

  private List<PushedEvent> uncounted = new ArrayList<>(0);

  /** What the events give toward a hit, which needs 1. It stops growing there. */
  private double part;

  /** That of the events with which it began. Null if their weight ruled a hit out by itself. */
  private Filter.@Nullable Headroom headroom;

  private long headroomBytes;

  /** How much of that the later events have used up. */
  private double used;

  /** The time of its first event, for as long as the key's events have not changed. */
  private long unchangedUntilMs = Time.MIN_TIME;

  private Distance(Projection columns, long fromMs) {
    this.columns = columns;
    this.fromMs = fromMs;
  }

  static Distance of(
      LaneRule rule, long fromMs, List<PushedEvent> events, double unseenPart, WorkBudget work) {
    Distance distance = new Distance(rule.columns(), fromMs);
    List<Event> known = new ArrayList<>(events.size());
    for (PushedEvent pushed : events) {
      if (pushed.countsFor(rule, work)) {
        known.add(pushed.event());
        distance.part += distance.part < 1 ? rule.partOfHit(pushed.event()) : 0;
      }
    }
    // The events of two windows together are a hit if either is near one.
    boolean isWide =
        !known.isEmpty()
            && known.get(known.size() - 1).time() - known.get(0).time() > 3 * rule.withinMs() / 2;
    if (distance.part + unseenPart >= KeyWeigher.WHOLE) {
      distance.headroom = isWide ? Filter.Headroom.NONE : rule.headroom(known, work);
      distance.headroomBytes =
          isWide ? 0 : HEADROOM_BYTES + (long) HEADROOM_BYTES_PER_EVENT * known.size();
      distance.unchangedUntilMs = known.isEmpty() ? Time.MAX_TIME : known.get(0).time();
    }
    return distance;
  }

  /** Returns how many events wait to be counted. */
  int add(PushedEvent pushed) {
    if (pushed.columns().covers(columns)) {
      unchangedUntilMs = Time.MIN_TIME;
      uncounted.add(pushed);
    }
    return uncounted.size();
  }

  /** Some events are gone. Returns whether it would hold on to them. */
  boolean onShrunk() {
    unchangedUntilMs = Time.MIN_TIME;
    return !uncounted.isEmpty();
  }

  /** Whether weighing the events from this instant on anew would tell no more than it does. */
  boolean isCurrentFrom(long timeMs) {
    return timeMs <= unchangedUntilMs;
  }

  /** About the most that it takes, beside the events themselves. */
  long heapBytes() {
    return BYTES + headroomBytes;
  }

  boolean hasHeadroom() {
    return headroom != null;
  }

  double part() {
    return part;
  }

  /** An overrun leaves it true, as an event that is counted twice only shortens it. */
  boolean rulesOut(LaneRule member, double unseenNow, WorkBudget work) {
    if (!uncounted.isEmpty()) {
      for (PushedEvent pushed : uncounted) {
        if (pushed.timeMs() >= fromMs && pushed.countsFor(member, work)) {
          part += member.partOfHit(pushed.event());
          used += member.chance(pushed.event());
        }
      }
      uncounted = new ArrayList<>(0);
    }
    return part + unseenNow < KeyWeigher.WHOLE
        || headroom != null && headroom.beside(unseenNow, work) > used;
  }
}
