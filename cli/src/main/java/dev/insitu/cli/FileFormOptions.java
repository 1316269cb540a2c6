package dev.insitu.cli;

import dev.insitu.ingest.file.FileForm;
import java.util.List;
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

  @Mixin LayoutOptions layout;

  @Option(names = "--site", description = "The site of all events, in place of a site column.")
  private @Nullable String site;

  public FileForm form() {
    FileForm cells = layout.form();
    return new FileForm(
        cells.separator(),
        cells.columns(),
        cells.renamed(),
        Objects.requireNonNullElse(timeColumns, List.of("time")),
        times.newColumn(),
        site);
  }
}
