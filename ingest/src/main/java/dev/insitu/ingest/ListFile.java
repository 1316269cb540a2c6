package dev.insitu.ingest;

import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.rules.ListEntries;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a list as people save it: an entry a line, with any blank lines and spaces around them. An
 * entry may be followed by a tab and its {@link EntryNote}.
 */
public final class ListFile {
  public static final String ROUNDED =
      "a spreadsheet has rounded this number: format the column as text, and export it again";

  /** A line is not kept beyond this, since no entry is nearly as long. */
  private static final int MOST_LINE_CHARACTERS = 4096;

  private static final String VERBATIM = "# the next line is an entry as it stands";

  /** Each of the patterns below needs one of these, and most entries have none. */
  private static final Pattern SEPARATOR = Pattern.compile("[\\h,;|#/]");

  /** A phone number, an IP address or range, or an e-mail address. No remark is part of one. */
  private static final String ADDRESS = "(?:\\+?[0-9][0-9./-]*|[^\\h@]+@[\\w.-]+)";

  private static final Pattern COMMENT =
      Pattern.compile(
          String.join(
              "|",
              "(?:^|\\h)(?:#+|//)\\h",
              "^(?:;|--)\\h",
              "^" + ADDRESS + "(?:\\h+(?:#|--|//)|(?:#|//)\\h*\\p{L})",
              "^\\+[0-9]+:?\\h[\\h(-]*\\p{L}{2}"));

  private static final Pattern KEPT_AS_TEXT = Pattern.compile("'\\+?[0-9][0-9 ]*'?|=\".*\"");

  private static final Pattern ROW =
      Pattern.compile(
          String.join(
              "|",
              "^(?:" + ADDRESS + "|\"[^\"]*\"|'[^']*')\\h*[,;|]",
              "[,;|]\"[^\"]*\"$",
              "^\\|.*\\|",
              "\\h;\\h",
              "[,;]$"));

  /** A line that is no entry. */
  public static final class BadLine extends IOException {
    private final long line;
    private final String reason;

    private BadLine(Path file, long line, String reason) {
      super("%s, line %d: %s".formatted(file, line, reason));
      this.line = line;
      this.reason = reason;
    }

    public long line() {
      return line;
    }

    public String reason() {
      return reason;
    }
  }

  /** Takes the entries in the order of the file, repeats included. */
  public interface Sink {
    void accept(String entry) throws IOException;
  }

  /** The same, each with its note if it has one. */
  public interface NotedSink {
    void accept(String entry, @Nullable ListEntry note) throws IOException;
  }

  private ListFile() {}

  /** The entry as a file must have it, which for one that looks like a slip takes two lines. */
  public static String format(String entry) {
    return signOfTable(entry).isPresent() ? VERBATIM + System.lineSeparator() + entry : entry;
  }

  public static String format(String entry, @Nullable ListEntry note) {
    return note == null ? format(entry) : format(entry) + "\t" + EntryNote.format(note);
  }

  public static void read(Path file, Sink sink) throws IOException {
    readNoted(file, (entry, note) -> sink.accept(entry));
  }

  public static void readNoted(Path file, NotedSink sink) throws IOException {
    long line = 1;
    try (TextFile text = new TextFile(file)) {
      char[] buffer = new char[1 << 16];
      StringBuilder entry = new StringBuilder();
      char last = 0;
      boolean verbatim = false;
      for (int count = text.read(buffer); count >= 0; count = text.read(buffer)) {
        for (int i = 0; i < count; last = buffer[i++]) {
          if (buffer[i] == '\r' || (buffer[i] == '\n' && last != '\r')) {
            verbatim = end(file, line++, entry, verbatim, sink);
          } else if (buffer[i] != '\n' && entry.append(buffer[i]).length() > MOST_LINE_CHARACTERS) {
            throw new BadLine(file, line, "the line is too long: give one entry a line");
          }
        }
      }
      end(file, line, entry, verbatim, sink);
    } catch (TextFile.Malformed malformed) {
      throw new BadLine(file, line, "the text is not UTF-8: save the file in that encoding");
    }
  }

  /** Returns whether the next line is to be taken as it stands. */
  private static boolean end(
      Path file, long line, StringBuilder text, boolean verbatim, NotedSink sink)
      throws IOException {
    String whole = ListEntries.trim(text.toString());
    text.setLength(0);
    if (whole.isEmpty() || (!verbatim && whole.equals(VERBATIM))) {
      return !whole.isEmpty();
    }
    int noteAt = whole.indexOf("\t{");
    String entry = noteAt < 0 ? whole : ListEntries.trim(whole.substring(0, noteAt));
    Optional<String> refusal =
        ListEntries.refusal(entry).or(() -> verbatim ? Optional.empty() : signOfTable(entry));
    if (refusal.isPresent()) {
      throw new BadLine(file, line, refusal.get());
    }
    sink.accept(entry, noteAt < 0 ? null : noteOf(file, line, whole.substring(noteAt)));
    return false;
  }

  private static ListEntry noteOf(Path file, long line, String text) throws BadLine {
    return EntryNote.parse(text).orElseThrow(() -> new BadLine(file, line, EntryNote.EXPECTED));
  }

  public static boolean isRounded(String entry) {
    return entry.contains("E+") && entry.matches("[0-9]([.,][0-9]+)?E\\+[0-9]{2}");
  }

  /** Such a line would load, and then never match an event. */
  private static Optional<String> signOfTable(String entry) {
    if (entry.startsWith("\"") && entry.endsWith("\"")) {
      return Optional.of("the entry is in quotes, as in a CSV file: save the list as plain text");
    }
    if ((entry.startsWith("'") || entry.startsWith("=")) && KEPT_AS_TEXT.matcher(entry).matches()) {
      return Optional.of("a spreadsheet has marked this entry as text: give it without that mark");
    }
    if (isRounded(entry)) {
      return Optional.of(ROUNDED);
    }
    boolean separated = SEPARATOR.matcher(entry).find();
    if (entry.startsWith("```") || (separated && COMMENT.matcher(entry).find())) {
      return Optional.of("the line seems to hold a comment: give only entries");
    }
    return entry.startsWith("sep=") || (separated && ROW.matcher(entry).find())
        ? Optional.of("the line looks like a row of a table: save one column, as plain text")
        : Optional.empty();
  }
}
