package dev.insitu.rules.syntax;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.rules.syntax.grammar.RulesParser.NameContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PrimaryContext;
import dev.insitu.rules.syntax.grammar.RulesParser.TestContext;
import java.util.List;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/** Turns IN LIST and STARTS WITH LIST into tests of a hidden column. */
final class ListTestReader {
  /** The text of a test is the name of its column, which every catalog carries. */
  private static final int MOST_CHARACTERS = 300;

  private static final Predicate.Literal ONE = new Predicate.Literal(new Value.Int(1));

  private ListTestReader() {}

  /** The test without its NOT. {@code left} is its left side, which may be of an earlier step. */
  static Predicate read(TestContext test, Typed left, Scope scope) {

    List<Predicate.Operand> leaves = Expressions.leaves(left.operand()).toList();
    boolean ofEarlier = leaves.stream().anyMatch(Predicate.EarlierRef.class::isInstance);
    if (ofEarlier && leaves.stream().anyMatch(Predicate.ColumnRef.class::isInstance)) {
      throw Mistakes.at(
          test,
          "a list can be tested only against the columns of one event",
          "test each step by itself");
    }
    Scope one = scope.ofOneEvent(stepOf(test.left), test);
    Schema.Column column = column(test, one);
    int position = scope.adopt(one, one.hiddenColumn(test, column));
    Predicate.Operand answer =
        ofEarlier ? new Predicate.EarlierRef(position) : new Predicate.ColumnRef(position);
    return new Predicate.Compare(
        column.type() == Schema.Type.BOOLEAN
            ? answer
            : Expressions.call(ScalarFunction.AMONG, left.operand(), answer),
        Predicate.Operator.EQUAL,
        ONE);
  }

  /** The step that an expression names, if it names one. */
  private static @Nullable NameContext stepOf(ParseTree expression) {
    for (ParseTree part : Trees.getDescendants(expression)) {
      if (part instanceof PrimaryContext term && term.field != null) {
        return term.first;
      }
    }
    return null;
  }

  /** The hidden column of the test. */
  static Schema.Column column(TestContext test, Scope scope) {
    StringBuilder name = new StringBuilder();
    spell(test.left, name);
    if (name.length() > MOST_CHARACTERS) {
      throw Mistakes.at(
          test,
          "an expression that is looked up in a list has at most "
              + MOST_CHARACTERS
              + " characters",
          "simplify it");
    }
    Typed own = ExpressionReader.ofOneEvent(scope).read(test.left);
    if (own.kind() != Typed.Kind.TEXT) {
      throw Mistakes.at(
          test,
          Mistakes.quote(test.left) + " is not text, and a list holds texts",
          "test a TEXT column");
    } else if (own.operand() instanceof Predicate.Literal) {
      throw Mistakes.at(test, "a list is tested against a column", "put its name here");
    }
    int[] uncertain =
        Expressions.columns(own.operand()).stream()
            .filter(column -> !scope.declaration(column).type().isCertain())
            .toArray();
    if (uncertain.length > 1) {
      throw Mistakes.at(
              test,
              "an expression that is looked up in a list can read only one uncertain column",
              "test each by itself")
          .asTooCostly();
    }
    String list = scope.list(test.name());
    boolean prefix = test.STARTS() != null;
    return Schema.Column.hidden(
        name + (prefix ? " STARTS WITH LIST " : " IN LIST ") + list,
        new ListTest(
            list, prefix, own.operand(), uncertain.length == 0 ? ListTest.CERTAIN : uncertain[0]));
  }

  /** Writes an expression on one line, without comments and without the names of steps. */
  private static void spell(ParseTree tree, StringBuilder text) {
    if (tree instanceof TestContext inner && inner.LIST() != null) {
      throw Mistakes.at(
          inner, "a test of a list can't be part of another", "join them with AND and OR");
    } else if (tree instanceof PrimaryContext term && term.field != null) {
      spell(term.field, text);
    } else if (tree.getChildCount() == 0) {
      boolean joined =
          text.isEmpty()
              || text.charAt(text.length() - 1) == '('
              || List.of("(", ")", ",").contains(tree.getText());
      text.append(joined ? "" : " ").append(tree.getText());
    } else {
      for (int i = 0; i < tree.getChildCount(); i++) {
        spell(tree.getChild(i), text);
      }
    }
  }
}
