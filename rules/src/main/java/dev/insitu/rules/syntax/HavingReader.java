package dev.insitu.rules.syntax;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Predicate.Literal;
import dev.insitu.rules.Predicate.Operator;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Rule.Aggregate;
import dev.insitu.rules.Rule.Bound;
import dev.insitu.rules.Rule.Demand;
import dev.insitu.rules.Rule.Goal;
import dev.insitu.rules.SummedColumns;
import dev.insitu.rules.Total;
import dev.insitu.rules.Value;
import dev.insitu.rules.probability.Cost;
import dev.insitu.rules.syntax.Typed.Kind;
import dev.insitu.rules.syntax.grammar.RulesParser.ArgumentsContext;
import dev.insitu.rules.syntax.grammar.RulesParser.ConjunctionContext;
import dev.insitu.rules.syntax.grammar.RulesParser.HavingContext;
import dev.insitu.rules.syntax.grammar.RulesParser.NegationContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PredicateContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PrimaryContext;
import dev.insitu.rules.syntax.grammar.RulesParser.SumContext;
import dev.insitu.rules.syntax.grammar.RulesParser.TestContext;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/**
 * Checks a WHERE and a HAVING of plain lower bounds, and leaves any other to the {@link
 * TotalsReader}.
 */
final class HavingReader {
  private static final int MOST_DEMANDS = 100;
  private static final int LONGEST_SHOWN = 120;
  private static final Demand ONE_EVENT = new Demand(Aggregate.COUNT, 0, 1);

  private final Scope scope;
  private final ExpressionReader expressions;
  private final PredicateReader predicates;
  private final Predicate where;
  private final Set<Predicate.Operand> uncertainlyCounted = new HashSet<>();
  private final List<Total> totals = new ArrayList<>();
  private int demands;
  private boolean sumsQuotients;

  private HavingReader(Scope scope, @Nullable PredicateContext where) {
    this.scope = scope;
    this.expressions = new ExpressionReader(scope);
    this.predicates = new PredicateReader(scope, expressions);
    this.where = predicates.read(where);
  }

  /** Hands on each aggregate as it is written, too. */
  static Rule.Body read(
      HavingContext having, Scope scope, OptionalLong settleMs, Consumer<Total> totals) {
    if (settleMs.isPresent() || hasArithmetic(having.goal)) {
      return TotalsReader.read(having, scope, settleMs, totals);
    }
    HavingReader reader = new HavingReader(scope, having.where);
    Goal goal = reader.goal(having.goal, false);
    if (reader.sumsQuotients) {
      return TotalsReader.read(having, scope, settleMs, totals);
    }
    reader.totals.forEach(totals);
    CostLimits.checkSize(having, new Rule.Compound(reader.where, goal));
    Rule.Body body = reader.body(goal);
    Cost cost = new Cost(scope.stream(), body);
    CostLimits.checkTable(
        having.goal,
        body instanceof Rule.Having ? "besides the highest" : "on uncertain totals",
        cost.states(),
        cost.rows());
    CostLimits.checkEvent(having, cost);
    return body;
  }

  /** Whether some test has an aggregate inside an expression, or more than one. */
  private static boolean hasArithmetic(PredicateContext goal) {
    return goal.conjunction().stream()
        .flatMap(it -> it.negation().stream())
        .map(NegationContext::test)
        .anyMatch(HavingReader::hasArithmetic);
  }

  private static boolean hasArithmetic(TestContext test) {
    PredicateContext inner = PredicateReader.inner(test);
    return inner != null
        ? hasArithmetic(inner)
        : aggregatesIn(test)
            > (test.sum().stream().anyMatch(it -> aggregateOf(it) != null) ? 1 : 0);
  }

  private static int aggregatesIn(ParseTree tree) {
    if (tree instanceof PrimaryContext term
        && ExpressionReader.AGGREGATES.contains(ExpressionReader.function(term))) {
      return 1;
    }
    int count = 0;
    for (int i = 0; i < tree.getChildCount(); i++) {
      count += aggregatesIn(tree.getChild(i));
    }
    return count;
  }

  /** The simple form is the faster one. Certain totals that outgrow its table need none. */
  private Rule.Body body(Goal goal) {
    List<Demand> all = goal.bounds().map(Bound::demand).toList();
    if (isPlainConjunction(goal)
        && all.stream().filter(it -> it.aggregate() == Aggregate.COUNT_DISTINCT).count() <= 1) {
      Rule.Having simple = new Rule.Having(where, all);
      boolean partlyCertain =
          scope.isCertain(where) && all.stream().anyMatch(it -> scope.isCertain(it.value()));
      if (!partlyCertain || CostLimits.fitsTable(new Cost(scope.stream(), simple))) {
        return simple;
      }
    }
    return new Rule.Compound(where, goal);
  }

  private static boolean isPlainConjunction(Goal goal) {
    return goal instanceof Rule.Junction junction
        ? junction.needsAll()
            && junction.parts().stream().allMatch(HavingReader::isPlainConjunction)
        : ((Bound) goal).filter() instanceof Predicate.Always;
  }

  /** NOT is moved down to the comparisons, where it turns an upper bound into a lower one. */
  private Goal goal(PredicateContext predicate, boolean negated) {
    List<Goal> alternatives = new ArrayList<>();
    for (ConjunctionContext conjunction : predicate.conjunction()) {
      List<Goal> parts = new ArrayList<>();
      for (NegationContext negation : conjunction.negation()) {
        boolean flipped = negated ^ (negation.NOT().size() % 2 == 1);
        PredicateContext inner = PredicateReader.inner(negation.test());
        parts.add(inner == null ? bound(negation.test(), flipped) : goal(inner, flipped));
      }
      alternatives.add(join(!negated, parts));
    }
    return join(negated, alternatives);
  }

  private static Goal join(boolean needsAll, List<Goal> parts) {
    return parts.size() == 1 ? parts.get(0) : new Rule.Junction(needsAll, List.copyOf(parts));
  }

  private Bound bound(TestContext test, boolean negated) {
    if (++demands > MOST_DEMANDS) {
      throw Mistakes.at(test, "more than " + MOST_DEMANDS + " aggregates", "remove some");
    }
    boolean mirrored = aggregateOf(test.left) == null && test.comparison() != null;
    PrimaryContext call = aggregateOf(mirrored ? test.right : test.left);
    if (call == null || test.comparison() == null) {
      if (call == null) {
        test.sum().forEach(expressions::read); // Names an aggregate that is inside an expression.
      }
      throw Mistakes.at(
          test,
          "this is not a lower bound on an aggregate",
          "write one such as COUNT(*) >= 10, and test single events in WHERE; "
              + Mistakes.NEEDS_SETTLE.formatted("an upper bound"));
    }
    String name = ExpressionReader.function(call);
    if (name.equals("AVG")) {
      throw Mistakes.at(
          call, "a late event can undo an average", Mistakes.NEEDS_SETTLE.formatted("AVG"));
    }
    Typed limit = expressions.read(mirrored ? test.left : test.right);
    if (!(limit.operand() instanceof Literal)) {
      throw Mistakes.at(
          limit.place(), "an aggregate can only be compared with a constant", "use a number");
    }
    Operator operator = operator(test, name.equals("MIN"), mirrored, negated);
    String text = (negated ? "NOT " : "") + Mistakes.source(test);
    return scope.inAggregate(
        call,
        isOwn -> {
          Bound bound = bound(call, isOwn, operator, limit, text);
          totals.add(total(call, isOwn, operator, limit, bound));
          return bound;
        });
  }

  /** The greatest or least of texts has no mean, so the events beyond the limit are counted. */
  private Total total(
      PrimaryContext call, Predicate isOwn, Operator operator, Typed limit, Bound bound) {
    Predicate filter = Predicate.both(where, bound.filter());
    if (limit.kind() != Kind.NUMBER) {
      return new Total(shown(bound.text()), Total.Kind.COUNT, filter, ONE_EVENT.value(), ">=", 1);
    }
    String name = ExpressionReader.function(call);
    Total.Kind kind =
        Total.Kind.valueOf(name.equals("COUNT") ? bound.demand().aggregate().name() : name);
    if (name.startsWith("M")) {
      filter = Predicate.both(where, filterOf(call, isOwn));
    }
    return new Total(
        shown(call),
        kind,
        filter,
        name.equals("COUNT")
            ? bound.demand().value()
            : expressions.read(call.arguments().sum(0)).operand(),
        operator.sign,
        Numbers.toDouble(((Literal) limit.operand()).value()));
  }

  static String shown(PrimaryContext call) {
    String name = ExpressionReader.function(call);
    return shown(name + Mistakes.source(call).substring(name.length()).stripLeading());
  }

  /** Every alert carries it, so it is one short line. */
  private static String shown(String source) {
    String line = source.replaceAll("\\s+", " ");
    return line.codePointCount(0, line.length()) <= LONGEST_SHOWN
        ? line
        : line.substring(0, line.offsetByCodePoints(0, LONGEST_SHOWN)) + "...";
  }

  private static @Nullable PrimaryContext aggregateOf(SumContext sum) {
    PrimaryContext term = ExpressionReader.sole(sum);
    return term != null && ExpressionReader.AGGREGATES.contains(ExpressionReader.function(term))
        ? term
        : null;
  }

  /** The comparison with the aggregate on its left. More events must not be able to undo it. */
  private static Operator operator(
      TestContext test, boolean falls, boolean mirrored, boolean negated) {
    String written = test.comparison().getText();
    boolean above = written.startsWith(">") ^ mirrored ^ negated;
    if (!written.matches("[<>]=?") || above == falls) {
      throw Mistakes.at(
          test.comparison(),
          "this aggregate can't be compared with " + written + (negated ? " under NOT" : ""),
          "a late event could undo the alert, so use %s; %s"
              .formatted(
                  falls ^ mirrored ^ negated ? "< or <=" : "> or >=",
                  Mistakes.NEEDS_SETTLE.formatted("anything else")));
    }
    if (written.endsWith("=") == negated) {
      return above ? Operator.GREATER : Operator.LESS;
    }
    return above ? Operator.GREATER_OR_EQUAL : Operator.LESS_OR_EQUAL;
  }

  /** Those of an aggregate. */
  static ArgumentsContext arguments(PrimaryContext call) {
    String name = ExpressionReader.function(call);
    ArgumentsContext arguments = call.arguments();
    boolean distinct = arguments.DISTINCT() != null;
    if (arguments.sum().size() > 1
        || ((distinct || arguments.star != null) && !name.equals("COUNT"))) {
      throw Mistakes.at(
          arguments, name + " takes one expression", "only COUNT also takes * or DISTINCT");
    }
    return arguments;
  }

  private Predicate filterOf(PrimaryContext call, Predicate isOwn) {
    return Predicate.both(isOwn, predicates.read(call.arguments().predicate()));
  }

  private Bound bound(
      PrimaryContext call, Predicate isOwn, Operator operator, Typed limit, String text) {
    String name = ExpressionReader.function(call);
    ArgumentsContext arguments = arguments(call);
    Predicate filter = filterOf(call, isOwn);
    Typed value = arguments.star == null ? expressions.read(arguments.sum(0)) : null;
    if (value != null && name.startsWith("M")) {
      Predicate beyond = PredicateReader.compare(value, operator, limit);
      return new Bound(Predicate.both(filter, beyond), ONE_EVENT, text);
    }
    if (value != null && name.equals("SUM")) {
      requireSummable(
          value,
          scope.isCertain(Predicate.both(where, filter)) && scope.isCertain(value.operand()),
          false);
      sumsQuotients |= value.denominator().signum() == 0;
      Predicate.Operand whole = summed(value);
      long need = need(operator, limit, value.denominator());
      return new Bound(filter, new Demand(Aggregate.SUM, whole, need), text);
    }
    long need = need(operator, limit, BigInteger.ONE);
    if (value != null && arguments.DISTINCT() != null) {
      Predicate.Operand counted =
          counted(call, value, Predicate.both(where, filter), scope, uncertainlyCounted);
      return new Bound(filter, new Demand(Aggregate.COUNT_DISTINCT, counted, need), text);
    }
    if (value != null) {
      filter = Predicate.both(filter, new Predicate.Not(new Predicate.IsNull(value.operand())));
    }
    return new Bound(filter, new Demand(Aggregate.COUNT, 0, need), text);
  }

  /** The least whole total that passes, for values that are multiplied by the factor. */
  private static long need(Operator operator, Typed limit, BigInteger factor) {
    Value scaled =
        Numbers.multiply(
            ((Literal) limit.require(Kind.NUMBER).operand()).value(), Numbers.of(factor));
    BigInteger need = Numbers.ceiling(scaled);
    if (operator == Operator.GREATER && Numbers.denominator(scaled).equals(BigInteger.ONE)) {
      need = need.add(BigInteger.ONE);
    }
    if (need.signum() > 0 && need.bitLength() >= Long.SIZE) {
      throw Mistakes.at(
              limit.place(),
              "the bound needs more than 64 bits",
              "lower it, or sum in coarser units")
          .asTooCostly();
    }
    return need.max(BigInteger.ZERO).longValueExact();
  }

  static void requireSummable(Typed value, boolean isCertain, boolean settles) {
    String text = Mistakes.quote(value.place());
    if (value.kind() != Kind.NUMBER) {
      throw Mistakes.at(
          value.place(), text + " is not a number", "sum an INT, a DECIMAL or an UNCERTAIN INT");
    } else if (value.denominator().signum() == 0 && !isCertain) {
      throw Mistakes.at(
          value.place(),
          text + " can't be summed exactly over uncertain events",
          "take no root, and divide only by constants");
    } else if (value.mayBeNegative() && !settles) {
      throw Mistakes.at(
          value.place(),
          text + " may be negative, so a late event could undo the alert",
          "sum ABS(...) of it; " + Mistakes.NEEDS_SETTLE.formatted("a sum that can fall"));
    }
  }

  /** The expression in units that make it whole. */
  private Predicate.Operand summed(Typed value) {
    for (int column : SummedColumns.of(value.operand()).stream().toArray()) {
      if (scope.declaration(column).fallback() instanceof Value.Int fallback
          && fallback.number() < 0) {
        throw Mistakes.at(
            value.place(),
            scope.declaration(column).name() + " has a negative DEFAULT",
            "sum a column that is never negative");
      }
    }
    return Expressions.times(value.operand(), value.denominator());
  }

  /**
   * What a COUNT(DISTINCT) tells apart. It joins the set unless the events that pass are certain.
   */
  static Predicate.Operand counted(
      PrimaryContext call,
      Typed value,
      Predicate passing,
      Scope scope,
      Set<Predicate.Operand> uncertainlyCounted) {
    if (!scope.isCertain(value.operand())) {
      throw Mistakes.at(
              value.place(),
              "the distinct values of the uncertain %s can't be counted in bounded time"
                  .formatted(Mistakes.quote(value.place())),
              "count a TEXT or INT column, or site")
          .asTooCostly();
    }
    Predicate.Operand counted =
        Expressions.times(value.operand(), value.denominator().max(BigInteger.ONE));
    if (!scope.isCertain(passing)
        && uncertainlyCounted.add(counted)
        && uncertainlyCounted.size() > 1) {
      throw Mistakes.at(
              call,
              "two COUNT(DISTINCT) of uncertain events can't be evaluated exactly in bounded time",
              "keep one, or write two rules")
          .asTooCostly();
    }
    return counted;
  }
}
