package dev.insitu.rules.syntax;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Schema;
import dev.insitu.rules.syntax.grammar.RulesParser.NameContext;
import java.util.stream.Stream;

/** The columns that a rule may name: its stream's, the site and the time. */
record Scope(Schema stream) {
  /** The position of the named column, {@link Predicate#SITE} or {@link Predicate#TIME}. */
  int column(NameContext name) {
    if (name.getText().equalsIgnoreCase("site")) {
      return Predicate.SITE;
    } else if (name.getText().equalsIgnoreCase("time")) {
      return Predicate.TIME;
    }
    int column = stream.indexOf(name.getText());
    if (column < 0) {
      Stream<String> declared = stream.columns().stream().map(Schema.Column::name);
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
