package dev.insitu.reference.trace;

import dev.insitu.ingest.file.EventFile;
import dev.insitu.rules.KeyedHash;

/** Where a row stands in the user's file, and what it holds there. A sorted copy keeps this. */
record Origin(long line, long headerLine, long contentHash) {
  /** Its column in such a copy. No declared column can have this name. */
  static final String COLUMN = "@";

  static Origin of(EventFile row) {
    return new Origin(row.line(), row.headerLine(), KeyedHash.of(row.content()));
  }

  static Origin parse(String cell) {
    String[] parts = cell.split(" ", -1);
    return new Origin(Long.parseLong(parts[0]), Long.parseLong(parts[1]), Long.parseLong(parts[2]));
  }

  void appendTo(StringBuilder text) {
    text.append(line).append(' ').append(headerLine).append(' ').append(contentHash);
  }
}
