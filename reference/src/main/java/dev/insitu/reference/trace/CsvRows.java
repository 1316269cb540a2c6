package dev.insitu.reference.trace;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import dev.insitu.ingest.CsvRow;
import dev.insitu.ingest.TextFile;
import dev.insitu.rules.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows of a CSV file after its header line, with mistakes placed by their line. */
final class CsvRows implements Closeable {
  private final Path file;
  private final CsvReader<CsvRow> reader;
  private final Iterator<CsvRow> rows;
  private final List<String> header;
  private CsvRow row = new CsvRow(0, List.of());

  private long charactersRead;

  CsvRows(Path file) throws IOException {
    this.file = file;
    this.reader = CsvRow.reader().build(CsvRow.parser(), new TextFile(file));
    this.rows = reader.iterator();
    read();
    header = row.names().stream().map(String::strip).toList();
  }

  /** The position of a declared column, or -1 if the file leaves out one that it may. */
  int positionOf(Schema.Column column) {
    return column.isRequired() || header.contains(column.name()) ? positionOf(column.name()) : -1;
  }

  int positionOf(String column) {
    if (!header.contains(column)) {
      throw new TraceException(file, 1, "the header has no column '" + column + "'");
    }
    if (header.indexOf(column) != header.lastIndexOf(column)) {
      throw new TraceException(file, 1, "the header has the column '" + column + "' twice");
    }
    return header.indexOf(column);
  }

  /** Moves to the next row, if there is one. */
  boolean advance() {
    boolean found = read();
    if (found && row.cells().size() != header.size()) {
      throw mistake(
          "%d fields, but the header has %d".formatted(row.cells().size(), header.size()));
    }
    return found;
  }

  String field(int position) {
    return Objects.requireNonNullElse(cell(position), "");
  }

  /** Null if the value is missing. */
  @Nullable String cell(int position) {
    return position < 0 ? null : row.cells().get(position);
  }

  long charactersRead() {
    return charactersRead;
  }

  TraceException mistake(String reason) {
    return new TraceException(file, row.line(), reason);
  }

  private boolean read() {
    try {
      if (!rows.hasNext()) {
        return false;
      }
    } catch (CsvParseException malformed) {
      throw new TraceException(file, row.line() + 1, "a quote is never closed, or is out of place");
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
