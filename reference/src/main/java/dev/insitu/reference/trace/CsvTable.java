package dev.insitu.reference.trace;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import dev.insitu.ingest.BadValue;
import dev.insitu.ingest.ColumnNames;
import dev.insitu.ingest.CsvRow;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The header and the rows of a user's CSV file, in any {@link CsvLayout}. A mistake is a {@link
 * TraceException} with its line.
 */
final class CsvTable implements Closeable {
  /** The header is looked for in so many characters. */
  private static final int START_CHARACTERS = 16_000;

  private final String source;
  private final CsvLayout layout;
  private final CsvReader<CsvRow> reader;
  private final Iterator<CsvRow> rows;
  private final List<@Nullable String> headerCells;
  private final List<String> header = new ArrayList<>();
  private CsvRow row = new CsvRow(0, List.of());
  private long charactersRead;

  /**
   * @param source names the text in messages
   * @param expected the columns that it may have, which the header may spell as a person would
   */
  CsvTable(String source, Reader text, List<String> expected) throws IOException {
    this.source = source;
    BufferedReader buffered = new BufferedReader(text);
    layout = CsvLayout.of(peek(buffered), expected);
    for (long line = 1; line < layout.headerLine(); line++) {
      buffered.readLine();
    }
    reader = layout.reader().build(CsvRow.parser(), buffered);
    rows = reader.iterator();
    if (!read()) {
      throw new TraceException(source, 1, "it is empty, and has no header");
    }
    headerCells = row.cells();
    List<String> written = row.names().stream().map(String::strip).toList();
    written.forEach(name -> header.add(spelling(name, written, expected)));
    for (String column : expected) {
      if (header.indexOf(column) != header.lastIndexOf(column)) {
        throw mistake("the header has the column '" + column + "' twice");
      }
    }
  }

  private static String peek(BufferedReader text) throws IOException {
    char[] start = new char[START_CHARACTERS];
    text.mark(START_CHARACTERS + 1);
    int length = 0;
    for (int count = 0; count >= 0 && length < start.length; length += Math.max(0, count)) {
      count = text.read(start, length, start.length - length);
    }
    text.reset();
    return new String(start, 0, length);
  }

  private static String spelling(String name, List<String> written, List<String> expected) {
    return expected.contains(name)
        ? name
        : expected.stream()
            .filter(column -> !written.contains(column) && ColumnNames.isSameWords(name, column))
            .findFirst()
            .orElse(name);
  }

  CsvLayout layout() {
    return layout;
  }

  /** The names of the columns, with the expected ones in their expected spelling. */
  List<String> header() {
    return header;
  }

  int require(String column) {
    if (!header.contains(column)) {
      String found = BadValue.quote(String.join(", ", header));
      throw new TraceException(
          source,
          layout.headerLine(),
          "the header has no column '%s'; it reads %s".formatted(column, found));
    }
    return header.indexOf(column);
  }

  /**
   * Moves to the next row, if there is one. It passes over the empty rows that a spreadsheet
   * leaves, and over the header where it comes again, as in files that were joined.
   */
  boolean advance() {
    while (read()) {
      if (!isEmptyRow() && (header.size() == 1 || !row.cells().equals(headerCells))) {
        if (row.cells().size() != header.size()) {
          throw mistake(
              "%d fields, but the header has %d".formatted(row.cells().size(), header.size()));
        }
        return true;
      }
    }
    return false;
  }

  private boolean isEmptyRow() {
    for (String cell : row.cells()) {
      if (cell != null && (!cell.isBlank() || (cell.isEmpty() && header.size() == 1))) {
        return false;
      }
    }
    return true;
  }

  /** Null if the value is missing, or the position is negative. */
  @Nullable String cell(int position) {
    String cell = position < 0 ? null : row.cells().get(position);
    if (cell == null || cell.isEmpty() || !layout.padded()) {
      return cell;
    }
    return cell.isBlank() ? null : cell.strip();
  }

  String field(int position) {
    return Objects.requireNonNullElse(cell(position), "");
  }

  long line() {
    return row.line() + layout.headerLine() - 1;
  }

  long charactersRead() {
    return charactersRead;
  }

  TraceException mistake(String reason) {
    return new TraceException(source, line(), reason);
  }

  private boolean read() {
    try {
      if (!rows.hasNext()) {
        return false;
      }
    } catch (CsvParseException malformed) {
      throw new TraceException(source, line() + 1, "a quote is never closed, or is out of place");
    }
    row = rows.next();
    row.cells().forEach(cell -> charactersRead += cell == null ? 1 : cell.length() + 1);
    return true;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
