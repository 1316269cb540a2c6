package dev.insitu.reference;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.rules.Event;
import dev.insitu.rules.Exact;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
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
    this.model = modelOf(rule.stream(), rule.body());
    this.needs = model.needs();
  }

  private static Model modelOf(Schema stream, Rule.Body body) {
    if (body instanceof Rule.Having having) {
      return new AggregateModel(having);
    } else if (body instanceof Rule.Compound compound) {
      return new CompoundModel(stream, compound);
    } else if (body instanceof Rule.Sequence sequence) {
      return new SequenceModel(sequence);
    } else if (body instanceof Rule.Pattern pattern) {
      return new PatternModel(pattern);
    }
    Rule.Judged judged = (Rule.Judged) body;
    Model envelope = modelOf(stream, judged.envelope());
    if (judged.exact() instanceof Exact.Steps steps) {
      return steps.isPlain() ? envelope : new StepsModel(envelope, steps);
    }
    return new TotalsModel(envelope, (Exact.Totals) judged.exact());
  }

  public Rule rule() {
    return rule;
  }

  public boolean isRelevant(Event event) {
    return rule.covers(event.site()) && rule.hasKey(event) && model.chance(event) > 0;
  }

  /** Whether a window ends {@link Rule#leadMs} after this event. */
  public boolean makesWindow(Event event) {
    return isRelevant(event) && model.makesWindow(event);
  }

  /**
   * When a window with SETTLE is judged.
   *
   * @param savedAtMs that of the first event that makes it
   */
  public static long asOfMs(Rule rule, long endMs, long savedAtMs) {
    long dueMs = Math.max(endMs + rule.settleMs(), savedAtMs);
    return dueMs + Math.floorMod(-dueMs, Topology.DEFAULT_BEAT_MS);
  }

  /**
   * The probability on one key's events, in any order. Their span is not checked. If the rule ends
   * in an absence, the window starts at the first.
   */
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
