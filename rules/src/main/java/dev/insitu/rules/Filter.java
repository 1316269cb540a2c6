package dev.insitu.rules;

import dev.insitu.rules.filters.Filters;
import java.util.List;
import java.util.Map;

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

  /** The weight of a relevant event; it may be 0. */
  double weight(Event event);

  /** The most that any one event can weigh. */
  double heaviest();

  /**
   * False only if no hit can be made of the known events and any others within the given limits.
   *
   * @param known relevant events of one key, in time order
   * @param unseen for each site that may hold further relevant events, at any times, the most that
   *     they weigh together; may be infinite
   */
  boolean mayHit(List<Event> known, Map<String, Double> unseen, WorkBudget work);

  /** The same, however long it takes. */
  default boolean mayHit(List<Event> known, Map<String, Double> unseen) {
    return mayHit(known, unseen, WorkBudget.unlimited());
  }

  /** The condition in words and numbers, for people. */
  String describe();
}
