package dev.insitu.site.filter;

import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.site.index.KeyEvents;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.store.SavedEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the events of a key that has too few for a {@link KeyLoad} weigh to each rule.
 *
 * <p>The index knows only the most that an event weighs to any rule, so among many rules it clears
 * hardly any key. Yet nearly all rules find nearly every key far under their ceilings, and most of
 * them for the same reason as another.
 */
final class Glance {
  private static final int MOST_EVENTS = 30;

  private final EventWeigher.Few weights;

  /** Of the events, in order. */
  private final long[] timesMs;

  /** The set of the new ones. */
  private final int fresh;

  /** The time of the earliest of those. */
  final long firstMs;

  private Glance(LaneCache cache, List<SavedEvent> all, int fresh, long firstMs) {
    Event[] events = new Event[all.size()];
    EventWeigher.Weights[] each = new EventWeigher.Weights[all.size()];
    this.timesMs = new long[all.size()];
    for (int place = 0; place < events.length; place++) {
      events[place] = all.get(place).event();
      each[place] = cache.weightsOf(all.get(place).seq());
      timesMs[place] = events[place].time();
    }
    this.weights = cache.weigher().new Few(events, each);
    this.fresh = fresh;
    this.firstMs = firstMs;
  }

  /** Null if the windows that hold the new events have too many. */
  static @Nullable Glance at(LaneCache cache, KeyEvents key, List<SavedEvent> news) {
    long firstMs = Time.MAX_TIME;
    for (SavedEvent saved : news) {
      firstMs = Math.min(firstMs, saved.event().time());
    }
    long fromMs = firstMs - cache.lane().withinMs();
    if (news.size() > MOST_EVENTS || key.mayDeserveLoad(fromMs)) {
      return null;
    }
    List<SavedEvent> events = key.from(fromMs);
    int fresh = 0;
    for (int place = 0; place < Math.min(events.size(), MOST_EVENTS); place++) {
      for (SavedEvent saved : news) {
        fresh |= saved.seq() == events.get(place).seq() ? 1 << place : 0;
      }
    }
    return events.size() <= MOST_EVENTS && Integer.bitCount(fresh) == news.size()
        ? new Glance(cache, events, fresh, firstMs)
        : null;
  }

  /** False only if no new event counts for the rule. */
  boolean isNewsTo(RuleOutline rule) {
    return weights.passing(rule.condition(), fresh) != 0;
  }

  /** No less than any window weighs that holds a new event, with the events that were pushed. */
  double bound(RuleOutline rule) {
    int counted = weights.passing(rule.condition(), after(firstMs - rule.withinMs()));
    double most = 0;
    for (int slot = rule.firstSlot(); slot < rule.endSlot(); slot++) {
      double weight = weights.weight(slot, counted);
      most = weight > most ? weight : most;
    }
    return most;
  }

  private int after(long timeMs) {
    int first = 0;
    while (timesMs[first] <= timeMs) {
      first++;
    }
    return (1 << timesMs.length) - (1 << first);
  }
}
