package dev.insitu.rules.filters;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.EventBlock;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Unseen;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Moments;
import dev.insitu.rules.probability.numbers.Threshold;
import dev.insitu.rules.probability.totals.Count;
import dev.insitu.rules.probability.totals.Measure;
import dev.insitu.rules.probability.totals.RoughTally;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Weighs an event by what it is expected to add to one measure, as a share of that one's budget.
 */
final class BudgetFilter implements Filter {
  /** Covers the rounding of a weight that is turned back into a whole number. */
  private static final double ROUNDING = 1e-6;

  /** A pass over so few events takes less time than the count of sites that it may spare. */
  private static final int SHORT_WINDOW = 256;

  private final Rule rule;
  private final Evaluator evaluator;
  private final Threshold threshold;
  private final List<Measure> measures;
  private final Measure own;
  private final double budget;

  /** Whether the measure is a whole number, and not only a mean. */
  private final boolean certain;

  /** Whether a site's weight limits the chance that any of its events satisfies the WHERE. */
  private final boolean limitsPresence;

  /** Whether it also limits how many of them are expected to. */
  private final boolean limitsEvents;

  BudgetFilter(Rule rule, int position) {
    this(rule, Evaluator.of(rule), Measure.of(rule), position);
  }

  /** The filters of one rule share its evaluator and its measures. */
  BudgetFilter(Rule rule, Evaluator evaluator, List<Measure> measures, int position) {
    this.rule = rule;
    this.evaluator = evaluator;
    certain = Filter.isCertain(rule, evaluator);
    // A certain rule holds or doesn't, whatever threshold it was given.
    threshold = certain ? new Threshold(1 - Rule.TOLERANCE) : Threshold.of(rule);
    this.measures = measures;
    own = measures.get(position);
    budget = Budgets.of(own, threshold);
    limitsPresence = own instanceof Count && rule.body() instanceof Rule.Having;
    limitsEvents = limitsPresence && !((Count) own).countsValues();
  }

  @Override
  public double weight(Event event) {
    return own.expected(event) / budget;
  }

  @Override
  public void weigh(EventBlock block, long rows, double[] weights) {
    own.expected(block, rows, weights);
    double scale = 1 / budget;
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      weights[row] *= scale;
    }
  }

  @Override
  public double heaviest() {
    return (own instanceof Count ? 1 : own.need()) / budget;
  }

  @Override
  public double budget() {
    return budget;
  }

  @Override
  public Object subject() {
    return own.subject();
  }

  @Override
  public double lightest() {
    return certain && own instanceof Count ? heaviest() : 0;
  }

  @Override
  public @Nullable Object group(Event event) {
    return own instanceof Count count ? count.valueOf(event) : null;
  }

  @Override
  public double mostAtOneSite() {
    return countsSites() ? heaviest() : Double.POSITIVE_INFINITY;
  }

  private boolean countsSites() {
    return own instanceof Count count && count.countsSites();
  }

  /** The most that a site's events of this weight are expected to add to the measure. */
  private double meanOf(double weight) {
    double mean = Math.min(weight, mostAtOneSite()) * budget;
    return certain ? Math.floor(mean * (1 + ROUNDING)) : mean;
  }

  @Override
  public boolean mayHit(List<Event> known, List<Unseen> unseen, WorkBudget work) {
    if (unseen.isEmpty()) {
      return evaluator.isHit(known, work);
    }
    double unseenMean = 0;
    for (Unseen some : unseen) {
      unseenMean += some.sites() * meanOf(some.weight());
    }
    if (known.size() <= SHORT_WINDOW && !hasMeanFor(own, known, unseenMean, work)) {
      return false;
    }
    // A count of sites has few terms and cells, whereas a sum may need thousands.
    for (Measure measure : measures) {
      if (measure instanceof Count count
          && count.countsSites()
          && !maySpanSites(count, known, unseen, work)) {
        return false;
      }
    }
    if (!mayReach(own, known, unseenMean, work)) {
      return false;
    }
    for (Measure measure : measures) {
      if (measure != own && limitsEvents) {
        int mostAnEventAdds = measure instanceof Count ? 1 : measure.need();
        if (!mayReach(measure, known, unseenMean * mostAnEventAdds, work)) {
          return false;
        }
      }
    }
    return true;
  }

  @Override
  public Headroom headroom(List<Event> known, WorkBudget work) {
    RoughTally tally = own.roughTally(known, work);
    return (unseenWeight, later) ->
        tally.headroom(threshold, unseenWeight * budget * (1 + ROUNDING), later);
  }

  @Override
  public double chance(Event event) {
    return own.chance(event);
  }

  @Override
  public Moments moments(Event event, WorkBudget work) {
    return own.roughMoments(event, work);
  }

  @Override
  public boolean mayHit(Moments known, double unseenWeight) {
    double unseenMean = unseenWeight * budget * (1 + ROUNDING);
    return known.mean() + unseenMean >= budget
        && known.reachesAtMost(own.need(), unseenMean) >= threshold.lenient();
  }

  private boolean mayReach(Measure measure, List<Event> known, double unseenMean, WorkBudget work) {
    return unseenMean >= budgetOf(measure)
        || hasMeanFor(measure, known, unseenMean, work)
            && measure.tally(known, work).mayReach(threshold, unseenMean);
  }

  private boolean hasMeanFor(
      Measure measure, List<Event> known, double unseenMean, WorkBudget work) {
    double least = budgetOf(measure);
    return unseenMean >= least || measure.tally(known, work).mean() + unseenMean >= least;
  }

  private double budgetOf(Measure measure) {
    return measure == own ? budget : Budgets.of(measure, threshold);
  }

  /**
   * However much a site holds, it counts once. Unless weight limits their number, its unseen events
   * may be certain and weigh nothing.
   */
  private boolean maySpanSites(
      Count sites, List<Event> known, List<Unseen> unseen, WorkBudget work) {
    int present = 0;
    double mean = 0;
    for (Unseen some : unseen) {
      present += presenceOf(some) == 1 ? some.sites() : 0;
      mean += presenceOf(some) * some.sites();
    }
    // A count's variance is at most its mean, so Cantelli's inequality bounds a shortfall. That
    // spares a crowd of sites its distribution.
    double surplus = Math.max(0, mean - sites.need() + 1);
    if (present >= sites.need()
        || surplus * surplus > threshold.lenient() * (mean + surplus * surplus)
        || known.size() <= SHORT_WINDOW && sites.tally(known, work).reachesAlone(threshold)) {
      return true;
    }
    Map<Object, Double> chances = new LinkedHashMap<>();
    for (Unseen some : unseen) {
      for (int i = 0; i < some.sites() && presenceOf(some) > 0; i++) {
        chances.put(some.site() == null ? new Object() : some.site(), presenceOf(some));
      }
    }
    return sites.reaches(known, chances, work) >= threshold.lenient();
  }

  /** The most that the chance can be that one of these sites counts. */
  private double presenceOf(Unseen some) {
    if (some.site() != null && !rule.covers(some.site())) {
      return 0;
    }
    return limitsPresence ? Math.min(1, meanOf(some.weight())) : 1;
  }

  @Override
  public String describe() {
    String share =
        own instanceof Count
            ? "its probability"
            : "its expected amount, capped at " + own.need() + ",";
    return ("%s must reach %s with probability %s, so its mean must be at least %s;"
            + " an event weighs %s over that")
        .formatted(own.name(), own.need(), rounded(rule.threshold()), rounded(budget), share);
  }

  private static String rounded(double number) {
    return BigDecimal.valueOf(number)
        .round(new MathContext(7))
        .stripTrailingZeros()
        .toPlainString();
  }
}
