package dev.insitu.reference;

import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a rule means, worked out in one place with all events at hand. The engine is held against
 * this, so it takes nothing from the engine but the parsed rule and its scalar functions. Safe for
 * concurrent use.
 */
public final class Reference {
  private final Rule rule;
  final Model model;
  final double[] needs;

  public Reference(Rule rule) {
    this.rule = rule;
    if (rule.body() instanceof Rule.Having having) {
      model = new AggregateModel(having);
    } else if (rule.body() instanceof Rule.Compound compound) {
      model = new CompoundModel(rule.stream(), compound);
    } else if (rule.body() instanceof Rule.Sequence sequence) {
      model = new SequenceModel(sequence);
    } else {
      model = new PatternModel((Rule.Pattern) rule.body());
    }
    this.needs = model.needs();
  }

  public Rule rule() {
    return rule;
  }

  public boolean isRelevant(Event event) {
    return rule.covers(event.site()) && rule.hasKey(event) && model.chance(event) > 0;
  }

  /** The probability on one key's events, in any order. Their span is not checked. */
  public double probability(List<Event> window) {
    return model.probability(prepared(window));
  }

  public boolean isHit(List<Event> window) {
    return model.decide(prepared(window), target()).low() >= target();
  }

  /** The alerts that are due if these events are saved in this order, which is time order. */
  public List<Match> alerts(Iterable<Event> events) {
    List<Match> matches = new ArrayList<>();
    Matcher matcher = new Matcher(this, matches::add);
    Map<String, Long> saved = new HashMap<>();
    events.forEach(event -> matcher.accept(saved.merge(event.site(), 1L, Long::sum) - 1, event));
    matcher.finish();
    return matches;
  }

  /** The least probability of a hit. */
  double target() {
    return rule.threshold() - Rule.TOLERANCE;
  }

  private List<Event> prepared(List<Event> window) {
    return window.stream()
        .filter(this::isRelevant)
        .sorted(Comparator.comparingLong(Event::time))
        .toList();
  }
}
