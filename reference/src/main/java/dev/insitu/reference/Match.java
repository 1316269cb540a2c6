package dev.insitu.reference;

import dev.insitu.protocol.message.AlertCommands.Exhibit;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A hit that gets an alert, with all the relevant events of its window in time order. */
public record Match(Rule rule, String key, long endMs, double probability, List<Exhibit> events) {
  private static final int MOST_EVIDENCE = 50;

  /** The record of a system that knows everything at once, with the likeliest events. */
  public Command.Alert toAlert() {
    return toAlert(
        shown().sorted(Comparator.comparingLong(exhibit -> exhibit.event().time())).toList());
  }

  /** The same with other evidence. */
  public Command.Alert toAlert(List<Exhibit> evidence) {
    long asOfMs = rule.settles() ? Reference.asOfMs(rule, endMs, endMs) : endMs;
    return new Command.Alert(
        false,
        rule.name(),
        1,
        rule.stream().name(),
        key,
        endMs,
        probability,
        asOfMs,
        asOfMs,
        List.of(),
        evidence);
  }

  private Stream<Exhibit> shown() {
    Model model = new Reference(rule).model;
    if (rule.body() instanceof Rule.Pattern pattern) {
      return keepingAMatch(model, pattern.steps().size());
    } else if (rule.body() instanceof Rule.Sequence sequence) {
      return keepingAMatch(model, sequence.steps().size());
    }
    return events.stream()
        .sorted(Comparator.comparingDouble(exhibit -> -model.chance(exhibit.event())))
        .limit(MOST_EVIDENCE);
  }

  /**
   * Cuts the events into more parts than there are steps, and drops the part that is missed least,
   * until few enough are left. Some part holds no step of a given match, so a match remains.
   */
  private Stream<Exhibit> keepingAMatch(Model model, int steps) {
    List<Exhibit> kept = events;
    while (kept.size() > Math.max(MOST_EVIDENCE, steps)) {
      List<Exhibit> all = kept;
      double best = -1;
      for (int part = 0; part <= steps && best < probability; part++) {
        List<Exhibit> rest = new ArrayList<>(all);
        rest.subList(all.size() * part / (steps + 1), all.size() * (part + 1) / (steps + 1))
            .clear();
        double without = model.probability(rest.stream().map(Exhibit::event).toList());
        if (without > best) {
          best = without;
          kept = rest;
        }
      }
    }
    return kept.stream();
  }
}
