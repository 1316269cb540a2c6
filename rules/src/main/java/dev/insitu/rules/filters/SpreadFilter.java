package dev.insitu.rules.filters;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.EventBlock;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Unseen;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.Cost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For a certain pattern with m separate pairs of steps, each of which must be at two sites. A match
 * has 2m events for those, and no site has more than m of them. So one site's events weigh at most
 * a half, however many they are, and a stray event at another site does not make up the rest.
 */
final class SpreadFilter implements Filter {
  /** Covers the rounding of a weight that is turned back into a whole number. */
  private static final double ROUNDING = 1 + 1e-6;

  private final Evaluator evaluator;
  private final Cost cost;
  private final Rule.Bound steps;
  private final Filter count;
  private final int pairs;

  /** The bound counts the events that may be a step of some pair. */
  SpreadFilter(Rule rule, Evaluator evaluator, Rule.Bound steps) {
    this.evaluator = evaluator;
    this.cost = Cost.of(rule);
    this.steps = steps;
    this.count = new ImpliedFilter(rule, evaluator, List.of(steps));
    this.pairs = (int) steps.demand().atLeast() / 2;
  }

  @Override
  public double weight(Event event) {
    return count.weight(event);
  }

  @Override
  public void weigh(EventBlock block, long rows, double[] weights) {
    count.weigh(block, rows, weights);
  }

  @Override
  public double weight(List<Event> events) {
    return Math.min(count.weight(events), mostAtOneSite());
  }

  @Override
  public double heaviest() {
    return count.heaviest();
  }

  @Override
  public double budget() {
    return count.budget();
  }

  @Override
  public Object subject() {
    return count.subject();
  }

  @Override
  public double lightest() {
    return count.lightest();
  }

  @Override
  public double mostAtOneSite() {
    return pairs * heaviest();
  }

  @Override
  public boolean mayHit(List<Event> known, List<Unseen> unseen, WorkBudget work) {
    if (unseen.isEmpty()) {
      return evaluator.isHit(known, work);
    }
    double total = 0;
    Map<String, Double> bySite = new HashMap<>();
    for (Unseen some : unseen) {
      double events = Math.min(pairs, Math.floor(some.weight() / heaviest() * ROUNDING));
      total += some.sites() * events;
      if (some.site() != null) {
        bySite.put(some.site(), events);
      }
    }
    for (int i = 0; i < known.size() && total < 2 * pairs; i++) {
      Event event = known.get(i);
      work.charge(cost.units(event));
      if (weight(event) > 0 && bySite.merge(event.site(), 1.0, Double::sum) <= pairs) {
        total++;
      }
    }
    return total >= 2 * pairs;
  }

  @Override
  public String describe() {
    return "a hit needs %s, so %d events of which at most %d count at one site"
        .formatted(steps.text(), 2 * pairs, pairs);
  }
}
