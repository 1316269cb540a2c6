package dev.insitu.cli.events;

import dev.insitu.ingest.file.EventFile;
import dev.insitu.ingest.file.Lines;
import dev.insitu.ingest.file.TraceException;

/**
 * The first good row of a followed file. A bad one, such as a row of units, may be the same in
 * every file.
 *
 * @param line counted from the header
 * @param end the place after the row
 * @param text how the row begins, or the last row if none is good
 * @param unended whether the file ends with that, and no line break
 */
record FileStart(
    long fingerprint, long line, Lines.Place end, boolean timed, String text, boolean unended) {
  private static final int KEPT_CHARACTERS = 1_000;

  static FileStart of(EventFile rows) {
    boolean found = advanceToGoodRow(rows);
    String text = rows.written().substring(0, Math.min(rows.written().length(), KEPT_CHARACTERS));
    boolean unended = rows.lines().isInLastLine();
    return found
        ? new FileStart(
            LineLog.fingerprintOfRow(rows.written()),
            rows.line() - rows.titleLines(),
            rows.lines().place(),
            rows.hasTime(),
            text,
            unended)
        : new FileStart(0, 0, Lines.Place.START, false, text, unended);
  }

  /** Whether the file seems to be a copy that was made while another's first row was written. */
  boolean isCutFrom(Bookmark other) {
    return unended
        && (timed || fingerprint == 0)
        && other.start() != 0
        && other.startText().length() > text.length()
        && other.startText().startsWith(text);
  }

  static boolean advanceToGoodRow(EventFile rows) {
    while (true) {
      rows.lines().drainTaken(0, line -> {});
      try {
        if (!rows.advance()) {
          return false;
        }
        rows.check();
        return true;
      } catch (TraceException.BadRow bad) {
        // It is set aside when the file is read.
      }
    }
  }
}
