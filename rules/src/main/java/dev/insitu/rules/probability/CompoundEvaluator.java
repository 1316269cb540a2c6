package dev.insitu.rules.probability;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.EventBlock;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Rule.Bound;
import dev.insitu.rules.Rule.Goal;
import dev.insitu.rules.Schema;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Threshold;
import dev.insitu.rules.probability.predicates.Columns;
import dev.insitu.rules.probability.predicates.Odds;
import dev.insitu.rules.probability.totals.EventSeries;
import dev.insitu.rules.probability.totals.Subject;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToDoubleFunction;

/**
 * Evaluates any AND and OR of lower bounds. Certain bounds come first, and then each uncertain one
 * by itself. However bounds depend on each other, their own probabilities limit that of the whole
 * (Fréchet's inequalities). Only where that leaves the answer open is a {@link JointTable} needed.
 */
public final class CompoundEvaluator implements Evaluator {
  /** Limits that are this close together are taken for the answer. */
  private static final double NEGLIGIBLE = 1e-15;

  private record Range(double low, double high) {}

  /** The probability that one bound is reached. */
  private record Marginal(Bound bound, ToDoubleBiFunction<EventSeries, WorkBudget> probability) {}

  private final Rule rule;
  private final Rule.Compound body;
  private final Odds odds;
  private final Threshold threshold;
  private final List<Bound> uncertain = new ArrayList<>();

  /** All bounds, the certain ones first. */
  private final List<Marginal> marginals = new ArrayList<>();

  private final Odds jointOdds;

  public CompoundEvaluator(Rule rule, Rule.Compound body) {
    this.rule = rule;
    this.body = body;
    odds = new Odds(rule, body.where());
    threshold = Threshold.of(rule);
    for (Bound bound : body.goal().bounds().toList()) {
      boolean isUncertain = isUncertain(rule.stream(), body, bound);
      if (isUncertain) {
        uncertain.add(bound);
      }
      marginals.add(
          isUncertain ? marginals.size() : 0, new Marginal(bound, marginal(bound, isUncertain)));
    }
    jointOdds = JointTable.odds(rule.stream(), rule.sites(), body.where(), uncertain);
  }

  static boolean isUncertain(Schema stream, Rule.Compound body, Bound bound) {
    return bound.demand().atLeast() > 0
        && columns(body.where(), bound).stream().anyMatch(it -> Columns.isUncertain(stream, it));
  }

  private static BitSet columns(Predicate where, Bound bound) {
    BitSet columns = Columns.of(Predicate.both(where, bound.filter()));
    columns.or(Expressions.columns(bound.demand().value()));
    return columns;
  }

  private ToDoubleBiFunction<EventSeries, WorkBudget> marginal(Bound bound, boolean isUncertain) {
    Bound whole =
        new Bound(Predicate.both(body.where(), bound.filter()), bound.demand(), bound.text());
    if (isUncertain) {
      return Evaluator.of(ImpliedRules.rule(rule, whole, rule.threshold()))::probability;
    } else if (bound.demand().atLeast() == 0) {
      return (window, work) -> 1;
    }
    Object name =
        List.of(CertainTotal.class, new Subject(rule, whole.filter(), List.of(bound.demand())));
    Odds passes = new Odds(rule, whole.filter(), List.of(bound.demand().value()));
    return (window, work) -> {
      if (window.isPaged()) {
        return window.folded(
            name, paged -> CertainTotal.isReached(passes, bound.demand(), paged, work) ? 1.0 : 0.0);
      }
      CertainTotal total =
          window.reading(
              name, CertainTotal.class, all -> new CertainTotal(passes, bound.demand(), all, work));
      return total.isReached(window) ? 1 : 0;
    };
  }

  @Override
  public boolean isRelevant(Event event) {
    return odds.chance(event) > 0 && rule.hasKey(event);
  }

  @Override
  public long relevant(EventBlock block, long rows) {
    return odds.possible(block, rows);
  }

  @Override
  public BitSet columns() {
    BitSet columns = new BitSet();
    body.goal().bounds().forEach(bound -> columns.or(columns(body.where(), bound)));
    return columns;
  }

  @Override
  public double probability(List<Event> events, WorkBudget work) {
    return narrow(EventSeries.of(events), false, work).low();
  }

  @Override
  public boolean isHit(List<Event> events, WorkBudget work) {
    return narrow(EventSeries.of(events), true, work).low() >= threshold.exact();
  }

  /** Narrows the range until it is a point, or if that will do, until the threshold is outside. */
  private Range narrow(EventSeries window, boolean onlyDecides, WorkBudget work) {
    if (window.isEmpty()) {
      return new Range(0, 0);
    }
    Map<Bound, Double> known = new IdentityHashMap<>();

    for (int next = 0; ; next++) {
      work.charge(50L * marginals.size());
      Range range = range(body.goal(), bound -> known.getOrDefault(bound, Double.NaN));
      if (range.high() - range.low() < NEGLIGIBLE
          || (onlyDecides
              && (range.high() < threshold.lenient() || range.low() > threshold.strict()))) {
        return range;
      } else if (next == marginals.size()) {
        double exact = joint(window, known, work);
        return new Range(exact, exact);
      }
      Marginal marginal = marginals.get(next);
      known.put(marginal.bound(), marginal.probability().applyAsDouble(window, work));
    }
  }

  private double joint(EventSeries window, Map<Bound, Double> known, WorkBudget work) {
    List<Bound> open =
        uncertain.stream().filter(bound -> isOpen(known.getOrDefault(bound, 0.0))).toList();
    double[] byReached = new JointTable(jointOdds, open).distribution(window, work);
    Map<Bound, Double> world = new IdentityHashMap<>(known);
    world.replaceAll((bound, chance) -> Math.rint(chance));
    double probability = 0;
    for (int reached = 0; reached < byReached.length; reached++) {
      work.charge(50L * marginals.size());
      for (int i = 0; i < open.size(); i++) {
        world.put(open.get(i), (double) (reached >> i & 1));
      }
      probability +=
          byReached[reached] * range(body.goal(), bound -> world.getOrDefault(bound, 0.0)).low();
    }
    return Math.min(1, probability);
  }

  private static boolean isOpen(double chance) {
    return Math.min(chance, 1 - chance) >= NEGLIGIBLE;
  }

  /** The limits on a goal's probability, given that of each bound, or NaN where it is not known. */
  private static Range range(Goal goal, ToDoubleFunction<Bound> marginal) {
    if (goal instanceof Bound bound) {
      double chance = marginal.applyAsDouble(bound);
      return Double.isNaN(chance) ? new Range(0, 1) : new Range(chance, chance);
    }
    Rule.Junction junction = (Rule.Junction) goal;
    double low = junction.needsAll() ? 1 : 0;
    double high = low;
    for (Goal part : junction.parts()) {
      Range range = range(part, marginal);
      if (junction.needsAll()) {
        low = Math.max(0, Math.min(low, range.low()) - (1 - Math.max(low, range.low())));
        high = Math.min(high, range.high());
      } else {
        low = Math.max(low, range.low());
        high = Math.min(1, high + range.high());
      }
    }
    return new Range(low, high);
  }
}
