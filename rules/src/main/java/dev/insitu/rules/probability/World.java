package dev.insitu.rules.probability;

import dev.insitu.rules.Event;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Value;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One event, with some of its uncertain columns settled on one of their outcomes. */
final class World {
  private static final Value TRUE = new Value.Chance(1);
  private static final Value FALSE = new Value.Chance(0);

  private static final @Nullable Value[] NOTHING_SETTLED = {};

  private @Nullable Value[] settled = NOTHING_SETTLED;
  private final Event event;

  World(Event event) {
    this.event = event;
  }

  /** A product that doesn't underflow to 0, because an unlikely event is still relevant. */
  static double times(double left, double right) {
    double product = left * right;
    return product == 0 && left > 0 && right > 0 ? Double.MIN_VALUE : product;
  }

  Value value(int column) {
    if (column == Predicate.SITE) {
      return new Value.Text(event.site());
    }
    Value outcome = column < settled.length ? settled[column] : null;
    return outcome == null ? event.values().get(column) : outcome;
  }

  /**
   * Settles the columns in every possible way, and adds up what {@code visit} returns when it is
   * given the probability of that way.
   */
  double sumOver(int[] columns, DoubleUnaryOperator visit) {
    if (settled.length == 0) {
      settled = new Value[event.values().size()];
    }
    return sumOver(columns, 0, 1, visit);
  }

  private double sumOver(int[] columns, int next, double weight, DoubleUnaryOperator visit) {
    if (weight == 0) {
      return 0;
    }
    if (next == columns.length) {
      return visit.applyAsDouble(weight);
    }
    int column = columns[next];
    Value before = settled[column];
    Value value = value(column);
    double sum = 0;
    try {
      if (value instanceof Value.Chance chance) {
        settled[column] = TRUE;
        sum += sumOver(columns, next + 1, times(weight, chance.probability()), visit);
        settled[column] = FALSE;
        sum += sumOver(columns, next + 1, times(weight, 1 - chance.probability()), visit);
      } else if (value instanceof Value.Choice choice) {
        double share = weight / Math.max(1, total(choice));
        for (Value.Outcome outcome : choice.outcomes()) {
          settled[column] = outcome.value();
          sum += sumOver(columns, next + 1, times(share, outcome.probability()), visit);
        }
      } else {
        sum = sumOver(columns, next + 1, weight, visit);
      }
    } finally {
      settled[column] = before;
    }
    return sum;
  }

  /** May be a hair over 1, which would compound over a window if it weren't divided out. */
  private static double total(Value.Choice choice) {
    double total = 0;
    for (Value.Outcome outcome : choice.outcomes()) {
      total += outcome.probability();
    }
    return total;
  }
}
