package dev.insitu.ingest.file;

import dev.insitu.ingest.TimeColumn;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a user has said of how files of events are written.
 *
 * @param separator null if the header shows it
 * @param columns the names of a CSV's columns if it has no header, and otherwise empty
 * @param renamed the stream's names for those that the file has
 * @param timeColumns the one that holds the time, or those that hold its date and its time of day.
 *     A table has none.
 * @param site that of all events, or null if each row names its own
 */
public record FileForm(
    @Nullable Character separator,
    List<String> columns,
    Map<String, String> renamed,
    List<String> timeColumns,
    TimeColumn times,
    @Nullable String site) {

  public static final FileForm OF_TABLE = ofTable(null, List.of(), Map.of());

  public static FileForm of(TimeColumn times) {
    return new FileForm(null, List.of(), Map.of(), List.of("time"), times, null);
  }

  /** That of a table's rows, which have no time and no site. */
  public static FileForm ofTable(
      @Nullable Character separator, List<String> columns, Map<String, String> renamed) {
    return new FileForm(separator, columns, renamed, List.of(), new TimeColumn(null), null);
  }

  /** What its rows go into, for messages. */
  String holder() {
    return timeColumns.isEmpty() ? "table" : "stream";
  }

  /** The character that a user has named, or null. */
  public static @Nullable Character separatorOf(@Nullable String given) {
    if (given == null) {
      return null;
    } else if (given.equals("tab") || given.equals("\\t")) {
      return '\t';
    } else if (!given.matches("[^\"\r\n]") || given.length() > 1) {
      throw new IllegalArgumentException("--separator takes 'tab' or one character, but no quote");
    }
    return given.charAt(0);
  }

  String nameOf(String written) {
    return renamed.getOrDefault(written.strip(), written.strip());
  }
}
