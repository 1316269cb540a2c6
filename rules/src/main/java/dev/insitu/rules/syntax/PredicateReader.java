package dev.insitu.rules.syntax;

import dev.insitu.rules.Predicate;
import dev.insitu.rules.Predicate.Operator;
import dev.insitu.rules.Value;
import dev.insitu.rules.syntax.grammar.RulesParser.ConjunctionContext;
import dev.insitu.rules.syntax.grammar.RulesParser.LiteralContext;
import dev.insitu.rules.syntax.grammar.RulesParser.NegationContext;
import dev.insitu.rules.syntax.grammar.RulesParser.OperandContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PredicateContext;
import dev.insitu.rules.syntax.grammar.RulesParser.TestContext;
import java.util.List;
import java.util.function.BinaryOperator;
import org.antlr.v4.runtime.ParserRuleContext;

/** Resolves and type-checks the predicates of one rule. */
final class PredicateReader {
  private static final int MOST_TESTS = 1000;

  private enum Kind {
    NUMBER("a number", "use a whole number, without quotes"),
    TEXT("text", "use text, in single quotes"),
    TRUTH("true or false", "use TRUE or FALSE; only WITH PROBABILITY tests a probability");

    private final String words;
    private final String hint;

    Kind(String words, String hint) {
      this.words = words;
      this.hint = hint;
    }
  }

  private final Scope scope;
  private int tests;

  PredicateReader(Scope scope) {
    this.scope = scope;
  }

  Predicate read(PredicateContext predicate) {
    return join(predicate.conjunction().stream().map(this::read).toList(), Predicate.Or::new);
  }

  private Predicate read(ConjunctionContext conjunction) {
    return join(conjunction.negation().stream().map(this::read).toList(), Predicate.And::new);
  }

  /** Joins by halves, so that a long chain doesn't make a deep tree. */
  private static Predicate join(List<Predicate> parts, BinaryOperator<Predicate> connective) {
    if (parts.size() == 1) {
      return parts.get(0);
    }
    int half = (parts.size() + 1) / 2;
    return connective.apply(
        join(parts.subList(0, half), connective),
        join(parts.subList(half, parts.size()), connective));
  }

  private Predicate read(NegationContext negation) {
    Predicate inner = negation.test() == null ? read(negation.predicate()) : read(negation.test());
    return negateIf(negation.NOT().size() % 2 == 1, inner);
  }

  private Predicate read(TestContext test) {
    if (++tests > MOST_TESTS) {
      throw Mistakes.at(
          test, "a rule has at most " + MOST_TESTS + " tests", "list alternatives with IN");
    }
    if (test.comparison() != null) {
      return comparison(test);
    }
    if (test.IS() != null) {
      return negateIf(test.NOT() != null, new Predicate.IsNull(column(test.left)));
    }
    if (test.IN() != null || test.LIKE() != null) {
      return negateIf(test.NOT() != null, test.IN() == null ? like(test) : in(test));
    }
    if (kind(test.left) != Kind.TRUTH) {
      throw Mistakes.at(
          test, test.getText() + " is not true or false", "compare it with something");
    }
    return truth(test.left);
  }

  private Predicate comparison(TestContext test) {
    Kind kind = kind(test.left);
    requireKind(test.left, test.right, kind(test.right));
    Operator operator =
        switch (test.comparison().getText()) {
          case "=" -> Operator.EQUAL;
          case "<" -> Operator.LESS;
          case "<=" -> Operator.LESS_OR_EQUAL;
          case ">" -> Operator.GREATER;
          case ">=" -> Operator.GREATER_OR_EQUAL;
          default -> Operator.NOT_EQUAL;
        };
    if (kind != Kind.TRUTH) {
      return new Predicate.Compare(operand(test.left), operator, operand(test.right));
    }
    if (operator != Operator.EQUAL && operator != Operator.NOT_EQUAL) {
      throw Mistakes.at(test.comparison(), "true and false have no order", "use = or <>");
    }
    return negateIf(operator == Operator.NOT_EQUAL, sameTruth(test.left, test.right));
  }

  private Predicate sameTruth(OperandContext left, OperandContext right) {
    if (right.name() == null) {
      return negateIf(right.FALSE() != null, truth(left));
    }
    if (left.name() == null) {
      return sameTruth(right, left);
    }
    Predicate both = new Predicate.And(truth(left), truth(right));
    Predicate either = new Predicate.Or(truth(left), truth(right));
    return new Predicate.Or(both, new Predicate.Not(either));
  }

  private Predicate in(TestContext test) {
    int column = column(test.left);
    for (LiteralContext literal : test.literal()) {
      requireKind(test.left, literal, kind(literal));
    }
    return new Predicate.In(column, test.literal().stream().map(Literals::value).toList());
  }

  private Predicate like(TestContext test) {
    int column = column(test.left);
    if (kind(test.left) != Kind.TEXT) {
      throw Mistakes.at(test, test.left.getText() + " is not text", "use LIKE on a text column");
    }
    String pattern = Literals.text(test.STRING());
    int wildcard = pattern.indexOf('%');
    if (wildcard < 0) {
      return new Predicate.In(column, List.of(new Value.Text(pattern)));
    }
    if (wildcard < pattern.length() - 1) {
      throw Mistakes.at(
          test.STRING().getSymbol(), "LIKE matches only prefixes", "put one % at the end");
    }
    return new Predicate.StartsWith(column, pattern.substring(0, wildcard));
  }

  private int column(OperandContext operand) {
    if (operand.name() == null) {
      throw Mistakes.at(operand, "IN, LIKE and IS NULL test a column", "put its name here");
    }
    return scope.column(operand.name());
  }

  private Predicate truth(OperandContext operand) {
    return operand.name() == null
        ? negateIf(operand.FALSE() != null, new Predicate.Always())
        : new Predicate.IsTrue(column(operand));
  }

  private Predicate.Operand operand(OperandContext operand) {
    return operand.name() == null
        ? new Predicate.Literal(Literals.value(operand.literal()))
        : new Predicate.ColumnRef(column(operand));
  }

  private void requireKind(OperandContext left, ParserRuleContext right, Kind found) {
    Kind wanted = kind(left);
    if (found != wanted) {
      throw Mistakes.at(
          right,
          "%s is %s, and can't be compared with %s"
              .formatted(left.getText(), wanted.words, found.words),
          wanted.hint);
    }
  }

  private Kind kind(OperandContext operand) {
    if (operand.name() == null) {
      return operand.literal() == null ? Kind.TRUTH : kind(operand.literal());
    }
    return switch (scope.type(column(operand))) {
      case TEXT, UNCERTAIN_TEXT -> Kind.TEXT;
      case INT, UNCERTAIN_INT -> Kind.NUMBER;
      case UNCERTAIN_BOOLEAN -> Kind.TRUTH;
    };
  }

  private static Kind kind(LiteralContext literal) {
    return literal.STRING() == null ? Kind.NUMBER : Kind.TEXT;
  }

  private static Predicate negateIf(boolean negated, Predicate predicate) {
    return negated ? new Predicate.Not(predicate) : predicate;
  }
}
