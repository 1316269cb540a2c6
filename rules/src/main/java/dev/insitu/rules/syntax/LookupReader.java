package dev.insitu.rules.syntax;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.Schema;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.syntax.grammar.RulesParser.ArgumentsContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PrimaryContext;
import dev.insitu.rules.syntax.grammar.RulesParser.SumContext;
import java.util.List;

/** Turns LOOKUP and LOOKUP_PREFIX into a hidden column, as a test of a list is. */
final class LookupReader {
  private LookupReader() {}

  static boolean isLookup(PrimaryContext term) {
    return List.of("LOOKUP", "LOOKUP_PREFIX").contains(ExpressionReader.function(term));
  }

  /** What is looked up. */
  static SumContext keyOf(PrimaryContext lookup) {
    fieldOf(lookup);
    return lookup.arguments().sum(1);
  }

  /** Its first argument, which names a table and one of its columns. */
  static PrimaryContext fieldOf(PrimaryContext lookup) {
    ArgumentsContext given = lookup.arguments();
    PrimaryContext field = given.sum().size() == 2 ? ExpressionReader.sole(given.sum(0)) : null;
    if (field == null
        || field.field == null
        || given.DISTINCT() != null
        || given.FILTER() != null) {
      String name = ExpressionReader.function(lookup);
      throw Mistakes.at(
          given,
          "these are not the arguments of " + name,
          "give a table's column, and then the key, as in " + name + "(rates.price, callee)");
    }
    return field;
  }

  /** {@code key} is what it looks up, which may be of an earlier step. */
  static Typed read(PrimaryContext lookup, Typed key, Scope scope) {
    ListTestReader.Answer answer =
        ListTestReader.answer(lookup, keyOf(lookup), key, scope, one -> column(lookup, one));
    ListTest test = answer.test();
    return Typed.ofColumn(
        lookup,
        test.uncertain() == ListTest.CERTAIN
            ? answer.held()
            : Expressions.call(ScalarFunction.PICK, key.operand(), answer.held()),
        test.field());
  }

  static Schema.Column column(PrimaryContext lookup, Scope scope) {
    PrimaryContext field = fieldOf(lookup);
    TableSchema table = scope.field(field.first, field.field);
    boolean prefix = ExpressionReader.function(lookup).endsWith("PREFIX");
    boolean wantsText = table.key().type() == Schema.Type.TEXT;
    Typed key = ExpressionReader.ofOneEvent(scope).read(keyOf(lookup));
    if (prefix && !wantsText) {
      throw Mistakes.at(lookup, "the keys of " + table.name() + " are no texts", "use LOOKUP");
    } else if (key.kind() != (wantsText ? Typed.Kind.TEXT : Typed.Kind.NUMBER)) {
      throw Mistakes.at(
          key.place(),
          "%s can't be looked up, as the key of %s is '%s'"
              .formatted(Mistakes.quote(key.place()), table.name(), table.key().text()),
          wantsText ? "look up a TEXT column" : "look up an INT column");
    }
    return Schema.Column.hidden(
        ListTestReader.spelled(lookup, lookup),
        new ListTest(
            table.name(),
            prefix,
            key.operand(),
            ListTestReader.uncertainOf(lookup, key, scope),
            table,
            scope.testsIn(key.operand())));
  }
}
