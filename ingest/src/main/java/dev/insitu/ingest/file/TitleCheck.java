package dev.insitu.ingest.file;

import dev.insitu.rules.Schema;
import java.io.StringReader;
import java.util.List;
import java.util.Map;

/**
 * Refuses a file that has rows above its header, as when it was rotated under a writer that then
 * restarted. They are no title, but nothing shows that the header below is theirs.
 */
final class TitleCheck {
  private TitleCheck() {}

  static void refuseRows(String source, Table table, Schema stream, FileForm form) {
    char separator = table.layout().separator();
    FileForm byHeader =
        new FileForm(
            separator, table.header(), Map.of(), form.timeColumns(), form.times(), form.site());
    List<String> title = table.title();
    for (int i = 0; i < title.size(); i++) {
      if (!isHeading(title.get(i), separator) && isRow(title.get(i), stream, byHeader)) {
        throw new TraceException(
            source,
            i + 1,
            ("this is a row, but the header is below it, on line %d; move that to the top, or name"
                    + " the columns with --columns")
                .formatted(title.size() + 1));
      }
    }
  }

  /** Words in the first cell alone would pass for a row of any stream of optional texts. */
  private static boolean isHeading(String line, char separator) {
    int end = (line + separator).indexOf(separator);
    return line.substring(0, end).codePoints().anyMatch(Character::isLetter)
        && line.substring(end).chars().allMatch(next -> next == separator || next == ' ');
  }

  private static boolean isRow(String line, Schema stream, FileForm form) {
    try {
      Lines lines = new Lines("the title", new StringReader(line), false);
      EventFile row = new EventFile(lines, stream, List.of(), form, note -> {});
      if (!row.advance()) {
        return false;
      }
      row.check();
      return true;
    } catch (TraceException unfit) {
      return false;
    }
  }
}
