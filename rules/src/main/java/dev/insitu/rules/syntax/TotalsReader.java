package dev.insitu.rules.syntax;

import dev.insitu.rules.Exact;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Total;
import dev.insitu.rules.probability.Cost;
import dev.insitu.rules.probability.TableSize;
import dev.insitu.rules.syntax.grammar.RulesParser.ConjunctionContext;
import dev.insitu.rules.syntax.grammar.RulesParser.HavingContext;
import dev.insitu.rules.syntax.grammar.RulesParser.NegationContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PredicateContext;
import dev.insitu.rules.syntax.grammar.RulesParser.TestContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/** Checks a HAVING that has SETTLE, or arithmetic on its aggregates. */
final class TotalsReader {
  /** A test as it was written, and as it is evaluated. Their columns are different totals. */
  private record Read(Predicate written, Predicate narrow) {}

  private final boolean settles;
  private final AggregateReader aggregates;
  private final ExpressionReader expressions;
  private final PredicateReader predicates;
  private final NarrowTotals narrow;

  private TotalsReader(HavingContext having, Scope scope, boolean settles) {
    this.settles = settles;
    aggregates = new AggregateReader(scope, having.where, settles);
    Schema.Column total = new Schema.Column("total", Schema.Type.INT);
    Scope ofTotals =
        new Scope(
            new Schema("totals", Collections.nCopies(AggregateReader.MOST_TOTALS, total)),
            null,
            List.of());
    expressions = ExpressionReader.ofTotals(ofTotals, aggregates);
    predicates = new PredicateReader(ofTotals, expressions);
    narrow = new NarrowTotals(aggregates);
  }

  /** Hands on each different aggregate as it is written, too. */
  static Rule.Body read(
      HavingContext having, Scope scope, OptionalLong settleMs, Consumer<Total> totals) {
    TotalsReader reader = new TotalsReader(having, scope, settleMs.isPresent());
    Read test = reader.read(having.goal, false);
    Exact.Totals exact =
        new Exact.Totals(reader.aggregates.where, reader.narrow.totals(), test.narrow());
    CostLimits.checkTable(
        having.goal,
        "on uncertain totals",
        TableSize.cells(exact.aggregations()),
        TableSize.rows(exact.aggregations()));
    Rule.Body envelope =
        new Envelopes(reader.aggregates).of(having, test.written(), scope.stream());
    Rule.Body fuller = new Envelopes(reader.aggregates).withFractions(test.written());
    Rule.Body body = new Rule.Judged(envelope, exact, settleMs, fuller);
    CostLimits.checkSize(having, body);
    CostLimits.checkEvent(having, new Cost(scope.stream(), body));
    reader.aggregates.shown().forEach(totals);
    return body;
  }

  private Read read(PredicateContext predicate, boolean negated) {
    List<Read> alternatives = new ArrayList<>();
    for (ConjunctionContext conjunction : predicate.conjunction()) {
      List<Read> parts = new ArrayList<>();
      for (NegationContext negation : conjunction.negation()) {
        boolean flips = negation.NOT().size() % 2 == 1;
        PredicateContext inner = PredicateReader.inner(negation.test());
        Read part =
            inner == null ? read(negation.test(), negated ^ flips) : read(inner, negated ^ flips);
        parts.add(
            flips
                ? new Read(new Predicate.Not(part.written()), new Predicate.Not(part.narrow()))
                : part);
      }
      alternatives.add(join(parts, Predicate.And::new));
    }
    return join(alternatives, Predicate.Or::new);
  }

  private static Read join(List<Read> parts, BinaryOperator<Predicate> connective) {
    return new Read(
        PredicateReader.join(parts.stream().map(Read::written).toList(), connective),
        PredicateReader.join(parts.stream().map(Read::narrow).toList(), connective));
  }

  private Read read(TestContext place, boolean negated) {
    if (place.LIST() != null) {
      throw Mistakes.at(
          place,
          "a list is tested at the sites, one event at a time",
          "test it in WHERE, or in an aggregate's FILTER");
    }
    Predicate test = predicates.read(place);
    if (!settles && !new Trends(aggregates).lasts(test, !negated)) {
      throw Mistakes.at(
          place,
          "a late event could undo this test",
          Mistakes.NEEDS_SETTLE.formatted("such a rule"));
    }
    if (place.comparison() != null) {
      Predicate.Operator sign = PredicateReader.operator(place.comparison());
      Predicate.Operator operator = negated ? sign.negated() : sign;
      Predicate.Operand left = expressions.read(place.left).operand();
      Predicate.Operand right = expressions.read(place.right).operand();
      aggregates.showBound(left, operator, right);
      aggregates.showBound(right, operator.mirrored(), left);
    }
    return new Read(test, narrow.rewrite(test, place));
  }
}
