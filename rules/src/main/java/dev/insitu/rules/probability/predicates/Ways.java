package dev.insitu.rules.probability.predicates;

import dev.insitu.rules.Event;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Row;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import java.util.List;
import java.util.function.ObjDoubleConsumer;

/**
 * Goes through the worlds of one event that some expressions tell apart. Safe for concurrent use.
 */
public final class Ways {
  private final Odds odds;

  /** Only the worlds in which {@code where} holds count. */
  public Ways(Rule rule, Predicate where, List<Predicate.Operand> values, List<Predicate> tests) {
    odds = new Odds(rule.stream(), rule.sites(), where, values, tests);
  }

  /** The most work that evaluating all of it on this event takes. */
  public long units(Event event) {
    return odds.cost(event);
  }

  /** Gives each world with its probability, and returns their total. A world can't be kept. */
  public double forEach(Event event, WorkBudget work, ObjDoubleConsumer<Row> action) {
    work.charge(odds.cost(event));
    return odds.forEachWay(event, (probability, world) -> action.accept(world, probability));
  }
}
