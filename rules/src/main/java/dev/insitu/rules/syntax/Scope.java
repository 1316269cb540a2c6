package dev.insitu.rules.syntax;

import dev.insitu.rules.Predicate;
import dev.insitu.rules.Schema;
import dev.insitu.rules.syntax.grammar.RulesParser.NameContext;
import java.util.stream.Stream;

/** The columns that a rule may name: its stream's, and the site. */
record Scope(Schema stream) {
  /** The position of the named column, or {@link Predicate#SITE}. */
  int column(NameContext name) {
    if (name.getText().equalsIgnoreCase("site")) {
      return Predicate.SITE;
    }
    int column = stream.indexOf(name.getText());
    if (column < 0) {
      Stream<String> declared = stream.columns().stream().map(Schema.Column::name);
      throw Mistakes.at(
          name,
          "stream " + stream.name() + " has no column " + name.getText(),
          "use " + Mistakes.anyOf(Stream.concat(declared, Stream.of("site")).toList()));
    }
    return column;
  }

  Schema.Type type(int column) {
    return column == Predicate.SITE ? Schema.Type.TEXT : stream.columns().get(column).type();
  }
}
