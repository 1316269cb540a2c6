package dev.insitu.site.lane;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import java.util.BitSet;

/**
 * While its site is cut off, a pushed event holds the windows of each rule that may read it, to go
 * by the columns that it came with. So it takes along the numbers by which other rules reject it.
 * It takes no text, which would cost as much again, and could be the key of yet another rule.
 */
final class RejectingColumns {
  /** Each column that is tried costs a test of the event. */
  private static final int MOST_TRIED = 4;

  private RejectingColumns() {}

  static Projection addTo(Projection sent, Event event, Lane own, Iterable<LaneCache> all) {
    Projection key = new Projection(own.key().columns());
    Projection columns = sent;
    Projection known = sent.and(key);
    for (LaneCache cache : all) {
      Lane lane = cache.lane();
      if (lane.plan() != Plan.CENTRAL
          && lane.stream().name().equals(own.stream().name())
          && known.covers(new Projection(lane.key().columns()))
          && lane.hasKey(event)) {
        for (LaneRule rule : lane.members()) {
          if (rule.reads(event.time()) && !known.covers(rule.columns())) {
            columns = columns.and(rejecting(rule, event, known, own.allColumns()));
            known = known.and(columns);
          }
        }
      }
    }
    return columns;
  }

  /** There are none if the known ones reject it already, or if no others would. */
  private static Projection rejecting(
      LaneRule rule, Event event, Projection known, Projection allowed) {
    WorkBudget work = WorkBudget.of(WorkBudget.MOST_UNCANCELLABLE);
    BitSet more = new BitSet();
    Projection added = new Projection(more);
    if (rule.mayPassTests(event, known, work)) {
      rule.columns().columns().stream()
          .filter(column -> allowed.columns().get(column) && !known.columns().get(column))
          .filter(column -> isNumber(event.values().get(column)))
          .limit(MOST_TRIED)
          .forEach(more::set);
      if (rule.mayPassTests(event, known.and(added), work)) {
        more.clear();
      }
      for (int column : more.stream().toArray()) {
        more.clear(column);
        more.set(column, rule.mayPassTests(event, known.and(added), work));
      }
    }
    return added;
  }

  private static boolean isNumber(Value value) {
    return value instanceof Value.Int || value instanceof Value.Chance;
  }
}
