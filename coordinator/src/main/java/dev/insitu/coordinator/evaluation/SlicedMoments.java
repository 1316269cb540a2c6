package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Moments;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.List;

/**
 * The moments of one key's events under one rule, for each slice of time. So a window of any size
 * takes a few dozen additions, and a new event one. It is filled from the newest event back, as far
 * as it is asked about, and goes on from there after an overrun.
 */
final class SlicedMoments {
  /** A window is taken to hold the whole of its first and last slices. */
  private static final int SLICES_PER_WINDOW = 64;

  private static final int BYTES_PER_SLICE = 104;
  private static final long UNITS_PER_SLICE = 20;

  final long sliceMs;

  private final LaneRule rule;

  /** By their first instants, those with an event that counts. */
  private final Long2ObjectSortedMap<Moments> slices = new Long2ObjectAVLTreeMap<>();

  /** It has all of the key's events from this instant on. */
  private long fromMs = Time.MAX_TIME;

  /** The first instant that has been asked about since old slices were last dropped. */
  private long askedFromMs = Time.MAX_TIME;

  private long trimmedMs = Time.MIN_TIME;

  SlicedMoments(LaneRule rule) {
    this.rule = rule;
    this.sliceMs = Math.max(1, rule.withinMs() / SLICES_PER_WINDOW);
  }

  long heapBytes() {
    return (long) BYTES_PER_SLICE * (1 + slices.size());
  }

  /** The key has this event now, and had it not before with the rule's columns. */
  void add(PushedEvent pushed, WorkBudget work) {
    if (pushed.timeMs() >= fromMs && pushed.countsFor(rule, work)) {
      slices.merge(startOf(pushed.timeMs()), rule.moments(pushed.event(), work), Moments::plus);
    }
  }

  /** Takes in the key's events back to an instant. */
  void reachBackTo(long firstMs, KeyState key, long nowMs, WorkBudget work) {
    if (Math.abs(nowMs - trimmedMs) > rule.withinMs()) {
      trimmedMs = nowMs;
      fromMs = Math.max(fromMs, startOf(Math.min(firstMs, askedFromMs)));
      slices.headMap(startOf(fromMs)).clear();
      askedFromMs = Time.MAX_TIME;
    }
    askedFromMs = Math.min(askedFromMs, firstMs);
    long wantedMs = startOf(firstMs);
    if (fromMs <= wantedMs) {
      return;
    }
    List<PushedEvent> left = PushedEvent.between(key.eventsFrom(wantedMs), wantedMs, fromMs - 1);
    for (int next = left.size() - 1; next >= 0; ) {
      long timeMs = left.get(next).timeMs();
      Moments sum = null;
      for (; next >= 0 && left.get(next).timeMs() == timeMs; next--) {
        work.charge(Windows.UNITS_PER_EVENT);
        if (left.get(next).countsFor(rule, work)) {
          sum = rule.moments(left.get(next).event(), work).plus(sum == null ? Moments.NONE : sum);
        }
      }
      if (sum != null) {
        slices.merge(startOf(timeMs), sum, Moments::plus);
      }
      fromMs = timeMs;
    }
    fromMs = wantedMs;
  }

  /** False only if no event counts in a span that it reaches. */
  boolean mayHaveEventIn(Span span) {
    return !meeting(span).isEmpty();
  }

  /** Those of all events in a span that it reaches, and perhaps of some more. */
  Moments over(Span span, WorkBudget work) {
    Moments sum = Moments.NONE;
    for (Moments slice : meeting(span).values()) {
      work.charge(UNITS_PER_SLICE);
      sum = sum.plus(slice);
    }
    return sum;
  }

  private Long2ObjectSortedMap<Moments> meeting(Span span) {
    return slices.subMap(startOf(span.firstMs()), span.lastMs() + 1);
  }

  private long startOf(long timeMs) {
    return Math.floorDiv(timeMs, sliceMs) * sliceMs;
  }
}
