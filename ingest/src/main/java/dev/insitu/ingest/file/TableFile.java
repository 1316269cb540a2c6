package dev.insitu.ingest.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.insitu.ingest.BadValue;
import dev.insitu.ingest.ListFile;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.TableRows;
import dev.insitu.rules.Schema;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.Value;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A user's file of a table's rows, which is read as one of events is. A mistake is a {@link
 * TraceException}. The caller finds repeated keys, since that may take a sort.
 */
public final class TableFile {
  /** Takes the rows in the order of the file. */
  public interface Sink {
    /** The values are in the order of the table's columns. */
    void accept(Change row, List<Value> values, long line) throws IOException;
  }

  private TableFile() {}

  /** It closes the lines. Returns the optional columns that the file's header lacks. */
  public static List<Schema.Column> read(
      Lines lines, TableSchema table, FileForm form, Consumer<String> notes, Sink sink)
      throws IOException {
    try (lines) {
      // An empty file needs no header, but a damaged one must not pass for empty.
      if (lines.peek(Table.START_CHARACTERS).isEmpty() && lines.next() == null) {
        return List.of();
      }
      EventFile rows = EventFile.open(lines, table.asStream(), form, notes);
      while (rows.advance()) {
        List<Value> values = rows.values();
        sink.accept(rowOf(table, values, rows), values, rows.line());
      }
      return table.columns().stream().filter(column -> !rows.has(column.name())).toList();
    }
  }

  /**
   * One row, as a JSON object or as CSV with a header. It may leave out its key, and may have no
   * other column than the table's.
   */
  public static Change readRow(byte[] text, TableSchema table, Value key) throws IOException {
    Schema stream =
        new Schema(
            table.name(),
            table.columns().stream()
                .map(column -> column.equals(table.key()) ? column.withFallback(key) : column)
                .toList());
    Lines lines = Lines.open("the body", new ByteArrayInputStream(oneLineIfJson(text)));
    List<String> notes = new ArrayList<>();
    try (EventFile rows = EventFile.open(lines, stream, FileForm.OF_TABLE, notes::add)) {
      if (!rows.advance()) {
        throw rows.mistake("there is no row; send a JSON object, or a header and one line");
      } else if (rows.leavesOutColumns()) {
        throw rows.mistake(
            "the table has only the columns "
                + String.join(", ", table.columns().stream().map(Schema.Column::name).toList()));
      }
      Change row = rowOf(table, rows.values(), rows);
      if (!row.text().equals(TableSchema.entryOf(key))) {
        throw rows.mistake("the row has another key than the path");
      } else if (rows.advance()) {
        throw rows.mistake("there is more than one row");
      }
      return row;
    }
  }

  /** A line break in JSON is only space. No body at all is a row of defaults. */
  private static byte[] oneLineIfJson(byte[] text) {
    String bytes = new String(text, ISO_8859_1).strip();
    return bytes.isEmpty() || bytes.startsWith("{")
        ? (bytes.isEmpty() ? "{}" : bytes.replaceAll("[\\r\\n]", " ")).getBytes(ISO_8859_1)
        : text;
  }

  private static Change rowOf(TableSchema table, List<Value> values, EventFile rows) {
    Change row;
    try {
      row = TableRows.of(table, values);
    } catch (IllegalArgumentException unfit) {
      throw rows.mistake(String.valueOf(unfit.getMessage()));
    }
    if (ListFile.isRounded(row.text())) {
      throw rows.mistake(table.key().name() + ": " + ListFile.ROUNDED);
    }
    return row;
  }

  public static TraceException repeated(String source, String key, long line) {
    return new TraceException(
        source, line, "an earlier row has the key " + BadValue.quote(key) + " too");
  }
}
