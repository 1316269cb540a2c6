package dev.insitu.rules.filters;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.probability.ImpliedRules;
import dev.insitu.rules.probability.totals.Measure;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives a rule's filters. */
public final class Filters {
  private Filters() {}

  /**
   * One filter for each measure, in their order: with nothing known of the traffic, the higher a
   * need, the less of it an ordinary event is likely to meet.
   */
  public static List<Filter> of(Rule rule) {
    if (!(rule.body() instanceof Rule.Having || rule.body() instanceof Rule.Pattern)) {
      Evaluator evaluator = Evaluator.of(rule);
      List<Filter> implied =
          ImpliedRules.of(rule.stream(), rule.body()).stream()
              .<Filter>map(bounds -> new ImpliedFilter(rule, evaluator, bounds))
              .toList();
      return implied.isEmpty() ? List.of(new AnyEventFilter(evaluator)) : implied;
    }
    List<Measure> measures = Measure.of(rule);
    if (measures.isEmpty()) {
      return List.of(new AnyEventFilter(Evaluator.of(rule)));
    }
    Evaluator evaluator = Evaluator.of(rule);
    return IntStream.range(0, measures.size())
        .<Filter>mapToObj(i -> new BudgetFilter(rule, evaluator, measures, i))
        .toList();
  }

  /** See {@link Filter#finer}. */
  public static SortedMap<Integer, Filter> finer(Rule rule) {
    if (!(rule.body() instanceof Rule.Judged judged)) {
      return new TreeMap<>();
    }
    List<List<Rule.Bound>> usual = ImpliedRules.of(rule.stream(), judged);
    SortedMap<Integer, Filter> finer = finer(rule, usual, 0);
    // Beside others, a further filter would change the scale of a rule that runs.
    return finer.isEmpty() && judged.fuller() instanceof Rule.Compound fuller
        ? finer(rule, ImpliedRules.of(rule.stream(), fuller), Math.max(1, usual.size()))
        : finer;
  }

  private static SortedMap<Integer, Filter> finer(
      Rule rule, List<List<Rule.Bound>> rough, int firstPosition) {
    SortedMap<Integer, Filter> finer = new TreeMap<>();
    Evaluator evaluator = null;
    for (int i = 0; i < rough.size(); i++) {
      Optional<List<Rule.Bound>> bounds = ImpliedRules.finer(rough.get(i));
      if (bounds.isPresent()) {
        evaluator = evaluator != null ? evaluator : Evaluator.of(rule);
        finer.put(firstPosition + i, new ImpliedFilter(rule, evaluator, bounds.get()));
      }
    }
    return finer;
  }

  /** See {@link Filter#hasBoundForEachKey}. */
  public static boolean hasBoundForEachKey(Rule rule) {
    return rule.body() instanceof Rule.Judged judged
        && Stream.of(judged.envelope(), judged.fuller())
            .flatMap(body -> body instanceof Rule.Compound it ? it.goal().bounds() : Stream.empty())
            .anyMatch(
                bound ->
                    bound.demand().value() instanceof Predicate.Call call
                        && call.function() == ScalarFunction.SHARE);
  }

  /** See {@link Filter#acrossSites}. */
  public static Optional<Filter> acrossSites(Rule rule) {
    return rule.body() instanceof Rule.Sequence sequence
        ? ImpliedRules.pairsAcrossSites(sequence)
            .filter(steps -> Filter.isCertain(rule))
            .map(steps -> new SpreadFilter(rule, Evaluator.of(rule), steps))
        : Optional.empty();
  }
}
