package dev.insitu.cli.events;

import dev.insitu.reference.trace.EventFile;
import dev.insitu.reference.trace.Lines;
import dev.insitu.reference.trace.TraceException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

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
  private static final Pattern PUNCTUATION = Pattern.compile("[,;|\t{}]");
  private static final int KEPT_CHARACTERS = 1_000;

  static FileStart of(EventFile rows) {
    boolean found = advanceToGoodRow(rows);
    String text = rows.written().substring(0, Math.min(rows.written().length(), KEPT_CHARACTERS));
    boolean unended = rows.lines().isInLastLine();
    return found
        ? new FileStart(
            fingerprintOf(rows),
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

  /**
   * Whether it is the other's first row with other separators or quotes, or more or fewer cells.
   */
  boolean isRewriteOf(Bookmark other) {
    List<String> mine = valuesIn(text);
    List<String> theirs = valuesIn(other.startText());
    boolean telling = timed && Math.min(mine.size(), theirs.size()) > 1;
    mine.removeIf(theirs::remove);
    return telling && (mine.isEmpty() || theirs.isEmpty());
  }

  private static List<String> valuesIn(String row) {
    return PUNCTUATION
        .splitAsStream(row.replace("\"", ""))
        .map(String::strip)
        .filter(value -> !value.isEmpty())
        .collect(Collectors.toCollection(ArrayList::new));
  }

  static boolean advanceToGoodRow(EventFile rows) {
    while (true) {
      rows.lines().drainTaken(0, line -> {});
      try {
        if (!rows.advance()) {
          return false;
        } else if (rows.hasTime()) {
          rows.timeMs();
        }
        rows.appendCells(new StringBuilder(), true);
        return true;
      } catch (TraceException.BadRow bad) {
        // It is set aside when the file is read.
      }
    }
  }

  /** That of the present row's first line, as a {@link LineLog} has it. */
  static long fingerprintOf(EventFile rows) {
    return Fingerprints.of(rows.written().lines().findFirst().orElse(""));
  }
}
