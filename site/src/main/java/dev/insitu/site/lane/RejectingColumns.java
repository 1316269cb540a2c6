package dev.insitu.site.lane;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * While its site is cut off, a pushed event holds the windows of each rule that may read it, to go
 * by the columns that it came with. So it takes along the values by which other rules reject it:
 * numbers and missing values if those will do, and else short texts.
 */
final class RejectingColumns {
  /** Each column that is tried costs a test of the event. */
  private static final int MOST_TRIED = 4;

  /** A longer text would fill the line with every push, for the sake of a rare cut. */
  private static final int MOST_TEXT_CHARS = 64;

  /** The values that it may take along, the cheaper first. */
  private static final List<Predicate<Value>> KINDS =
      List.of(
          value ->
              value instanceof Value.Int
                  || value instanceof Value.Chance
                  || value instanceof Value.Absent,
          value -> value instanceof Value.Text text && text.text().length() <= MOST_TEXT_CHARS);

  private RejectingColumns() {}

  /** What it takes along may be the key of further rules, whose windows it would then hold. */
  static Projection addTo(Projection sent, Event event, Lane own, Iterable<LaneCache> all) {
    Projection columns = addOnce(sent, event, own, all);
    return sent.covers(columns) ? columns : addTo(columns, event, own, all);
  }

  private static Projection addOnce(
      Projection sent, Event event, Lane own, Iterable<LaneCache> all) {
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
    BooleanSupplier mayPass = () -> rule.mayPassTests(event, known.and(added), work);
    if (!mayPass.getAsBoolean()) {
      return added;
    }
    for (Predicate<Value> kind : KINDS) {
      int before = more.cardinality();
      rule.columns().columns().stream()
          .filter(column -> allowed.columns().get(column) && !known.columns().get(column))
          .filter(column -> kind.test(event.values().get(column)))
          .limit(MOST_TRIED)
          .forEach(more::set);
      if (more.cardinality() > before && !mayPass.getAsBoolean()) {
        for (int column : more.stream().toArray()) {
          more.clear(column);
          more.set(column, mayPass.getAsBoolean());
        }
        return added;
      }
    }
    more.clear();
    return added;
  }
}
