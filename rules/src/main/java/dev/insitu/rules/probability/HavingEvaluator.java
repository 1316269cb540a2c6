package dev.insitu.rules.probability;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.EventBlock;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Rule.Demand;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Threshold;
import dev.insitu.rules.probability.predicates.Columns;
import dev.insitu.rules.probability.predicates.Odds;
import dev.insitu.rules.probability.totals.Demands;
import dev.insitu.rules.probability.totals.Distribution;
import dev.insitu.rules.probability.totals.EventSeries;
import dev.insitu.rules.probability.totals.Measure;
import dev.insitu.rules.probability.totals.Tally;
import dev.insitu.rules.probability.totals.Totals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Evaluates aggregates. All demands hold together no more often than any one of them does, and fail
 * no more often than their failures add up to. So each is looked at alone first, by its moments and
 * then on ever finer grids, and the joint distribution is the last resort.
 */
public final class HavingEvaluator implements Evaluator {
  /** A demand that fails, or holds, less often than this is taken never to. */
  private static final double NEVER = 1e-15;

  /** Demands that fail less often than this hardly lower the probability of the first. */
  private static final double CLOSE = 0.02;

  private final Rule rule;
  private final Predicate where;
  private final Odds odds;
  private final Odds jointOdds;
  private final Threshold threshold;
  private final List<Demand> demands;
  private final Totals allTotals;
  private final List<Measure> measures;

  public HavingEvaluator(Rule rule, Rule.Having having) {
    this.rule = rule;
    where = having.where();
    odds = new Odds(rule, where);
    threshold = Threshold.of(rule);
    demands = Demands.binding(having.demands());
    jointOdds = new Odds(rule, where, Demands.values(demands));
    allTotals = Totals.of(rule, where, jointOdds, demands);
    measures = Measure.of(rule);
  }

  @Override
  public boolean isRelevant(Event event) {
    return rule.hasKey(event) && odds.chance(event) > 0;
  }

  @Override
  public long relevant(EventBlock block, long rows) {
    return odds.possible(block, rows);
  }

  @Override
  public BitSet columns() {
    BitSet columns = Columns.of(where);
    for (Demand demand : ((Rule.Having) rule.body()).demands()) {
      columns.or(Expressions.columns(demand.value()));
    }
    return columns;
  }

  @Override
  public double probability(List<Event> window, WorkBudget work) {
    EventSeries events = EventSeries.of(window);
    Tally[] tallies = new Tally[measures.size()];
    return tallyUnlessUnder(NEVER, events, tallies, work)
        ? joint(events, tallies, Distribution.Grid.EXACT, work)
        : 0;
  }

  @Override
  public boolean isHit(List<Event> window, WorkBudget work) {
    EventSeries events = EventSeries.of(window);
    return events.remembered(this, () -> decide(events, work), hit -> 1);
  }

  private boolean decide(EventSeries events, WorkBudget work) {
    Tally[] tallies = new Tally[measures.size()];
    if (!tallyUnlessUnder(threshold.lenient(), events, tallies, work)) {
      return false;
    }
    double[] misses = new double[tallies.length];
    int[] units = new int[tallies.length];
    for (int i = 0; i < tallies.length; i++) {
      misses[i] = tallies[i].missesAtMost();
      units[i] = misses[i] < NEVER ? 0 : tallies[i].coarsestUnit();
    }
    int lastUnit = 1;
    for (boolean refined = true; refined; ) {
      refined = false;
      // Demands that each nearly suffice fail together, which a rounded first total can show.
      if (lastUnit > 1
          && units[0] == 1
          && !provesHit(misses)
          && misses[0] < Arrays.stream(misses).sum() - CLOSE
          && joint(events, tallies, new Distribution.Grid(lastUnit, true), work)
              < threshold.lenient()) {
        return false;
      }
      lastUnit = units.length == 0 ? 1 : units[0];
      for (int i = 0; i < tallies.length; i++) {
        if (provesHit(misses)) {
          return true;
        }
        int unit = units[i];
        if (unit > 0) {
          double atMost = tallies[i].reaches(unit, true);
          if (atMost < threshold.lenient()) {
            return false;
          }
          double atLeast = unit == 1 ? atMost : tallies[i].reaches(unit, false);
          misses[i] = Math.min(misses[i], 1 - atLeast);
          units[i] = unit == 1 ? 0 : Tally.finer(unit);
          refined = true;
        }
      }
    }
    return joint(events, tallies, Distribution.Grid.EXACT, work) >= threshold.exact();
  }

  private boolean provesHit(double[] misses) {
    double atLeast = 1;
    for (double miss : misses) {
      atLeast -= miss;
    }
    return atLeast > threshold.strict();
  }

  /** Fills the tallies, but gives up at one whose moments put it under the floor. */
  private boolean tallyUnlessUnder(
      double floor, List<Event> events, Tally[] tallies, WorkBudget work) {
    for (int i = 0; i < tallies.length; i++) {
      tallies[i] = measures.get(i).tally(events, work);
      if (tallies[i].reachesAtMost() < floor) {
        return false;
      }
    }
    return !events.isEmpty();
  }

  /** The grid is that of the first demand which is not sure to hold. */
  private double joint(
      EventSeries events, Tally[] tallies, Distribution.Grid grid, WorkBudget work) {
    List<Demand> open = new ArrayList<>();
    int last = 0;
    for (int i = 0; i < tallies.length; i++) {
      if (tallies[i].missesAtMost() >= NEVER) {
        open.add(demands.get(i));
        last = i;
      }
    }
    return switch (open.size()) {
      case 0 -> 1;
      case 1 -> tallies[last].reaches(grid.unit(), true);
      default ->
          (open.size() == demands.size() ? allTotals : Totals.of(rule, where, jointOdds, open))
              .distribution(events, grid, work)
              .probability(work);
    };
  }
}
