package dev.insitu.site;

import dev.insitu.protocol.LaneRule;
import dev.insitu.protocol.Steps;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One rule of a lane at this site. */
final class RuleState {
  /** Replaced when the rule is given an end, or its stream another column. */
  LaneRule rule;

  /** Where its filters begin in a {@link KeyLoad}. */
  int firstSlot;

  /** How many relevant events have ever been indexed. */
  long indexed;

  /** For each filter, the most that all events of this site can weigh. */
  final double[] mostWeight;

  final long withinMs;

  private @Nullable Steps allowance;

  RuleState(LaneRule rule) {
    this.rule = rule;
    this.withinMs = rule.withinMs();
    this.mostWeight =
        IntStream.range(0, rule.filters().size())
            .mapToDouble(filter -> rule.filters().get(filter).mostAtOneSite() * rule.share(filter))
            .toArray();
  }

  /** The slot after its last. */
  int endSlot() {
    return firstSlot + mostWeight.length;
  }

  int id() {
    return rule.id();
  }

  /** Whether the coordinators have been told that the site keeps its invariant for this rule. */
  boolean isOpen() {
    return allowance != null;
  }

  Steps allowance() {
    return allowance == null ? Steps.NONE : allowance;
  }

  void allow(Steps level) {
    allowance = level;
  }
}
