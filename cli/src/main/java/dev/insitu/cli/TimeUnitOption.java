package dev.insitu.cli;

import dev.insitu.reference.trace.TimeColumn;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --time-unit} option, for any command that reads events to mix in. */
public final class TimeUnitOption {
  @Option(
      names = "--time-unit",
      paramLabel = "UNIT",
      description = "Of times that are numbers: s, ms, us or ns. Default: ms.")
  private TimeColumn.@Nullable Unit unit;

  public boolean isGiven() {
    return unit != null;
  }

  /** A reader for one pass over one file. */
  public TimeColumn newColumn() {
    return new TimeColumn(unit);
  }
}
