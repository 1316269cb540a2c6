package dev.insitu.reference;

import dev.insitu.rules.Event;

/**
 * Follows one key's window of a {@link Rule.Judged} rule, so that a verdict need not read all of
 * it.
 */
interface Tracker {
  void add(Event newest);

  void remove(Event oldest);

  /**
   * Whether the probability of the window, whose events it has been told of, reaches the target.
   */
  boolean reaches(double target, Iterable<Event> window);
}
