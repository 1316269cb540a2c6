package dev.insitu.protocol.catalog;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Judge;
import dev.insitu.rules.Rule;
import dev.insitu.rules.filters.StepComparison;
import dev.insitu.rules.probability.Cost;
import dev.insitu.rules.probability.patterns.PatternEvidence;
import dev.insitu.rules.probability.predicates.PartialTest;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a {@link LaneRule} that are costly to make. They depend only on the rule's text and
 * on the columns that it reads, so they outlast every other change. Safe for concurrent use.
 */
final class CompiledRule {
  final Evaluator evaluator;
  final @Nullable PatternEvidence patternEvidence;
  final List<Filter> filters;

  /** The same, and then the {@linkplain Filter#further further} ones. */
  final List<Filter> allFilters;

  final @Nullable StepComparison comparison;

  /** What an evaluation has thrown, until that is reported. */
  final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

  private final Rule rule;

  // Compiled at their first use. Threads that race for one compile equal ones.
  private volatile @Nullable Cost cost;
  private volatile @Nullable Judge judge;

  private volatile @Nullable Summarizer summarizer;
  private volatile @Nullable PartialTest partialTest;

  CompiledRule(Rule rule) {
    this.rule = rule;
    this.evaluator = Evaluator.of(rule);
    this.patternEvidence = PatternEvidence.of(rule.envelope(), evaluator);
    this.comparison = StepComparison.of(rule).orElse(null);
    this.filters = Filter.of(rule);
    this.allFilters = Stream.concat(filters.stream(), Filter.further(rule).stream()).toList();
  }

  Summarizer summarizer() {
    Summarizer known = summarizer;
    if (known == null) {
      known = new Summarizer(rule);
      summarizer = known;
    }
    return known;
  }

  Judge judge() {
    Judge known = judge;
    if (known == null) {
      known = rule.body() instanceof Rule.Judged ? Judge.of(rule) : Judge.of(evaluator);
      judge = known;
    }
    return known;
  }

  Cost cost() {
    Cost known = cost;
    if (known == null) {
      known = Cost.of(rule);
      cost = known;
    }
    return known;
  }

  PartialTest partialTest() {
    PartialTest known = partialTest;
    if (known == null) {
      known = new PartialTest(rule, Relevance.predicatesOf(rule.body()).toList());
      partialTest = known;
    }
    return known;
  }
}
