package dev.insitu.lab.traffic;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;

/** The rows of a CSV file after its header line, with mistakes placed by their line. */
final class CsvRows implements Closeable {
  private final Path file;
  private final CsvReader<CsvRecord> reader;
  private final Iterator<CsvRecord> rows;
  private final List<String> header;
  private List<String> fields = List.of();
  private long line;
  private long charactersRead;

  CsvRows(Path file) throws IOException {
    this.file = file;
    this.reader =
        CsvReader.builder()
            .detectBomHeader(true)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .allowUnclosedQuote(false)
            .ofCsvRecord(file);
    this.rows = reader.iterator();
    read();
    header = fields.stream().map(String::strip).toList();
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
    if (found && fields.size() != header.size()) {
      throw mistake("%d fields, but the header has %d".formatted(fields.size(), header.size()));
    }
    return found;
  }

  String field(int position) {
    return fields.get(position);
  }

  long charactersRead() {
    return charactersRead;
  }

  TraceException mistake(String reason) {
    return new TraceException(file, line, reason);
  }

  private boolean read() {
    try {
      if (!rows.hasNext()) {
        return false;
      }
    } catch (CsvParseException malformed) {
      throw new TraceException(file, line + 1, "a quote is never closed, or is out of place");
    }
    CsvRecord row = rows.next();
    line = row.getStartingLineNumber();
    fields = row.getFields();
    fields.forEach(field -> charactersRead += field.length() + 1);
    return true;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
