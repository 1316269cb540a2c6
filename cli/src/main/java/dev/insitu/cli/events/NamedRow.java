package dev.insitu.cli.events;

import de.siegmar.fastcsv.reader.CsvParseException;
import dev.insitu.ingest.CsvRow;
import dev.insitu.rules.Schema;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A row of a CSV text, with its cells named by the header. */
public record NamedRow(List<String> header, CsvRow row) {
  /** The rows after the header. One that doesn't fit it is a {@link CsvParseException}. */
  public static Iterable<NamedRow> afterHeader(Iterator<CsvRow> rows) {
    List<String> header = rows.hasNext() ? rows.next().names() : List.of();
    if (header.stream().distinct().count() < header.size()) {
      throw new IllegalArgumentException("the header names a column twice");
    }
    return () ->
        new Iterator<>() {
          @Override
          public boolean hasNext() {
            return rows.hasNext();
          }

          @Override
          public NamedRow next() {
            CsvRow row = rows.next();
            if (row.cells().size() != header.size()) {
              throw new CsvParseException("line " + row.line() + " does not fit the header");
            }
            return new NamedRow(header, row);
          }
        };
  }

  public long line() {
    return row.line();
  }

  /** The cell's text, if the header has such a column. */
  public Optional<String> find(String column) {
    return header.contains(column)
        ? Optional.of(Objects.requireNonNullElse(row.cells().get(header.indexOf(column)), ""))
        : Optional.empty();
  }

  public String get(String column) {
    return find(column).orElseThrow(() -> absent(column));
  }

  /** Null if the value is missing. The header may leave out a column that is not required. */
  public @Nullable String cell(Schema.Column column) {
    int position = header.indexOf(column.name());
    if (position < 0 && column.isRequired()) {
      throw absent(column.name());
    }
    return position < 0 ? null : row.cells().get(position);
  }

  private static NoSuchElementException absent(String column) {
    return new NoSuchElementException("the header has no column '" + column + "'");
  }
}
