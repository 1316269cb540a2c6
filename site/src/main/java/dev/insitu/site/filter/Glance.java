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

  private final EventWeigher weigher;

  // In time order.
  private final Event[] events;
  private final EventWeigher.Weights[] weights;

  /** The set of the places of the new ones. */
  private final int fresh;

  /** The time of the earliest of those. */
  final long firstMs;

  private Glance(LaneCache cache, List<SavedEvent> all, int fresh, long firstMs) {
    this.weigher = cache.weigher();
    this.events = new Event[all.size()];
    this.weights = new EventWeigher.Weights[all.size()];
    for (int place = 0; place < events.length; place++) {
      events[place] = all.get(place).event();
      weights[place] = cache.weightsOf(all.get(place).seq());
    }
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
    for (int left = fresh; left != 0; left &= left - 1) {
      int place = Integer.numberOfTrailingZeros(left);
      if (weights[place].passes(rule.condition(), events[place])) {
        return true;
      }
    }
    return false;
  }

  /** No less than any window weighs that holds a new event, with the events that were pushed. */
  double bound(RuleOutline rule) {
    double most = 0;
    for (int slot = rule.firstSlot(); slot < rule.endSlot(); slot++) {
      double sum = 0;
      for (int place = events.length - 1;
          place >= 0 && events[place].time() > firstMs - rule.withinMs();
          place--) {
        if (weights[place].passes(rule.condition(), events[place])) {
          sum += weights[place].bound(slot, events[place]);
        }
      }
      // Math.min and Math.max are several times slower on doubles, as they mind NaN and -0.0.
      double cap = weigher.most(slot);
      sum = sum < cap ? sum : cap;
      most = sum > most ? sum : most;
    }
    return most;
  }
}
