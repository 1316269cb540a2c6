package dev.insitu.protocol.catalog;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Value;

/**
 * What sites archive for a long lane: the events that are relevant to one rule, with the columns
 * that it reads.
 */
public record Selection(Rule rule, Evaluator evaluator) {
  /** Whether a rule belongs in a long lane. */
  public static boolean isNeededBy(Rule rule) {
    return rule.fromNow() || rule.withinMs() > Time.SURE_WINDOW_MS;
  }

  /** Whether what is kept for one rule surely has all events and columns that the other needs. */
  public static boolean covers(Rule kept, Rule other) {
    return Lane.haveSameKeys(kept, other)
        && new Projection(kept.columns()).covers(new Projection(other.columns()))
        && Relevance.predicatesOf(other.body())
            .allMatch(
                test -> Relevance.predicatesOf(kept.body()).anyMatch(it -> implies(test, it)));
  }

  /** It compares each pair of simple tests at most once, and so misses some implications. */
  private static boolean implies(Predicate given, Predicate wanted) {
    if (wanted instanceof Predicate.Always || given.equals(wanted)) {
      return true;
    } else if (wanted instanceof Predicate.And both) {
      return implies(given, both.left()) && implies(given, both.right());
    } else if (given instanceof Predicate.Or either) {
      return implies(either.left(), wanted) && implies(either.right(), wanted);
    } else if (wanted instanceof Predicate.Or either) {
      return given.conjuncts().anyMatch(wanted::equals)
          || implies(given, either.left())
          || implies(given, either.right());
    } else if (given instanceof Predicate.And both) {
      return implies(both.left(), wanted) || implies(both.right(), wanted);
    } else if (given instanceof Predicate.In few && wanted instanceof Predicate.In many) {
      return few.operand().equals(many.operand()) && many.values().containsAll(few.values());
    }
    return given instanceof Predicate.Compare tight
        && wanted instanceof Predicate.Compare loose
        && isTighter(tight, loose);
  }

  private static boolean isTighter(Predicate.Compare tight, Predicate.Compare loose) {
    int direction = direction(tight.operator());
    if (direction == 0
        || direction != direction(loose.operator())
        || !tight.left().equals(loose.left())
        || !(tight.right() instanceof Predicate.Literal own
            && loose.right() instanceof Predicate.Literal other)
        || !isNumber(own.value())
        || !isNumber(other.value())) {
      return false;
    }
    int order = direction * Numbers.compare(own.value(), other.value());
    return order > 0
        || (order == 0
            && (tight.operator() == Predicate.Operator.GREATER
                || tight.operator() == Predicate.Operator.LESS));
  }

  private static boolean isNumber(Value value) {
    return value instanceof Value.Int || value instanceof Value.Fraction;
  }

  private static int direction(Predicate.Operator operator) {
    return switch (operator) {
      case GREATER, GREATER_OR_EQUAL -> 1;
      case LESS, LESS_OR_EQUAL -> -1;
      case EQUAL, NOT_EQUAL -> 0;
    };
  }
}
