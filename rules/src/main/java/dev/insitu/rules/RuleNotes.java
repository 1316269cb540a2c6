package dev.insitu.rules;

import static java.util.stream.Collectors.joining;

import dev.insitu.rules.Predicate.Operator;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** What a valid rule does that its author may not expect. */
public final class RuleNotes {
  private RuleNotes() {}

  /** Whole sentences, for a person. */
  public static List<String> of(Rule rule) {
    return Stream.concat(
            Stream.concat(onFilters(rule), onSums(rule)),
            predicates(rule.body()).flatMap(test -> onRanges(test, rule.stream())))
        .distinct()
        .toList();
  }

  /** The one warning, if any, that the rule sends all or most of its events. */
  public static Stream<String> onFilters(Rule rule) {
    if (!(rule.body() instanceof Rule.Judged judged && judged.exact() instanceof Exact.Totals)) {
      return Stream.empty();
    }
    long need = demands(judged.envelope()).mapToLong(Rule.Demand::atLeast).max().orElse(0);
    String cause =
        need == 0
            ? "the rule gives no filter, so it sends all of its events"
            : "one event can be a hit, so the rule sends all of its events that could be one";
    return need > 1
        ? Stream.empty()
        : Stream.of(
            "Warning: "
                + cause
                + ". A lower bound, such as COUNT(*) >= 20, would let the sites keep most.");
  }

  private static Stream<String> onSums(Rule rule) {
    BitSet summed = new BitSet();
    demands(rule.envelope().body())
        .filter(demand -> demand.aggregate() == Rule.Aggregate.SUM)
        .forEach(demand -> summed.or(SummedColumns.of(demand.value())));
    if (summed.isEmpty() || rule.settles()) {
      return Stream.empty();
    }
    String columns =
        summed.stream()
            .mapToObj(column -> rule.stream().columns().get(column).name())
            .collect(joining(" or "));
    return Stream.of(
        "SUM adds up the positive amounts, so a negative %s never lowers it.".formatted(columns));
  }

  /** Finds the two comparisons that a BETWEEN with its bounds in the wrong order becomes. */
  private static Stream<String> onRanges(Predicate test, Schema stream) {
    if (test instanceof Predicate.Not not) {
      return onRanges(not.operand(), stream);
    } else if (test instanceof Predicate.Or or) {
      return Stream.concat(onRanges(or.left(), stream), onRanges(or.right(), stream));
    } else if (test instanceof Predicate.And and) {
      if (and.left() instanceof Predicate.Compare low
          && and.right() instanceof Predicate.Compare high
          && isEmptyRange(low, high)) {
        return Stream.of(
            ("Warning: %s is never in its range, since the lower bound is above the upper one."
                    + " For a range that wraps around, join two comparisons with OR.")
                .formatted(Expressions.text(low.left(), stream)));
      }
      return Stream.concat(onRanges(and.left(), stream), onRanges(and.right(), stream));
    }
    return Stream.empty();
  }

  private static boolean isEmptyRange(Predicate.Compare low, Predicate.Compare high) {
    return low.left().equals(high.left())
        && (low.operator() == Operator.GREATER_OR_EQUAL || low.operator() == Operator.GREATER)
        && (high.operator() == Operator.LESS_OR_EQUAL || high.operator() == Operator.LESS)
        && low.right() instanceof Predicate.Literal least
        && high.right() instanceof Predicate.Literal most
        && !(least.value() instanceof Value.Text)
        && Numbers.compare(least.value(), most.value()) > 0;
  }

  private static Stream<Rule.Demand> demands(Rule.Body body) {
    if (body instanceof Rule.Having having) {
      return having.demands().stream();
    }
    return body instanceof Rule.Compound compound
        ? compound.goal().bounds().map(Rule.Bound::demand)
        : Stream.empty();
  }

  private static Stream<Predicate> predicates(Rule.Body body) {
    if (body instanceof Rule.Having having) {
      return Stream.of(having.where());
    } else if (body instanceof Rule.Compound compound) {
      return Stream.concat(
          Stream.of(compound.where()), compound.goal().bounds().map(Rule.Bound::filter));
    } else if (body instanceof Rule.Judged judged) {
      return Stream.concat(judged.exact().relevance().stream(), predicates(judged.envelope()));
    }
    List<Rule.Step> steps =
        body instanceof Rule.Pattern pattern ? pattern.steps() : ((Rule.Sequence) body).steps();
    return steps.stream().map(Rule.Step::predicate);
  }
}
