package dev.insitu.cli.events;

import dev.insitu.cli.Output;
import java.nio.file.Path;

/** A row that is set aside, as its file has it. */
record Reject(long line, String reason, String row) {
  /** By then a site has forgotten the keys, so that it can't be asked. */
  static final String IN_DOUBT =
      "its site did not confirm it within an hour, so it may or may not be saved";

  static final String SENT_UNFINISHED =
      "its writer paused for longer than --settle, so it was sent as ";

  /** Whether it was ahead of its site's clock, or of its site's columns. */
  boolean cameTooEarly() {
    return String.valueOf(reason).matches("(time .*is in the future|its site has not learned).*");
  }

  boolean isSurelyUnsaved() {
    return !reason.endsWith(IN_DOUBT) && !reason.startsWith(SENT_UNFINISHED);
  }

  /** Where the rows of a file with this name are set aside. */
  static Path fileFor(Path folder, String name) {
    return FileNames.in(folder, name, ".rejects.ndjson");
  }

  String toLine() {
    return Output.JSON.valueToTree(this) + "\n";
  }
}
