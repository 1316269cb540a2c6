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
 * @param timeColumns the one that holds the time, or those that hold its date and its time of day
 * @param site that of all events, or null if each row names its own
 */
public record FileForm(
    @Nullable Character separator,
    List<String> columns,
    Map<String, String> renamed,
    List<String> timeColumns,
    TimeColumn times,
    @Nullable String site) {

  public static FileForm of(TimeColumn times) {
    return new FileForm(null, List.of(), Map.of(), List.of("time"), times, null);
  }

  String nameOf(String written) {
    return renamed.getOrDefault(written.strip(), written.strip());
  }
}
