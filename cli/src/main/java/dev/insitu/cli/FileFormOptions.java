package dev.insitu.cli;

import dev.insitu.ingest.file.FileForm;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say how files of events are written, for any command to mix in. */
public final class FileFormOptions {
  @Mixin TimeUnitOption times;

  @Option(
      names = "--time-column",
      paramLabel = "NAME",
      split = ",",
      description = "The column of the time, or those of its date and time of day. Default: time.")
  private @Nullable List<String> timeColumns;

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
      description = "Reads a column of the file as one that the stream names otherwise.")
  private @Nullable Map<String, String> renamed;

  @Option(names = "--site", description = "The site of all events, in place of a site column.")
  private @Nullable String site;

  public FileForm form() {
    return new FileForm(
        separator(),
        columns == null ? List.of() : List.of(columns.split(",", -1)),
        Objects.requireNonNullElse(renamed, Map.of()),
        Objects.requireNonNullElse(timeColumns, List.of("time")),
        times.newColumn(),
        site);
  }

  private @Nullable Character separator() {
    if (separator == null) {
      return null;
    } else if (separator.equals("tab") || separator.equals("\\t")) {
      return '\t';
    } else if (!separator.matches("[^\"\r\n]") || separator.length() > 1) {
      throw new IllegalArgumentException("--separator takes 'tab' or one character, but no quote");
    }
    return separator.charAt(0);
  }
}
