package dev.insitu.protocol.catalog;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;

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
    return covers(kept, other, FeatureLevel.NEWEST);
  }

  /** The same, as far as the builds of a feature level can prove it. */
  public static boolean covers(Rule kept, Rule other, FeatureLevel level) {
    return Lane.haveSameKeys(kept, other)
        && new Projection(kept.columns()).covers(new Projection(other.columns()))
        && (Relevance.predicatesOf(other.body())
                .allMatch(
                    test -> Relevance.predicatesOf(kept.body()).anyMatch(it -> implies(test, it)))
            || (level.allows(FeatureLevel.V12) && Overlap.narrows(other, kept)));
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
        && Narrowing.isTighter(tight, loose);
  }
}
