package dev.insitu.rules.syntax;

import dev.insitu.rules.Schema;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.syntax.grammar.RulesParser.ColumnContext;
import dev.insitu.rules.syntax.grammar.RulesParser.CreateTableContext;
import dev.insitu.rules.syntax.grammar.RulesParser.TableColumnContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks a CREATE TABLE. */
final class TableReader {
  private TableReader() {}

  static TableSchema read(CreateTableContext table) {
    ScriptReader.requireListName(table.name(), "table");
    List<Schema.Column> columns = new ArrayList<>();
    Set<String> names = new HashSet<>();
    Schema.Column key = null;
    for (TableColumnContext declared : table.tableColumn()) {
      ColumnContext text = declared.column();
      ScriptReader.requireNew(names, text.name(), "column");
      Schema.Column column = ScriptReader.column(text);
      columns.add(column);
      if (!column.type().isCertain()) {
        throw Mistakes.at(
            text, "a table's values are certain", "use TEXT, INT, BOOLEAN or DECIMAL");
      } else if (declared.PRIMARY() == null) {
        continue;
      } else if (key != null) {
        throw Mistakes.at(
            text,
            "a table has one PRIMARY KEY",
            "join the parts in one column, and look it up with CONCAT");
      } else if (!column.isRequired() || (text.TEXT() == null && text.INT() == null)) {
        throw Mistakes.at(
            text,
            column.name() + " can't be a key",
            "use a TEXT or an INT, without NULL or a DEFAULT");
      }
      key = column;
    }
    if (key == null) {
      throw Mistakes.at(
          table.name(), "the table has no key", "write PRIMARY KEY after the type of one column");
    }
    TableSchema read = new TableSchema(table.name().getText(), List.copyOf(columns), key);
    read.flaw()
        .ifPresent(
            reason -> {
              throw Mistakes.at(table.name(), reason, "rename or remove some");
            });
    return read;
  }
}
