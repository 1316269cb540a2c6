package dev.insitu.rules.syntax;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Schema;
import dev.insitu.rules.syntax.grammar.RulesParser.NameContext;
import dev.insitu.rules.syntax.grammar.RulesParser.TestContext;
import java.util.Collection;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a rule may name: its stream's columns, the site, the time and the lists. The stream gains a
 * hidden column for each new test of a list.
 */
final class Scope {
  /** Every event that a site reads has a place for each, and a column is never dropped. */
  private static final int MOST_LIST_TESTS = 200;

  private Schema stream;
  private final @Nullable Collection<String> lists;

  /** Without any collection of lists, every name is taken for one. */
  Scope(Schema stream, @Nullable Collection<String> lists) {
    this.stream = stream;
    this.lists = lists;
  }

  Schema stream() {
    return stream;
  }

  String list(NameContext name) {
    if (lists != null && !lists.contains(name.getText())) {
      throw Mistakes.at(
          name,
          "there is no list " + name.getText(),
          (lists.isEmpty() ? "" : "use " + Mistakes.anyOf(lists) + ", or ")
              + "declare it: with CREATE LIST in a file, or with 'insitu lists put' on a cluster");
    }
    return name.getText();
  }

  /**
   * The position of the hidden column that answers the same test, which is added if there is none.
   */
  int hiddenColumn(TestContext place, Schema.Column wanted) {
    for (int position = 0; position < stream.columns().size(); position++) {
      if (Objects.equals(wanted.test(), stream.columns().get(position).test())) {
        return position;
      }
    }
    if (stream.columns().size() - stream.version() >= MOST_LIST_TESTS) {
      throw Mistakes.at(
              place,
              "the rules on a stream can have " + MOST_LIST_TESTS + " different tests of lists",
              "test an expression and a list that another rule has tested")
          .asTooCostly();
    }
    stream = stream.with(wanted);
    return stream.columns().size() - 1;
  }

  /** The position of the named column, {@link Predicate#SITE} or {@link Predicate#TIME}. */
  int column(NameContext name) {
    if (name.getText().equalsIgnoreCase("site")) {
      return Predicate.SITE;
    } else if (name.getText().equalsIgnoreCase("time")) {
      return Predicate.TIME;
    }
    int column = stream.indexOf(name.getText());
    if (column < 0) {
      Stream<String> declared = stream.declared().columns().stream().map(Schema.Column::name);
      throw Mistakes.at(
          name,
          "stream " + stream.name() + " has no column " + name.getText(),
          "use " + Mistakes.anyOf(Stream.concat(declared, Stream.of("time", "site")).toList()));
    }
    return column;
  }

  Schema.Column declaration(int column) {
    if (column >= 0) {
      return stream.columns().get(column);
    }
    return column == Predicate.SITE
        ? new Schema.Column("site", Schema.Type.TEXT)
        : new Schema.Column("time", Schema.Type.INT);
  }

  boolean isCertain(Predicate.Operand operand) {
    return Expressions.columns(operand).stream()
        .allMatch(column -> declaration(column).type().isCertain());
  }

  boolean isCertain(Predicate predicate) {
    return Expressions.operands(predicate).allMatch(this::isCertain);
  }
}
