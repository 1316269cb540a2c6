package dev.insitu.ingest.file;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import dev.insitu.ingest.ColumnNames;
import dev.insitu.ingest.CsvRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How a person or a spreadsheet has laid out a CSV file.
 *
 * @param headerLine counted from 1; the lines above it hold a title
 * @param padded whether spaces follow the separators, as in a file that was typed
 */
record CsvLayout(char separator, long headerLine, boolean padded) {
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final int MOST_ROWS_OF_TITLE = 20;

  /**
   * @param source names the file in messages
   * @param start its first lines
   */
  static CsvLayout of(String source, String start, FileForm form, List<String> expected) {
    List<Character> separators = form.separator() == null ? SEPARATORS : List.of(form.separator());
    return form.columns().isEmpty()
        ? byHeader(start, separators, form, expected)
        : byWidth(source, start, separators, form.columns().size());
  }

  /** The layout under which one of the first rows names the most of the expected columns. */
  private static CsvLayout byHeader(
      String start, List<Character> separators, FileForm form, List<String> expected) {
    CsvLayout best = new CsvLayout(separators.get(0), 1, false);
    long mostNamed = 0;
    for (char separator : separators) {
      for (CsvRow row : firstRows(start, separator)) {
        List<String> meant = row.names().stream().map(form::nameOf).toList();
        long named = expected.stream().filter(column -> hasName(meant, column)).count();
        // A wider header further down begins a file that was joined to this one.
        boolean joined =
            separator == best.separator
                && row.line() > best.headerLine + 1
                && mostNamed > Math.max(1, named / 2);
        if (named > mostNamed && !joined) {
          mostNamed = named;
          best = new CsvLayout(separator, row.line(), isPadded(row.names()));
        }
      }
    }
    return best;
  }

  /** The one layout under which the first rows have so many cells. */
  private static CsvLayout byWidth(
      String source, String start, List<Character> separators, int width) {
    Map<CsvLayout, Integer> fits = new LinkedHashMap<>();
    for (char separator : separators) {
      List<CsvRow> rows =
          firstRows(start, separator).stream().filter(it -> it.cells().size() == width).toList();
      if (!rows.isEmpty()) {
        fits.put(new CsvLayout(separator, 1, isPadded(rows.get(0).names())), rows.size());
      }
    }
    if (width > 1 && fits.size() > 1) {
      int most = Collections.max(fits.values());
      fits.values().removeIf(rows -> 2 * rows <= most);
      if (fits.size() > 1) {
        throw new TraceException(
            source,
            1,
            "its rows have %d cells whether they are split at %s; name the right one with --separator"
                .formatted(
                    width,
                    fits.keySet().stream()
                        .map(it -> it.separator == '\t' ? "tabs" : "'" + it.separator + "'")
                        .collect(Collectors.joining(" or at "))));
      }
    }
    return fits.keySet().stream().findFirst().orElse(new CsvLayout(separators.get(0), 1, false));
  }

  private static List<CsvRow> firstRows(String start, char separator) {
    Iterator<CsvRow> rows =
        new CsvLayout(separator, 1, true)
            .reader()
            .allowUnclosedQuote(true)
            .build(CsvRow.parser(), start)
            .iterator();
    List<CsvRow> first = new ArrayList<>();
    try {
      while (first.size() <= MOST_ROWS_OF_TITLE && rows.hasNext()) {
        first.add(rows.next());
      }
    } catch (CsvParseException otherSeparator) {
      // The rows before the mistake have had their chance.
    }
    return first;
  }

  CsvReader.CsvReaderBuilder reader() {
    return CsvRow.reader()
        .commentCharacter('\0')
        .fieldSeparator(separator)
        .trimWhitespacesAroundQuotes(padded);
  }

  private static boolean hasName(List<String> names, String column) {
    return names.stream().anyMatch(name -> ColumnNames.isSameWords(name, column));
  }

  /** Whether the spaces around this row's cells are only its layout. */
  static boolean isPadded(List<? extends @Nullable String> cells) {
    int spaced = 0;
    boolean followSeparators = cells.size() > 1;
    for (int i = 0; i < cells.size(); i++) {
      String cell = Objects.requireNonNullElse(cells.get(i), "");
      spaced += cell.strip().length() < cell.length() ? 1 : 0;
      followSeparators &= i == 0 || cell.startsWith(" ");
    }
    return followSeparators || spaced > 1;
  }
}
