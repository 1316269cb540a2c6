package dev.insitu.lab.reference;

import dev.insitu.protocol.Command;
import dev.insitu.protocol.Command.Exhibit;
import dev.insitu.rules.Rule;
import java.util.Comparator;
import java.util.List;

/** A hit that gets an alert, with all the relevant events of its window in time order. */
public record Match(Rule rule, String key, long endMs, double probability, List<Exhibit> events) {
  private static final int MOST_EVIDENCE = 50;

  /** The record of a system that knows everything at once, with the likeliest events. */
  public Command.Alert toAlert() {
    Model model = new Reference(rule).model;
    List<Exhibit> evidence =
        events.stream()
            .sorted(Comparator.comparingDouble(exhibit -> -model.chance(exhibit.event())))
            .limit(MOST_EVIDENCE)
            .sorted(Comparator.comparingLong(exhibit -> exhibit.event().time()))
            .toList();
    return new Command.Alert(
        false,
        rule.name(),
        1,
        rule.stream().name(),
        key,
        endMs,
        probability,
        endMs,
        endMs,
        List.of(),
        evidence);
  }
}
