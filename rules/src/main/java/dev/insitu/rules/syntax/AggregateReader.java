package dev.insitu.rules.syntax;

import dev.insitu.rules.Aggregation;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.Total;
import dev.insitu.rules.Value;
import dev.insitu.rules.syntax.grammar.RulesParser.ArgumentsContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PredicateContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PrimaryContext;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the aggregates of a HAVING that may stand in any expression, and numbers their totals. */
final class AggregateReader {
  static final int MOST_TOTALS = 100;

  private static final Predicate.Literal ZERO = new Predicate.Literal(new Value.Int(0));
  private static final Predicate.Literal ONE = new Predicate.Literal(new Value.Int(1));

  /**
   * One total as it was written.
   *
   * @param isWhole false for a sum of quotients or roots
   */
  private record Written(Aggregation total, String text, boolean isText, boolean isWhole) {}

  final Predicate where;

  private final Scope scope;
  private final boolean settles;
  private final ExpressionReader expressions;
  private final PredicateReader predicates;
  private final List<Written> written = new ArrayList<>();

  /** What alerts show, by the expression that stands for each aggregate. */
  private final Map<Predicate.Operand, Total> shown = new LinkedHashMap<>();

  private final Set<Predicate.Operand> uncertainlyCounted = new HashSet<>();

  AggregateReader(Scope scope, @Nullable PredicateContext where, boolean settles) {
    this.scope = scope;
    this.settles = settles;
    this.expressions = new ExpressionReader(scope);
    this.predicates = new PredicateReader(scope, expressions);
    this.where = predicates.read(where);
  }

  Aggregation total(int position) {
    return written.get(position).total();
  }

  String text(int position) {
    return written.get(position).text();
  }

  boolean isText(int position) {
    return written.get(position).isText();
  }

  boolean looksUp(Predicate.Operand value) {
    return scope.testsIn(value).stream().anyMatch(test -> test.table() != null);
  }

  /** Whether each event adds a whole amount of its own to the expression. */
  boolean isAdditive(Linear sum) {
    return sum.terms().keySet().stream()
        .map(written::get)
        .allMatch(it -> it.total().isAdditive() && it.isWhole());
  }

  List<Total> shown() {
    return List.copyOf(shown.values());
  }

  /** Has alerts show the first number that an aggregate by itself is compared with. */
  void showBound(
      Predicate.Operand aggregate, Predicate.Operator operator, Predicate.Operand bound) {
    Total total = shown.get(aggregate);
    if (total != null
        && total.comparison().isEmpty()
        && bound instanceof Predicate.Literal number
        && !(number.value() instanceof Value.Text)) {
      shown.put(
          aggregate,
          new Total(
              total.text(),
              total.kind(),
              total.filter(),
              total.value(),
              operator.sign,
              Numbers.toDouble(number.value())));
    }
  }

  /** The aggregate as an expression whose columns are the totals. */
  Typed read(PrimaryContext call) {
    return scope.inAggregate(call, isOwn -> read(call, isOwn));
  }

  private Typed read(PrimaryContext call, Predicate isOwn) {
    String name = ExpressionReader.function(call);
    ArgumentsContext arguments = HavingReader.arguments(call);
    Predicate filter = Predicate.both(isOwn, predicates.read(arguments.predicate()));
    Typed value =
        arguments.star == null
            ? expressions.read(arguments.sum(0))
            : Typed.constant(call, ONE.value());
    if (!(value.operand() instanceof Predicate.Literal)) {
      filter = Predicate.both(filter, new Predicate.Not(new Predicate.IsNull(inUnits(value))));
    }
    Total.Kind kind =
        arguments.DISTINCT() != null
            ? Total.Kind.COUNT_DISTINCT
            : name.equals("SUM") && settles ? Total.Kind.SIGNED_SUM : Total.Kind.valueOf(name);
    Typed result =
        switch (kind) {
          case COUNT ->
              number(call, Aggregation.Kind.COUNT, filter, Typed.constant(call, ONE.value()));
          case COUNT_DISTINCT -> {
            Predicate.Operand counted =
                HavingReader.counted(
                    call, value, Predicate.both(where, filter), scope, uncertainlyCounted);
            yield number(
                call,
                Aggregation.Kind.COUNT_DISTINCT,
                filter,
                new Typed(call, counted, Typed.Kind.NUMBER));
          }
          case SUM, SIGNED_SUM -> sum(call, filter, value);
          case AVG ->
              ExpressionReader.arithmetic(
                  call,
                  sum(call, filter, value),
                  ScalarFunction.DIVIDE,
                  number(call, Aggregation.Kind.COUNT, filter, Typed.constant(call, ONE.value())));
          case MIN, MAX -> {
            if (value.kind() == Typed.Kind.TRUTH) {
              throw Mistakes.at(
                  value.place(),
                  "true and false have no order",
                  "count with COUNT(*) FILTER (WHERE ...)");
            }
            yield number(call, Aggregation.Kind.valueOf(name), filter, value);
          }
        };
    // The greatest or least of texts has no mean.
    Predicate.Operand averaged =
        result.kind() == Typed.Kind.TEXT ? new Predicate.Literal(Value.ABSENT) : value.operand();
    shown.putIfAbsent(
        result.operand(),
        new Total(
            HavingReader.shown(call),
            kind,
            Predicate.both(where, filter),
            averaged,
            "",
            Double.NaN));
    return result;
  }

  private Typed sum(PrimaryContext call, Predicate filter, Typed value) {
    HavingReader.requireSummable(value, isCertain(filter, value), settles);
    if (settles) {
      return number(call, Aggregation.Kind.SUM, filter, value);
    }
    Predicate isPositive = new Predicate.Compare(inUnits(value), Predicate.Operator.GREATER, ZERO);
    return number(call, Aggregation.Kind.SUM, Predicate.both(filter, isPositive), value);
  }

  private boolean isCertain(Predicate filter, Typed value) {
    return scope.isCertain(Predicate.both(where, filter)) && scope.isCertain(value.operand());
  }

  /** In units that make it whole, if there are any. */
  private static Predicate.Operand inUnits(Typed value) {
    return Expressions.times(value.operand(), value.denominator().max(BigInteger.ONE));
  }

  private Typed number(PrimaryContext call, Aggregation.Kind kind, Predicate filter, Typed value) {
    Aggregation total =
        new Aggregation(
            kind,
            filter,
            inUnits(value),
            isCertain(filter, value),
            -Aggregation.UNBOUNDED,
            Aggregation.UNBOUNDED);
    int position = written.stream().map(Written::total).toList().indexOf(total);
    if (position < 0) {
      position = written.size();
      written.add(
          new Written(
              total,
              HavingReader.shown(call),
              value.kind() == Typed.Kind.TEXT,
              value.denominator().signum() > 0));
    }
    if (written.size() > MOST_TOTALS) {
      throw Mistakes.at(call, "more than " + MOST_TOTALS + " aggregates", "remove some");
    }
    Predicate.Operand held = new Predicate.ColumnRef(position);
    if (value.denominator().compareTo(BigInteger.ONE) > 0) {
      held =
          Expressions.call(
              ScalarFunction.DIVIDE, held, new Predicate.Literal(Numbers.of(value.denominator())));
    }
    return new Typed(call, held, value.kind(), value.denominator(), true);
  }
}
