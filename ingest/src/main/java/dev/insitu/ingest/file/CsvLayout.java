package dev.insitu.ingest.file;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import dev.insitu.ingest.ColumnNames;
import dev.insitu.ingest.CsvRow;
import java.util.Iterator;
import java.util.List;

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
   * The layout under which one of the first rows names the most of the expected columns, or, with
   * no header, has as many cells as there are columns.
   */
  static CsvLayout of(String start, FileForm form, List<String> expected) {
    List<Character> separators = form.separator() == null ? SEPARATORS : List.of(form.separator());
    CsvLayout best = new CsvLayout(separators.get(0), 1, false);
    long mostNamed = 0;
    for (char separator : separators) {
      Iterator<CsvRow> rows =
          new CsvLayout(separator, 1, true)
              .reader()
              .allowUnclosedQuote(true)
              .build(CsvRow.parser(), start)
              .iterator();
      try {
        for (int i = 0; i <= MOST_ROWS_OF_TITLE && rows.hasNext(); i++) {
          CsvRow row = rows.next();
          List<String> names = row.names();
          List<String> meant = names.stream().map(form::nameOf).toList();
          long named = expected.stream().filter(column -> hasName(meant, column)).count();
          // A wider header further down begins a file that was joined to this one.
          boolean joined =
              separator == best.separator
                  && row.line() > best.headerLine + 1
                  && mostNamed > Math.max(1, named / 2);
          if (names.size() == form.columns().size()) {
            return new CsvLayout(separator, 1, isPadded(names));
          } else if (form.columns().isEmpty() && named > mostNamed && !joined) {
            mostNamed = named;
            best = new CsvLayout(separator, row.line(), isPadded(names));
          }
        }
      } catch (CsvParseException otherSeparator) {
        // The rows before the mistake have had their chance.
      }
    }
    return best;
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

  private static boolean isPadded(List<String> names) {
    return names.size() > 1
        && (names.stream().skip(1).allMatch(name -> name.startsWith(" "))
            || names.stream().filter(name -> !name.equals(name.strip())).count() > 1);
  }
}
