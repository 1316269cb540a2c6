package dev.insitu.rules.probability.patterns;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.EventBlock;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Threshold;
import dev.insitu.rules.probability.predicates.Columns;
import dev.insitu.rules.probability.predicates.Odds;
import dev.insitu.rules.probability.totals.EventSeries;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Evaluates a pattern that has a PERMUTE, or comparisons between its steps. */
public final class SequenceEvaluator implements Evaluator {
  /** What has been read from a series of events, from which its windows are evaluated. */
  interface Reading {
    /** The probability that the events at these positions take every step. */
    double probability(int from, int until, WorkBudget work);
  }

  private final Rule rule;
  private final Rule.Sequence body;
  private final String name;
  private final Threshold threshold;

  /** The same steps in a row and without links read the same events. */
  private final PatternEvaluator plain;

  /** One for each stage. */
  private final List<Odds> odds;

  private final Optional<UncertainPair> pair;

  public SequenceEvaluator(Rule rule, Rule.Sequence body) {
    this.rule = rule;
    this.body = body;
    name = rule.text().intern();
    threshold = Threshold.of(rule);
    pair = UncertainPair.of(rule.stream(), rule.sites(), body);
    plain = new PatternEvaluator(rule, new Rule.Pattern(body.steps()));
    odds =
        body.stages().stream()
            .map(stage -> PermutedSteps.odds(rule.stream(), rule.sites(), stage))
            .toList();
  }

  @Override
  public boolean isRelevant(Event event) {
    return plain.isRelevant(event);
  }

  @Override
  public long relevant(EventBlock block, long rows) {
    return plain.relevant(block, rows);
  }

  @Override
  public BitSet columns() {
    BitSet columns = plain.columns();
    body.links().forEach(link -> columns.or(Columns.of(link.test())));
    return columns;
  }

  @Override
  public double probability(List<Event> events, WorkBudget work) {
    EventSeries window = EventSeries.of(events);
    if (pair.isPresent()) {
      return window.isPaged()
          ? window.folded(name, paged -> pair.get().probability(paged, work))
          : pair.get().probability(events, work);
    }
    if (window.isPaged()) {
      return window.folded(
          name,
          paged ->
              body.links().isEmpty()
                  ? PermutedSteps.fold(body.stages(), odds, paged, work)
                  : new PagedLinks(rule.stream(), body.links(), odds, paged, work).probability());
    }
    return window
        .reading(
            name,
            Reading.class,
            all ->
                body.links().isEmpty()
                    ? new PermutedSteps(body.stages(), odds, all, work)
                    : new LinkedSteps(rule.stream(), body.links(), odds, all, work))
        .probability(window.from(), window.until(), work);
  }

  @Override
  public boolean isHit(List<Event> events, WorkBudget work) {
    return probability(events, work) >= threshold.exact();
  }

  /** The position after the last event that has the same time as this one. */
  static int endOfInstant(List<Event> events, int first, int until) {
    int next = first + 1;
    while (next < until && events.get(next).time() == events.get(first).time()) {
      next++;
    }
    return next;
  }
}
