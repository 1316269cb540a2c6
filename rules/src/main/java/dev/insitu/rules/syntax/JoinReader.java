package dev.insitu.rules.syntax;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.Join;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Schema;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.syntax.grammar.RulesParser.CreateRuleContext;
import dev.insitu.rules.syntax.grammar.RulesParser.NameContext;
import dev.insitu.rules.syntax.grammar.RulesParser.SumContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the streams after ON, and gives the type of the rule's rows. */
final class JoinReader {
  private JoinReader() {}

  static Schema read(CreateRuleContext rule, List<Schema> streams, List<TableSchema> tables) {
    List<Schema> sources = new ArrayList<>(List.of(stream(rule.streamName, streams)));
    for (NameContext name : rule.joined) {
      Schema source = stream(name, streams);
      if (sources.contains(source)) {
        throw Mistakes.at(name, "the rule already reads " + source.name(), "name each stream once");

      } else if (sources.size() == Join.MOST_STREAMS) {
        throw Mistakes.at(
            name, "a rule reads at most " + Join.MOST_STREAMS + " streams", "remove some");
      }
      sources.add(source);
    }
    if (sources.size() == 1) {
      return sources.get(0);
    }
    Map<String, Schema.Column> keyColumns = new HashMap<>();
    for (Schema source : sources) {
      rule.sum().forEach(part -> addColumns(part, new Scope(source, null, tables), keyColumns));
    }
    return new Join(sources, List.copyOf(keyColumns.keySet())).rows();
  }

  private static void addColumns(SumContext part, Scope scope, Map<String, Schema.Column> key) {
    Predicate.Operand read = new ExpressionReader(scope).read(part).operand();
    Schema source = scope.stream();
    BitSet columns = Expressions.columns(read);
    for (ListTest test : scope.testsIn(read).stream().flatMap(ListTest::withInner).toList()) {
      if (test.table() == null) {
        throw Mistakes.at(
            part, "the key of several streams can't test a list", "test the list in the steps");
      }
      columns.or(Expressions.columns(test.operand()));
    }
    for (int position :
        columns.stream().filter(it -> !scope.declaration(it).isHidden()).toArray()) {
      Schema.Column own = source.columns().get(position).withFallback(null);
      Schema.Column other = key.putIfAbsent(own.name(), own);
      if (other != null && (other.type() != own.type() || other.scale() != own.scale())) {
        throw Mistakes.at(
            part,
            "stream %s has '%s', where the first has '%s'"
                .formatted(source.name(), own.text(), other.text()),
            "partition by columns that have the same name and type in all of the streams");
      }
    }
  }

  private static Schema stream(NameContext name, List<Schema> streams) {
    return Schema.named(name.getText(), streams)
        .orElseThrow(
            () ->
                Mistakes.at(
                    name,
                    "there is no stream " + name.getText(),
                    streams.isEmpty()
                        ? "declare it with CREATE STREAM"
                        : "use " + Mistakes.anyOf(streams.stream().map(Schema::name).toList())));
  }
}
