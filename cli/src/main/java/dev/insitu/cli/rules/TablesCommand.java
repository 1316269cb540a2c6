package dev.insitu.cli.rules;

import static dev.insitu.cli.rules.ListKind.TABLE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.LayoutOptions;
import dev.insitu.cli.Output;
import dev.insitu.cli.RulesText;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Query;
import dev.insitu.cli.client.Target;
import dev.insitu.ingest.file.Lines;
import dev.insitu.rules.Script;
import dev.insitu.rules.TableSchema;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "tables",
    description = "Declares, shows and changes the tables of a running cluster.")
public final class TablesCommand {
  @Command(description = "Creates the tables of a file, or adds their new NULL or DEFAULT columns.")
  void create(
      @Mixin Target target,
      @Mixin Output output,
      @Parameters(paramLabel = "FILE", description = "A rules file. All else in it is left alone.")
          Path file)
      throws IOException, InterruptedException {
    List<TableSchema> tables = RulesText.read(file).script().tables();
    if (tables.isEmpty()) {
      throw new IllegalArgumentException(file + " declares no table");
    }
    for (TableSchema table : tables) {
      JsonNode answer = declare(target.coordinators(), table);
      output.result(answer, () -> output.line(answer.get("text").asText()));
    }
  }

  @Command(description = "Makes the rows of a file the whole table.")
  void put(
      @Mixin Target target,
      @Mixin Output output,
      @Mixin LayoutOptions layout,
      @Option(
              names = "--empty",
              description = "Lets the file empty the table, or a column that a rule reads.")
          boolean mayEmpty,
      @Parameters(paramLabel = "NAME", description = "The table.") String name,
      @Parameters(
              paramLabel = "FILE",
              description = "CSV with a header, or JSON lines. It may be compressed.")
          Path file)
      throws IOException, InterruptedException {
    Query query = layout.query().with("empty", mayEmpty ? true : null);
    Nodes coordinators = target.coordinators();
    coordinators.get(TABLE.pathOf(name));
    // A pipe can be read only once, and a file may be rewritten. Every try sends the same.
    Path copy = Files.createTempFile("insitu-table", null);
    copy.toFile().deleteOnExit();
    try (InputStream rows = Lines.bytesOf(file);
        OutputStream out = Files.newOutputStream(copy)) {
      rows.transferTo(out);
      JsonNode answer = coordinators.upload(TABLE.pathOf(name), query, copy);
      answer.path("notes").forEach(note -> output.note(note.asText()));
      if (answer.get("version").asLong() == 0 && !mayEmpty) {
        throw new IllegalArgumentException(
            file + " has no rows; if the table is to be empty, add --empty");
      }
      ListKind.printChange(output, answer);
    } finally {
      Files.delete(copy);
    }
  }

  @Command(description = "Adds or replaces one row. A column that is left out gets its default.")
  void set(
      @Mixin Target target,
      @Mixin Output output,
      @Parameters(index = "0", paramLabel = "NAME", description = "The table.") String name,
      @Parameters(index = "1", paramLabel = "KEY") String key,
      @Parameters(index = "2..*", arity = "0..*", paramLabel = "COLUMN=VALUE")
          @Nullable Map<String, String> values)
      throws IOException, InterruptedException {
    String row = Output.JSON.writeValueAsString(values == null ? Map.of() : values);
    ListKind.printChange(output, target.coordinators().change("PUT", TABLE.pathOf(name, key), row));
  }

  @Command(description = "Removes rows.")
  void remove(
      @Mixin Target target,
      @Mixin Output output,
      @Parameters(index = "0", paramLabel = "NAME", description = "The table.") String name,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY") List<String> keys)
      throws IOException, InterruptedException {
    Nodes coordinators = target.coordinators();
    for (String key : keys) {
      ListKind.printChange(output, coordinators.change("DELETE", TABLE.pathOf(name, key), ""));
    }
  }

  @Command(description = "Shows all tables, one table with its first rows, or one row.")
  void show(
      @Mixin Target target,
      @Mixin Output output,
      @Option(
              names = "--rows",
              description = "Prints every row and nothing else, as 'put' takes them.")
          boolean allRows,
      @Option(
              names = "--site",
              paramLabel = "SITE",
              description = "Shows this site's copy. With --url, give its members instead.")
          @Nullable String site,
      @Parameters(index = "0", arity = "0..1", paramLabel = "NAME", description = "The table.")
          @Nullable String name,
      @Parameters(index = "1", arity = "0..1", paramLabel = "KEY") @Nullable String key)
      throws IOException, InterruptedException {
    if (allRows && (name == null || key != null)) {
      throw new IllegalArgumentException("--rows takes the name of a table, and no key");
    } else if (site != null && key != null) {
      throw new IllegalArgumentException(
          "only the coordinators show a single row, so leave out --site");
    }
    Nodes nodes = target.nodesOf(site);
    if (name == null) {
      TABLE.printOverview(nodes, output);
    } else if (key != null) {
      JsonNode answer = nodes.get(TABLE.pathOf(name, key));
      output.result(answer, () -> printRows(output, List.of(answer.get("row"))));
    } else if (allRows) {
      // As JSON lines, which no spreadsheet takes for formulas, and which keep missing values
      // apart.
      TABLE.printAllItems(nodes, output, name, JsonNode::toString);
    } else {
      JsonNode answer = TABLE.firstPage(nodes, name);
      output.result(answer, () -> printTable(output, answer));
    }
  }

  public static JsonNode declare(Nodes coordinators, TableSchema table)
      throws IOException, InterruptedException {
    return coordinators.change("PUT", TABLE.pathOf(table.name()), table.text());
  }

  /** Declares the tables that a file's rules name, unless the cluster has all of their columns. */
  static void declareFor(Nodes coordinators, List<TableSchema> present, Script file)
      throws IOException, InterruptedException {
    for (TableSchema table : file.tables()) {
      if (file.rules().stream().anyMatch(rule -> rule.lists().contains(table.name()))
          && TableSchema.named(table.name(), present)
              .filter(own -> table.refusal(own).isEmpty())
              .isEmpty()) {
        declare(coordinators, table);
      }
    }
  }

  private static void printTable(Output output, JsonNode table) {
    TABLE.printStatuses(output, List.of(table));
    output.line("");
    output.line(table.get("text").asText());
    if (!table.get("rows").isEmpty()) {
      output.line("");
      printRows(output, table.get("rows").valueStream().toList());
    }
    if (table.has("next")) {
      output.note("--rows prints them all");
    }
  }

  private static void printRows(Output output, List<JsonNode> rows) {
    List<List<String>> lines = new ArrayList<>();
    lines.add(rows.get(0).propertyStream().map(Map.Entry::getKey).toList());
    rows.forEach(
        row ->
            lines.add(
                row.valueStream().map(value -> value.isNull() ? "-" : value.asText()).toList()));
    output.table(lines);
  }
}
