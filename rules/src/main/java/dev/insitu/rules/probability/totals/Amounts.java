package dev.insitu.rules.probability.totals;

import dev.insitu.rules.Event;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Outcomes;

/**
 * What an {@code Accumulator} reads of the events that it is given. Each is known by a position.
 */
interface Amounts {
  Totals totals();

  Event event(int event);

  /** What the event may add, leaving out the count of groups. Valid until the next call. */
  Outcomes outcomes(int event, WorkBudget work);

  /** The group's event after this one, or some position after the group's last. */
  int next(int event);
}
