package dev.insitu.ingest;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads RFC 4180 CSV whose first line names the columns, in any order. */
final class CsvDecoder extends AbstractBaseCsvCallbackHandler<CsvDecoder> {
  /** The reader tells where it failed only in its message. */
  private static final Pattern LINE_IN_MESSAGE = Pattern.compile("line (\\d+)");

  private final EventBuilder events;
  private final @Nullable ExtraCells extra;
  private final Characters cell = new Characters();

  // The row in hand: each cell's array, or null if it is empty and unquoted, and its place there.
  private char[] @Nullable [] arrays = new char[8][];
  private int[] places = new int[2 * arrays.length];
  private int cells;

  /** The place of the extra cells in each row, or -1. */
  private int extraAt = -1;

  CsvDecoder(EventBuilder events, @Nullable ExtraCells extra) {
    this.extra = extra;
    this.events = events;
  }

  /** Given a whole text, the library leaves each cell where it is while it reads on. */
  void decode(String text) {
    Iterator<CsvDecoder> rows = CsvRow.reader().build(this, text).iterator();
    try {
      if (rows.hasNext()) {
        int[] columns = rows.next().readHeader();
        while (rows.hasNext()) {
          try {
            rows.next().readRow(columns);
          } catch (BadBatch | BadValue bad) {
            events.reject(bad);
          }
        }
      }
    } catch (CsvParseException malformed) {
      Matcher line = LINE_IN_MESSAGE.matcher(malformed.getMessage());
      if (line.find()) {
        events.moveTo(Long.parseLong(line.group(1)));
      }
      throw events.bad("malformed CSV: a quote is out of place, or there are far too many cells");
    }
  }

  @Override
  protected void handleField(int index, char[] text, int offset, int length, boolean quoted) {
    CsvRow.checkCell(index);
    if (index == arrays.length) {
      arrays = Arrays.copyOf(arrays, 2 * index);
      places = Arrays.copyOf(places, 2 * arrays.length);
    }
    arrays[index] = length == 0 && !quoted ? null : text;
    places[2 * index] = offset;
    places[2 * index + 1] = length;
    cells = index + 1;
  }

  @Override
  protected CsvDecoder buildRecord() {
    events.moveTo(getStartingLineNumber());
    return this;
  }

  private @Nullable Characters cell(int index) {
    char[] text = arrays[index];
    return text == null ? null : cell.set(text, places[2 * index], places[2 * index + 1]);
  }

  private int[] readHeader() {
    int[] columns = new int[cells];
    Arrays.setAll(columns, this::columnAt);
    Set<Integer> named = new HashSet<>();
    for (int column : columns) {
      if (column != EventBuilder.LEFT_OUT && !named.add(column)) {
        throw events.bad(column, "is in the header twice");
      }
    }
    for (int column = 0; column < events.columns().size(); column++) {
      if (!named.contains(column) && events.columns().get(column).isRequired()) {
        throw events.bad(column, "is missing from the header");
      }
    }
    return columns;
  }

  private int columnAt(int index) {
    String name = Objects.toString(cell(index), "");
    if (extra != null && extraAt < 0 && name.equals(ExtraCells.FIELD)) {
      extraAt = index;
      return EventBuilder.LEFT_OUT;
    }
    return events.column(name);
  }

  private void readRow(int[] columns) {
    if (cells != columns.length) {
      throw events.bad(cells + " cells, but the header has " + columns.length);
    }
    for (int i = 0; i < columns.length; i++) {
      Characters cell = cell(i);
      if (columns[i] >= 0) {
        events.row().readCell(columns[i], cell);
      } else if (cell != null && !cell.isEmpty() && columns[i] != EventBuilder.LEFT_OUT) {
        if (columns[i] == EventBuilder.ID) {
          events.setId(cell.toString());
        } else if (events.namesTimes() || RecordTimes.looksLikeDate(cell)) {
          events.setTime(cell.toString());
        } else {
          events.setTime(RowReader.wholeNumber("time", cell));
        }
      }
    }
    if (extra == null || extraAt < 0) {
      events.endEvent();
      return;
    }
    String object = Objects.toString(cell(extraAt), null);
    if (object != null) {
      extra.fill(events.row(), object);
    }
    events.endEvent();
    extra.add(object);
  }
}
