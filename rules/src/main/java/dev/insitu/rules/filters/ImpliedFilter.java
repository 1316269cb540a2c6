package dev.insitu.rules.filters;

import static java.util.stream.Collectors.joining;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.EventBlock;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Unseen;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.ImpliedRules;
import dev.insitu.rules.probability.numbers.Moments;
import dev.insitu.rules.probability.numbers.Threshold;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The filter of some bounds of which a hit has to reach one. If a hit has probability θ, one of k
 * such bounds is reached with probability θ/k. So each bound gets its filter for that threshold,
 * and an event weighs the most that it does under any of them.
 */
final class ImpliedFilter implements Filter {
  private final Evaluator evaluator;
  private final List<Rule.Bound> bounds;
  private final List<Filter> filters;

  /** The one filter, if there is no choice. Only then do its groups and counts carry over. */
  private final @Nullable Filter only;

  private final double lightest;
  private final Threshold threshold;

  /** Whether a site's weight limits the chance that any of its events is a step of the pattern. */
  private final boolean limitsSteps;

  ImpliedFilter(Rule rule, Evaluator evaluator, List<Rule.Bound> bounds) {
    this.evaluator = evaluator;
    this.bounds = bounds;
    double threshold = rule.threshold() / bounds.size();
    filters =
        bounds.stream()
            .<Filter>map(bound -> new BudgetFilter(ImpliedRules.rule(rule, bound, threshold), 0))
            .toList();
    only = filters.size() == 1 ? filters.get(0) : null;
    // Where relevant events can weigh nothing, even the least room is worth having.
    lightest =
        only != null && ImpliedRules.countsAllEvents(rule.body(), bounds.get(0))
            ? only.lightest()
            : 0;
    this.threshold = Threshold.of(rule);
    limitsSteps =
        rule.body() instanceof Rule.Sequence
            && ImpliedRules.countsAllEvents(rule.body(), bounds.get(0))
            && (bounds.get(0).demand().aggregate() == Rule.Aggregate.COUNT
                || mostAtOneSite() < Double.POSITIVE_INFINITY);
  }

  @Override
  public double weight(Event event) {
    double weight = 0;
    for (Filter filter : filters) {
      weight = Math.max(weight, filter.weight(event));
    }
    return weight;
  }

  @Override
  public void weigh(EventBlock block, long rows, double[] weights) {
    if (only == null) {
      Filter.super.weigh(block, rows, weights);
    } else {
      only.weigh(block, rows, weights);
    }
  }

  @Override
  public double heaviest() {
    return only != null
        ? only.heaviest()
        : filters.stream().mapToDouble(Filter::heaviest).max().orElseThrow();
  }

  @Override
  public double budget() {
    return only == null ? 1 : only.budget();
  }

  @Override
  public Object subject() {
    return only == null
        ? filters.stream().map(it -> List.of(it.subject(), it.budget(), it.heaviest())).toList()
        : only.subject();
  }

  @Override
  public boolean weighsAtMost(Filter other) {
    // With a choice there are no groups, so events add up that the other may count once.
    return other instanceof ImpliedFilter implied && (only != null || implied.only == null)
        ? filters.stream().allMatch(own -> implied.filters.stream().anyMatch(own::weighsAtMost))
        : Filter.super.weighsAtMost(other);
  }

  @Override
  public double lightest() {
    return lightest;
  }

  @Override
  public @Nullable Object group(Event event) {
    return only == null ? null : only.group(event);
  }

  @Override
  public double mostAtOneSite() {
    return only == null ? Double.POSITIVE_INFINITY : only.mostAtOneSite();
  }

  @Override
  public boolean mayHit(List<Event> known, List<Unseen> unseen, WorkBudget work) {
    return unseen.isEmpty()
        ? evaluator.isHit(known, work)
        : filters.stream().anyMatch(filter -> filter.mayHit(known, unseen, work))
            && (!limitsSteps || mayComplete(known, unseen, work));
  }

  /**
   * The bounds know nothing of order and comparisons. But a match is known, or has an unseen step.
   */
  private boolean mayComplete(List<Event> known, List<Unseen> unseen, WorkBudget work) {
    double anyUnseen =
        budget() * unseen.stream().mapToDouble(some -> some.sites() * some.weight()).sum();
    return anyUnseen >= threshold.lenient()
        || anyUnseen + (1 - anyUnseen) * evaluator.probability(known, work) >= threshold.lenient();
  }

  @Override
  public Headroom headroom(List<Event> known, WorkBudget work) {
    return only == null ? Headroom.NONE : only.headroom(known, work);
  }

  @Override
  public double chance(Event event) {
    return only == null ? 1 : only.chance(event);
  }

  @Override
  public Moments moments(Event event, WorkBudget work) {
    return only == null ? Filter.super.moments(event, work) : only.moments(event, work);
  }

  @Override
  public boolean mayHit(Moments known, double unseenWeight) {
    return only == null
        ? Filter.super.mayHit(known, unseenWeight)
        : only.mayHit(known, unseenWeight);
  }

  @Override
  public String describe() {
    return "a hit needs %s, so %s%s"
        .formatted(
            bounds.stream().map(Rule.Bound::text).collect(joining(" or ")),
            filters.stream().map(Filter::describe).collect(joining("; or else ")),
            only == null ? "; the highest of these weights counts" : "");
  }
}
