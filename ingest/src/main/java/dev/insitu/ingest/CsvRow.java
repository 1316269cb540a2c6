package dev.insitu.ingest;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One row of a CSV text, which tells a missing value from an empty text.
 *
 * @param cells holds null for a cell that is empty and unquoted
 */
public record CsvRow(long line, List<@Nullable String> cells) {
  /** The library's own limit, which keeps a line of commas from filling the heap. */
  private static final int MOST_CELLS = 16_384;

  /**
   * A reader that leaves it to the caller to count a row's cells. Build it with a {@link #parser}.
   */
  public static CsvReader.CsvReaderBuilder reader() {
    return CsvReader.builder()
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false);
  }

  public static CsvCallbackHandler<CsvRow> parser() {
    return new Parser();
  }

  /** The cells of a header. */
  public List<String> names() {
    return cells.stream().map(cell -> Objects.requireNonNullElse(cell, "")).toList();
  }

  static void checkCell(int index) {
    if (index == MOST_CELLS) {
      throw new IllegalArgumentException("a row has more than " + MOST_CELLS + " cells");
    }
  }

  private static final class Parser extends AbstractBaseCsvCallbackHandler<CsvRow> {
    private List<@Nullable String> cells = new ArrayList<>();

    @Override
    protected void handleBegin(long line) {
      cells = new ArrayList<>(cells.size());
    }

    @Override
    protected void handleField(int index, char[] text, int offset, int length, boolean quoted) {
      checkCell(index);
      cells.add(length == 0 && !quoted ? null : new String(text, offset, length));
    }

    @Override
    protected CsvRow buildRecord() {
      return new CsvRow(getStartingLineNumber(), cells);
    }
  }
}
