package dev.insitu.site.store;

import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.rules.Event;

/** An event with the number and the cluster time that its site gave it. */
public record SavedEvent(long seq, long savedAtMs, Event event) {
  /**
   * Whether it is dated or was saved before this instant. A rule that ends there needs no other.
   */
  public boolean precedes(long timeMs) {
    return event.time() < timeMs || savedAtMs < timeMs;
  }

  /** Whether the rule's ceilings must hold for it. */
  public boolean countsFor(LaneRule rule) {
    return precedes(rule.untilMs()) && rule.isRelevant(event);
  }
}
