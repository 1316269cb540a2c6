package dev.insitu.rules;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.rules.filters.Filters;
import dev.insitu.rules.probability.numbers.Moments;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One necessary condition for a hit that adds up over events and sites: every event has a weight,
 * and events that together weigh less than 1 are no hit. Rounding errs toward more weight. Safe for
 * concurrent use.
 */
public interface Filter {
  /** Every filter of the rule, the one that promises most without knowing the traffic first. */
  static List<Filter> of(Rule rule) {
    return Filters.of(rule);
  }

  /** One more, if the rule is a certain pattern with steps that must be at different sites. */
  static Optional<Filter> acrossSites(Rule rule) {
    return Filters.acrossSites(rule);
  }

  /**
   * Better forms of those that round a sum's fractions up to whole numbers, by their positions.
   * They can't take those places, since a running rule keeps its scale. One whose rough form would
   * say nothing has a position after all of {@link #of}.
   */
  static SortedMap<Integer, Filter> finer(Rule rule) {
    return Filters.finer(rule);
  }

  /** The filters that are numbered after those of {@link #of}. */
  static List<Filter> further(Rule rule) {
    return Stream.concat(acrossSites(rule).stream(), finer(rule).values().stream()).toList();
  }

  /** Whether the rule reads no uncertain column, so that every window's probability is 0 or 1. */
  static boolean isCertain(Rule rule) {
    return isCertain(rule, Evaluator.of(rule));
  }

  /** The same for a rule that has been compiled already. */
  static boolean isCertain(Rule rule, Evaluator evaluator) {
    return evaluator.columns().stream()
        .allMatch(column -> rule.stream().columns().get(column).type().isCertain());
  }

  /** Whether some filter of the rule weighs an event by a bound that is looked up for it. */
  static boolean hasBoundForEachKey(Rule rule) {
    return Filters.hasBoundForEachKey(rule);
  }

  /** The weight of a relevant event; it may be 0. */
  double weight(Event event);

  /** The same, but for rounding, for each of these rows. The other rows' weights stay. */
  default void weigh(EventBlock block, long rows, double[] weights) {
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      weights[row] = weight(block.event(row));
    }
  }

  /** The most that any one event, or any one {@link #group} of a site's events, can weigh. */
  double heaviest();

  /**
   * The mean that a hit needs of the filter's total. An event weighs what it adds to that, over
   * this.
   */
  double budget();

  /**
   * Equal only for filters that total the same thing under the same condition, whatever their
   * needs. An event that is relevant to both then adds the same to each, up to the lower need.
   */
  Object subject();

  /**
   * True only if no events weigh more under this filter than under the other. Both rules must have
   * the same relevant events.
   */
  default boolean weighsAtMost(Filter other) {
    // A sum's heaviest event is the same under any bound, but for the last bits.
    return subject().equals(other.subject())
        && budget() >= other.budget()
        && heaviest() <= other.heaviest() * (1 + 1e-14)
        && mostAtOneSite() <= other.mostAtOneSite();
  }

  /** Under a certain count, what one counted event weighs. Otherwise 0. */
  default double lightest() {
    return 0;
  }

  /**
   * Under a distinct count, the value that the event is counted by; otherwise null. A thousand
   * calls to one number are one number, so the events of a group weigh no more than {@link
   * #heaviest} together.
   */
  default @Nullable Object group(Event event) {
    return null;
  }

  /**
   * The most that all of one site's events can weigh together; infinite unless sites are counted.
   */
  default double mostAtOneSite() {
    return Double.POSITIVE_INFINITY;
  }

  /** What these relevant events of one site weigh together. */
  default double weight(List<Event> events) {
    double alone = 0;
    Map<Object, Double> groups = new LinkedHashMap<>();
    for (Event event : events) {
      Object group = group(event);
      if (group == null) {
        alone += weight(event);
      } else {
        groups.merge(group, weight(event), (sum, more) -> Math.min(heaviest(), sum + more));
      }
    }
    return alone + groups.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  /**
   * False only if no hit can be made of the known events and any others within the given limits.
   *
   * @param known relevant events of one key, in time order
   */
  boolean mayHit(List<Event> known, List<Unseen> unseen, WorkBudget work);

  /** The same with a weight for each site. */
  default boolean mayHit(List<Event> known, Map<String, Double> unseen, WorkBudget work) {
    return mayHit(known, Unseen.of(unseen), work);
  }

  /**
   * False only if no hit can be made of some events whose {@link #moments} add up to these, and
   * unseen ones of this weight at all sites together. It takes the same time for any number.
   */
  default boolean mayHit(Moments known, double unseenWeight) {
    return known.mean() + unseenWeight >= 1 - 1e-9;
  }

  /** A quick test of these known events, by the filter's own total alone. */
  default Headroom headroom(List<Event> known, WorkBudget work) {
    return Headroom.NONE;
  }

  /** How far some known events are from a hit. It keeps its partial results, for one thread. */
  interface Headroom {
    Headroom NONE = (unseenWeight, work) -> 0;

    /**
     * No hit can be made of the known events, unseen ones of this weight at all sites together, and
     * further ones whose {@link #chance}s add up to less than the result. So 0 rules nothing out.
     */
    double beside(double unseenWeight, WorkBudget work);
  }

  /** How much of a {@link #headroom} a relevant event uses up. */
  default double chance(Event event) {
    return 1;
  }

  /** What a relevant event adds to a total that is never less than the filter's own. */
  default Moments moments(Event event, WorkBudget work) {
    return new Moments(weight(event), 0, 0, 0, 0, 0);
  }

  /** The condition in words and numbers, for people. */
  String describe();
}
