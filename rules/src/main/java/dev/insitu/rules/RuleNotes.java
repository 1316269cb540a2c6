package dev.insitu.rules;

import static java.util.stream.Collectors.joining;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** What a valid rule does that its author may not expect. */
public final class RuleNotes {
  private static final int SMALL_COUNT = 4;

  private RuleNotes() {}

  /** Whole sentences, for a person. */
  public static List<String> of(Rule rule) {
    return Stream.concat(warnings(rule), onSums(rule)).toList();
  }

  /** Those that probably show a mistake. */
  public static Stream<String> warnings(Rule rule) {
    List<String> grave = Stream.concat(onFilters(rule), onDeadTests(rule)).toList();
    return grave.isEmpty() ? onSmallCounts(rule) : grave.stream();
  }

  /** The warnings of tests that nothing passes. */
  public static Stream<String> onDeadTests(Rule rule) {
    DeadTests ofEvents =
        new DeadTests(
            it -> Expressions.text(it, rule.stream()), column -> DeadTests.Range.open(true));
    Stream<String> ofTotals =
        rule.body() instanceof Rule.Judged judged && judged.exact() instanceof Exact.Totals totals
            ? onTotals(totals, rule.stream())
            : Stream.empty();
    return Stream.concat(predicates(rule.body()).flatMap(ofEvents::in), ofTotals).distinct();
  }

  private static Stream<String> onTotals(Exact.Totals totals, Schema stream) {
    List<Schema.Column> columns =
        totals.aggregations().stream()
            .map(
                it ->
                    new Schema.Column("the " + it.kind().name().replace('_', ' '), Schema.Type.INT))
            .toList();
    Schema named = new Schema("totals", columns);
    return new DeadTests(
            it -> Expressions.text(it, named),
            total -> rangeOf(totals.aggregations().get(total), stream))
        .in(totals.test());
  }

  private static DeadTests.Range rangeOf(Aggregation total, Schema stream) {
    if (total.kind() != Aggregation.Kind.COUNT && total.kind() != Aggregation.Kind.COUNT_DISTINCT) {
      return DeadTests.Range.open(false);
    }
    return total.certain() && takesAll(total.filter(), stream)
        ? new DeadTests.Range(
            1,
            Long.MAX_VALUE,
            true,
            "an event ends every window. To find a silence, end a pattern in NOT")
        : new DeadTests.Range(0, Long.MAX_VALUE, true, "it is never negative");
  }

  private static boolean takesAll(Predicate filter, Schema stream) {
    return filter instanceof Predicate.Always
        || (filter instanceof Predicate.Not not
            && not.operand() instanceof Predicate.IsNull test
            && test.operand() instanceof Predicate.ColumnRef value
            && (value.column() < 0 || stream.columns().get(value.column()).fallback() == null));
  }

  /** An event that is so large a part of a hit is sent, and here every event is one. */
  private static Stream<String> onSmallCounts(Rule rule) {
    if (!readsEveryEvent(rule.envelope().body(), rule.stream())) {
      return Stream.empty();
    }
    double lightest =
        Stream.concat(Filter.of(rule).stream(), Filter.further(rule).stream())
            .mapToDouble(it -> it.mostAtOneSite() < Double.POSITIVE_INFINITY ? 0 : it.lightest())
            .min()
            .orElseThrow();
    long need = Math.round(1 / lightest);
    return need > SMALL_COUNT
        ? Stream.empty()
        : Stream.of(
            "Warning: any %s can be a hit, so the rule sends most of its events. A WHERE, a rare step or a higher count would let the sites keep them."
                .formatted(need == 1 ? "event" : need + " events of a key"));
  }

  private static boolean readsEveryEvent(Rule.Body body, Schema stream) {
    // An aggregate's WHERE comes first.
    return predicates(body)
        .limit(body instanceof Rule.Compound ? 1 : Long.MAX_VALUE)
        .allMatch(test -> takesAll(test, stream));
  }

  /** The one warning, if any, that the rule sends all of its events. */
  private static Stream<String> onFilters(Rule rule) {
    if (!(rule.body() instanceof Rule.Judged judged && judged.exact() instanceof Exact.Totals)) {
      return Stream.empty();
    }
    long need =
        ((Rule.Compound) judged.envelope())
            .goal()
            .bounds()
            .mapToLong(bound -> bound.finer().orElse(bound.demand()).atLeast())
            .max()
            .orElse(0);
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
      if (judged.exact() instanceof Exact.Totals totals) {
        return Stream.concat(
            Stream.of(totals.where()), totals.aggregations().stream().map(Aggregation::filter));
      }
      Exact.Steps steps = (Exact.Steps) judged.exact();
      return Stream.concat(
          predicates(steps.sequence()), steps.absences().stream().map(it -> it.step().predicate()));
    }
    List<Rule.Step> steps =
        body instanceof Rule.Pattern pattern ? pattern.steps() : ((Rule.Sequence) body).steps();
    return steps.stream().map(Rule.Step::predicate);
  }
}
