package dev.insitu.cli.rules;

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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "tables",
    description = "Declares, shows and changes the tables of a running cluster.")
public final class TablesCommand {
  private static final String PATH = "/v1/tables";
  private static final int PAGE_ROWS = 10_000;
  private static final int SHOWN_ROWS = 20;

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
      @Option(names = "--empty", description = "Lets a file without rows empty the table.")
          boolean mayEmpty,
      @Parameters(paramLabel = "NAME", description = "The table.") String name,
      @Parameters(
              paramLabel = "FILE",
              description = "CSV with a header, or JSON lines. It may be compressed.")
          Path file)
      throws IOException, InterruptedException {
    Query query = layout.query().with("empty", mayEmpty ? true : null);
    Nodes coordinators = target.coordinators();
    coordinators.get(pathOf(name));
    // A pipe can be read only once, and a file may be rewritten. Every try sends the same.
    Path copy = Files.createTempFile("insitu-table", null);
    copy.toFile().deleteOnExit();
    try (InputStream rows = Lines.bytesOf(file);
        OutputStream out = Files.newOutputStream(copy)) {
      rows.transferTo(out);
      JsonNode answer = coordinators.upload(pathOf(name), query, copy);
      answer.path("notes").forEach(note -> output.note(note.asText()));
      if (answer.get("version").asLong() == 0 && !mayEmpty) {
        throw new IllegalArgumentException(
            file + " has no rows; if the table is to be empty, add --empty");
      }
      ListsCommand.printChange(output, answer);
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
    ListsCommand.printChange(output, target.coordinators().change("PUT", pathOf(name, key), row));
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
      ListsCommand.printChange(output, coordinators.change("DELETE", pathOf(name, key), ""));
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
      JsonNode answer = nodes.get(PATH);
      output.result(
          answer,
          () ->
              ListsCommand.printLists(
                  output, "TABLE", answer.get("tables").valueStream().toList()));
    } else if (key != null) {
      JsonNode answer = nodes.get(pathOf(name, key));
      output.result(answer, () -> printRows(output, List.of(answer.get("row"))));
    } else if (allRows) {
      printAllRows(nodes, output, name);
    } else {
      JsonNode answer = nodes.get(pathOf(name) + "?limit=" + SHOWN_ROWS);
      output.result(answer, () -> printTable(output, answer));
    }
  }

  public static JsonNode declare(Nodes coordinators, TableSchema table)
      throws IOException, InterruptedException {
    return coordinators.change("PUT", pathOf(table.name()), table.text());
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

  private static String pathOf(String name) {
    return PATH + "/" + Nodes.segment(name);
  }

  private static String pathOf(String name, String key) {
    return pathOf(name) + "/" + Nodes.segment(key);
  }

  private static void printTable(Output output, JsonNode table) {
    ListsCommand.printLists(output, "TABLE", List.of(table));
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

  /**
   * As JSON lines, which no spreadsheet takes for formulas, and which keep missing values apart.
   */
  private static void printAllRows(Nodes nodes, Output output, String name)
      throws IOException, InterruptedException {
    Set<JsonNode> versions = new HashSet<>();
    for (String after = ""; after != null && !output.isClosed(); ) {
      JsonNode page = nodes.get(pathOf(name) + "?limit=" + PAGE_ROWS + after);
      versions.add(page.get("version"));
      output.results(page.get("rows"), JsonNode::toString);
      after = page.has("next") ? "&after=" + Nodes.segment(page.get("next").asText()) : null;
    }
    if (versions.size() > 1) {
      output.note(
          "warning: the table changed while it was read, so these rows are of several versions");
    }
  }
}
