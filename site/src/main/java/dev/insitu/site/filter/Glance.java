package dev.insitu.site.filter;

import dev.insitu.protocol.clock.Time;
import dev.insitu.site.index.KeyEvents;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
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
  private static final int MOST_EVENTS = Integer.SIZE - 2;

  private final List<SavedEvent> events;
  private final EventWeigher.Few weights;

  /** The set of the new ones. */
  private final int fresh;

  /** The time of the earliest of those. */
  final long firstMs;

  private Glance(List<SavedEvent> events, EventWeigher weigher, int fresh, long firstMs) {
    this.events = events;
    this.weights = weigher.new Few(events);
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
        ? new Glance(events, cache.weigher(), fresh, firstMs)
        : null;
  }

  /** False only if no new event counts for the rule. */
  boolean isNewsTo(RuleState rule) {
    return weights.passing(rule, fresh) != 0;
  }

  /** No less than any window weighs that holds a new event, with the events that were pushed. */
  double bound(RuleState rule) {
    int first = 0;
    while (events.get(first).event().time() <= firstMs - rule.withinMs) {
      first++;
    }
    return weights.weight(rule, weights.passing(rule, (1 << events.size()) - (1 << first)));
  }
}
