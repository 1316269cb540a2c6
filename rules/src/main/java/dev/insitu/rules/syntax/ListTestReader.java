package dev.insitu.rules.syntax;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.rules.syntax.grammar.RulesParser.NameContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PrimaryContext;
import dev.insitu.rules.syntax.grammar.RulesParser.SumContext;
import dev.insitu.rules.syntax.grammar.RulesParser.TestContext;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/** Turns IN LIST and STARTS WITH LIST into tests of a hidden column. */
final class ListTestReader {
  /** The text of a test is the name of its column, which every catalog carries. */
  private static final int MOST_CHARACTERS = 300;

  private static final Predicate.Literal ONE = new Predicate.Literal(new Value.Int(1));

  private ListTestReader() {}

  /** What reads a hidden column, and the test that it answers. */
  record Answer(Predicate.Operand held, ListTest test) {}

  /** The test without its NOT. {@code left} is its left side, which may be of an earlier step. */
  static Predicate read(TestContext test, Typed left, Scope scope) {
    Answer answer = answer(test, test.left, left, scope, one -> column(test, one));
    return new Predicate.Compare(
        answer.test().uncertain() == ListTest.CERTAIN
            ? answer.held()
            : Expressions.call(ScalarFunction.AMONG, left.operand(), answer.held()),
        Predicate.Operator.EQUAL,
        ONE);
  }

  /**
   * Gives the stream of the key's event a hidden column. Where that may be any of several streams,
   * each gets one.
   */
  static Answer answer(
      ParserRuleContext place,
      SumContext text,
      Typed key,
      Scope scope,
      Function<Scope, Schema.Column> columnOf) {
    List<Predicate.Operand> leaves = Expressions.leaves(key.operand()).toList();
    boolean ofEarlier = leaves.stream().anyMatch(Predicate.EarlierRef.class::isInstance);
    if (ofEarlier && leaves.stream().anyMatch(Predicate.ColumnRef.class::isInstance)) {
      throw Mistakes.at(
          place,
          "a list can be tested only against the columns of one event",
          "test each step by itself");
    }
    Answer answer = null;
    for (Scope one : scope.ofOneEvent(stepOf(text), place)) {
      Schema.Column column = columnOf.apply(one);
      int position = scope.adopt(one, one.hiddenColumn(place, column));
      Predicate.Operand held =
          ofEarlier ? new Predicate.EarlierRef(position) : new Predicate.ColumnRef(position);
      answer =
          new Answer(
              answer == null
                  ? held
                  : new Predicate.Case(scope.isOf(one.stream().name()), held, answer.held()),
              Objects.requireNonNull(column.test()));
    }
    return Objects.requireNonNull(answer);
  }

  /** The step that an expression names, if it names one. */
  private static @Nullable NameContext stepOf(ParseTree expression) {
    if (expression instanceof PrimaryContext term && LookupReader.isLookup(term)) {
      return stepOf(LookupReader.keyOf(term));
    } else if (expression instanceof PrimaryContext term && term.field != null) {
      return term.first;
    }
    NameContext step = null;
    for (int i = 0; step == null && i < expression.getChildCount(); i++) {
      step = stepOf(expression.getChild(i));
    }
    return step;
  }

  /** The hidden column of the test. */
  static Schema.Column column(TestContext test, Scope scope) {
    spelled(test, test.left);
    Typed own = ExpressionReader.ofOneEvent(scope).read(test.left);
    if (own.kind() != Typed.Kind.TEXT) {
      throw Mistakes.at(
          test,
          Mistakes.quote(test.left) + " is not text, and a list holds texts",
          "test a TEXT column");
    } else if (own.operand() instanceof Predicate.Literal) {
      throw Mistakes.at(test, "a list is tested against a column", "put its name here");
    }
    boolean prefix = test.STARTS() != null;
    int uncertain = uncertainOf(test, own, scope);
    String list = scope.list(test.name());
    return Schema.Column.hidden(
        spelled(test, test.left) + (prefix ? " STARTS WITH LIST " : " IN LIST ") + list,
        new ListTest(list, prefix, own.operand(), uncertain, null, scope.testsIn(own.operand())));
  }

  static int uncertainOf(ParserRuleContext place, Typed key, Scope scope) {
    int[] uncertain =
        Expressions.columns(key.operand()).stream()
            .filter(column -> !scope.declaration(column).type().isCertain())
            .toArray();
    if (uncertain.length > 1) {
      throw Mistakes.at(
              place,
              "an expression that is looked up in a list can read only one uncertain column",
              "test each by itself")
          .asTooCostly();
    }
    return uncertain.length == 0 ? ListTest.CERTAIN : uncertain[0];
  }

  /** An expression on one line, without comments and without the names of steps. */
  static String spelled(ParserRuleContext place, ParseTree expression) {
    StringBuilder name = new StringBuilder();
    spell(expression, name);
    if (name.length() > MOST_CHARACTERS) {
      throw Mistakes.at(
          place,
          "an expression that is looked up in a list has at most "
              + MOST_CHARACTERS
              + " characters",
          "simplify it");
    }
    return name.toString();
  }

  private static void spell(ParseTree tree, StringBuilder text) {
    if (tree instanceof TestContext inner && inner.LIST() != null) {
      throw Mistakes.at(
          inner, "a test of a list can't be part of another", "join them with AND and OR");
    } else if (tree instanceof PrimaryContext term && LookupReader.isLookup(term)) {
      append(
          ExpressionReader.function(term) + "(" + LookupReader.fieldOf(term).getText() + ",", text);
      spell(LookupReader.keyOf(term), text);
      append(")", text);
    } else if (tree instanceof PrimaryContext term && term.field != null) {
      spell(term.field, text);
    } else if (tree.getChildCount() == 0) {
      append(tree.getText(), text);
    } else {
      for (int i = 0; i < tree.getChildCount(); i++) {
        spell(tree.getChild(i), text);
      }
    }
  }

  private static void append(String word, StringBuilder text) {
    boolean joined =
        text.isEmpty()
            || text.charAt(text.length() - 1) == '('
            || List.of("(", ")", ",").contains(word);
    text.append(joined ? "" : " ").append(word);
  }
}
