package dev.insitu.cli;

import dev.insitu.ingest.ListFile;
import dev.insitu.ingest.file.FileForm;
import dev.insitu.ingest.file.Lines;
import dev.insitu.ingest.file.TableFile;
import dev.insitu.reference.Lists;
import dev.insitu.rules.Script;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** The {@code --list} and {@code --table} options, for any command that plays a trace to mix in. */
public final class ListFiles {
  @Option(
      names = "--list",
      paramLabel = "NAME=FILE",
      description = "The entries of a list, one a line. Repeat it for each list.")
  private List<String> lists = List.of();

  @Option(
      names = "--table",
      paramLabel = "NAME=FILE",
      description =
          "The rows of a table, as CSV with a header or as JSON lines. Repeat it for each table.")
  private List<String> tables = List.of();

  /** A list or a table that no file is given for is empty, which is worth a warning. */
  public Lists read(Script script, Consumer<String> notes) throws IOException {
    Map<String, Set<String>> entries = new TreeMap<>();
    for (Map.Entry<String, Path> list : filesOf("list", lists, script.lists()).entrySet()) {
      Set<String> own = new HashSet<>();
      ListFile.read(list.getValue(), own::add);
      entries.put(list.getKey(), own);
    }
    List<String> tableNames = script.tables().stream().map(TableSchema::name).toList();
    Map<String, Path> files = filesOf("table", tables, tableNames);
    Map<String, Lists.Rows> rows = new TreeMap<>();
    for (TableSchema table : script.tables()) {
      if (files.containsKey(table.name())) {
        rows.put(table.name(), rowsOf(Lines.open(files.get(table.name())), table, notes));
      }
    }
    Lists all = new Lists(entries, rows);
    script.rules().stream()
        .flatMap(rule -> rule.lists().stream())
        .distinct()
        .filter(list -> all.keysOf(list).isEmpty())
        .forEach(
            list ->
                notes.accept(
                    "warning: the %s %s is empty; fill it with --%1$s %2$s=FILE"
                        .formatted(tableNames.contains(list) ? "table" : "list", list)));
    return all;
  }

  public static Lists.Rows rowsOf(Lines lines, TableSchema table, Consumer<String> notes)
      throws IOException {
    Map<String, List<Value>> rows = new HashMap<>();
    TableFile.read(
        lines,
        table,
        FileForm.OF_TABLE,
        notes,
        (row, values, line) -> {
          if (rows.put(row.text(), values) != null) {
            throw TableFile.repeated(lines.source(), row.text(), line);
          }
        });
    return new Lists.Rows(table, rows);
  }

  private static Map<String, Path> filesOf(String kind, List<String> pairs, List<String> declared) {
    Map<String, Path> files = new LinkedHashMap<>();
    for (String pair : pairs) {
      String[] parts = pair.split("=", 2);
      if (parts.length < 2 || parts[1].isEmpty()) {
        throw new IllegalArgumentException("--" + kind + " takes NAME=FILE, not " + pair);
      } else if (!declared.contains(parts[0])) {
        throw new IllegalArgumentException(
            "the rules declare no %s named %s; choose from %s".formatted(kind, parts[0], declared));
      } else if (files.put(parts[0], Path.of(parts[1])) != null) {
        throw new IllegalArgumentException("--" + kind + " gives " + parts[0] + " twice");
      }
    }
    return files;
  }
}
