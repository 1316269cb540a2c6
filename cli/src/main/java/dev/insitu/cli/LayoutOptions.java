package dev.insitu.cli;

import dev.insitu.cli.client.Query;
import dev.insitu.ingest.file.FileForm;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where a file has which column, for events and for a table's rows. */
public final class LayoutOptions {
  @Option(
      names = "--separator",
      paramLabel = "CHARACTER",
      description = "Between a CSV's cells, or 'tab'. Default: as the first rows have it.")
  private @Nullable String separator;

  @Option(
      names = "--columns",
      paramLabel = "NAMES",
      description = "Those of a CSV with no header, such as time,caller,,callee.")
  private @Nullable String columns;

  @Option(
      names = "--rename",
      paramLabel = "FROM=TO",
      split = ",",
      description = "Reads a column of the file as one that is declared otherwise.")
  private @Nullable Map<String, String> renamed;

  /** It knows of no time and no site. */
  public FileForm form() {
    return FileForm.ofTable(
        FileForm.separatorOf(separator),
        columns == null ? List.of() : List.of(columns.split(",", -1)),
        Objects.requireNonNullElse(renamed, Map.of()));
  }

  /** The same, for a coordinator that reads the file. */
  public Query query() {
    Map<String, String> names = form().renamed();
    return Query.NONE
        .with("separator", separator)
        .with("columns", columns)
        .with(
            "rename",
            names.isEmpty()
                ? null
                : names.entrySet().stream()
                    .map(it -> it.getKey() + "=" + it.getValue())
                    .collect(Collectors.joining(",")));
  }
}
