package dev.insitu.rules.syntax;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Predicate.Literal;
import dev.insitu.rules.Predicate.Operand;
import dev.insitu.rules.RuleException;
import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.Value;
import dev.insitu.rules.syntax.Typed.Kind;
import dev.insitu.rules.syntax.grammar.RulesParser.FactorContext;
import dev.insitu.rules.syntax.grammar.RulesParser.NameContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PredicateContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PrimaryContext;
import dev.insitu.rules.syntax.grammar.RulesParser.ProductContext;
import dev.insitu.rules.syntax.grammar.RulesParser.SumContext;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/** Resolves and type-checks expressions. */
final class ExpressionReader {
  static final List<String> AGGREGATES = List.of("COUNT", "SUM", "MIN", "MAX", "AVG");

  static final int MOST_TOKENS = 200;

  private final Scope scope;
  private @Nullable String step;
  private boolean ignoresSteps;
  private @Nullable AggregateReader aggregates;
  private final List<NameContext> otherSteps = new ArrayList<>();

  ExpressionReader(Scope scope) {
    this.scope = scope;
  }

  /** A reader that takes every column for one of the event in hand, whichever step it names. */
  static ExpressionReader ofOneEvent(Scope scope) {
    ExpressionReader reader = new ExpressionReader(scope);
    reader.ignoresSteps = true;
    return reader;
  }

  /** A reader of a HAVING, in which columns stand only inside aggregates. */
  static ExpressionReader ofTotals(Scope totals, AggregateReader aggregates) {
    ExpressionReader reader = new ExpressionReader(totals);
    reader.aggregates = aggregates;
    return reader;
  }

  /** Begins the definition of a step, in which columns may be qualified by the names of steps. */
  void enter(String name) {
    step = name;
    otherSteps.clear();
  }

  /** Where the definition in hand has named other steps. */
  List<NameContext> otherSteps() {
    return List.copyOf(otherSteps);
  }

  /** The one term that the expression consists of, if it has no operator. */
  static @Nullable PrimaryContext sole(SumContext sum) {
    FactorContext factor = sum.product(0).factor(0);
    return sum.operators.isEmpty() && sum.product(0).operators.isEmpty() && factor.minus == null
        ? factor.primary()
        : null;
  }

  /** The name of the function that the term calls, in capitals; empty if it is no call. */
  static String function(PrimaryContext term) {
    return term.arguments() == null ? "" : term.first.getText().toUpperCase(Locale.ROOT);
  }

  static Stream<PrimaryContext> termsOf(ParserRuleContext text) {
    return Trees.getDescendants(text).stream()
        .filter(PrimaryContext.class::isInstance)
        .map(PrimaryContext.class::cast);
  }

  static RuleException tooLong(Token start) {
    return Mistakes.at(
        start, "an expression has at most " + MOST_TOKENS + " words and signs", "simplify it");
  }

  Typed read(SumContext sum) {
    if (sum.getSourceInterval().length() > MOST_TOKENS) {
      throw tooLong(sum.getStart());
    }
    Typed result = read(sum.product(0));
    for (int i = 0; i < sum.operators.size(); i++) {
      boolean adds = sum.operators.get(i).getText().equals("+");
      result =
          arithmetic(
              sum,
              result,
              adds ? ScalarFunction.ADD : ScalarFunction.SUBTRACT,
              read(sum.product(i + 1)));
    }
    return result;
  }

  private Typed read(ProductContext product) {
    Typed result = read(product.factor(0));
    for (int i = 0; i < product.operators.size(); i++) {
      boolean multiplies = product.operators.get(i).getText().equals("*");
      result =
          arithmetic(
              product,
              result,
              multiplies ? ScalarFunction.MULTIPLY : ScalarFunction.DIVIDE,
              read(product.factor(i + 1)));
    }
    return result;
  }

  private Typed read(FactorContext factor) {
    PrimaryContext term = factor.primary();
    if (term.NUMBER() != null) {
      return Typed.constant(factor, Literals.number(factor));
    }
    return factor.minus == null
        ? read(term)
        : arithmetic(
            factor, Typed.constant(factor, new Value.Int(0)), ScalarFunction.SUBTRACT, read(term));
  }

  private Typed read(PrimaryContext term) {
    if (term.predicate() != null) {
      return read(value(term.predicate()));
    } else if (term.choice() != null) {
      return new CaseReader(scope, this).read(term.choice());
    } else if (function(term).equals("COALESCE")) {
      return new CaseReader(scope, this).coalesce(term);
    } else if (term.STRING() != null) {
      return Typed.constant(term, new Value.Text(Literals.text(term.STRING())));
    } else if (term.first == null) {
      return new Typed(term, new Literal(new Value.Int(term.TRUE() == null ? 0 : 1)), Kind.TRUTH);
    } else if (aggregates != null && AGGREGATES.contains(function(term))) {
      return aggregates.read(term);
    } else if (aggregates != null && (term.arguments() == null || LookupReader.isLookup(term))) {
      throw Mistakes.at(
          term,
          Mistakes.quote(term) + " is not inside an aggregate",
          "take its SUM, AVG, MIN or MAX, or test single events in WHERE");
    } else if (LookupReader.isLookup(term)) {
      return LookupReader.read(term, read(LookupReader.keyOf(term)), scope);
    }
    return term.arguments() == null ? column(term) : new CallReader(this).read(term);
  }

  /** The expression that stands where the grammar also allows a test. */
  static SumContext value(PredicateContext inner) {
    SumContext first = inner.conjunction(0).negation(0).test().left;
    if (!first.getSourceInterval().equals(inner.getSourceInterval())) {
      throw Mistakes.at(inner, "a test can't be used as a value", "join tests with AND and OR");
    }
    return first;
  }

  private Typed column(PrimaryContext term) {
    int position =
        term.field == null ? scope.column(null, term.first) : scope.column(term.first, term.field);
    Operand held = new Predicate.ColumnRef(position);
    if (term.field != null && !ignoresSteps && !term.first.getText().equals(step)) {
      if (step == null) {
        throw Mistakes.at(term, "only a pattern's steps can name a step", "use the column alone");
      }
      otherSteps.add(term.first);
      held = new Predicate.EarlierRef(position);
    }
    return Typed.ofColumn(term, held, scope.declaration(position));
  }

  static Typed arithmetic(
      ParserRuleContext place, Typed left, ScalarFunction function, Typed right) {
    Operand result =
        Expressions.call(
            function, left.require(Kind.NUMBER).operand(), right.require(Kind.NUMBER).operand());
    if (result instanceof Literal constant) {
      return Typed.constant(place, constant.value());
    }
    BigInteger product = left.denominator().multiply(right.denominator());
    BigInteger denominator =
        switch (function) {
          case MULTIPLY -> product;
          case DIVIDE ->
              right.operand() instanceof Literal divisor
                  ? left.denominator().multiply(Numbers.numerator(divisor.value()).abs())
                  : BigInteger.ZERO;
          default ->
              product.divide(left.denominator().gcd(right.denominator()).max(BigInteger.ONE));
        };
    boolean negative =
        function == ScalarFunction.SUBTRACT || left.mayBeNegative() || right.mayBeNegative();
    return new Typed(place, result, Kind.NUMBER, denominator, negative);
  }
}
