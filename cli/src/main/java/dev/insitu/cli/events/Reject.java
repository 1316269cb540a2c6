package dev.insitu.cli.events;

import dev.insitu.cli.Output;
import java.nio.file.Path;

/** A row that is set aside, as its file has it. */
record Reject(long line, String reason, String row) {
  /** Where the rows of a file with this name are set aside. */
  static Path fileFor(Path folder, String name) {
    return FileNames.in(folder, name, ".rejects.ndjson");
  }

  String toLine() {
    return Output.JSON.valueToTree(this) + "\n";
  }
}
