package dev.insitu.ingest;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.nio.CharBuffer;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads RFC 4180 CSV whose first line names the columns, in any order. */
final class CsvDecoder {
  /** The reader tells where it failed only in its message. */
  private static final Pattern LINE_IN_MESSAGE = Pattern.compile("line (\\d+)");

  private final EventBuilder events;

  CsvDecoder(EventBuilder events) {
    this.events = events;
  }

  void decode(CharBuffer text) {
    Iterator<CsvRow> rows = CsvRow.reader().build(CsvRow.parser(), text.toString()).iterator();
    try {
      if (rows.hasNext()) {
        int[] columns = readHeader(rows.next());
        rows.forEachRemaining(row -> readRow(row, columns));
      }
    } catch (CsvParseException malformed) {
      Matcher line = LINE_IN_MESSAGE.matcher(malformed.getMessage());
      if (line.find()) {
        events.moveTo(Long.parseLong(line.group(1)));
      }
      throw events.bad("malformed CSV: a quote is out of place, or there are far too many cells");
    }
  }

  private int[] readHeader(CsvRow header) {
    events.moveTo(header.line());
    int[] columns = header.names().stream().mapToInt(events::column).toArray();
    Set<Integer> named = new HashSet<>();
    for (int column : columns) {
      if (!named.add(column)) {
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

  private void readRow(CsvRow row, int[] columns) {
    events.moveTo(row.line());
    if (row.cells().size() != columns.length) {
      throw events.bad(row.cells().size() + " cells, but the header has " + columns.length);
    }
    for (int i = 0; i < columns.length; i++) {
      String cell = row.cells().get(i);
      if (columns[i] != EventBuilder.TIME) {
        events.row().setCell(columns[i], cell);
      } else if (cell != null && !cell.isEmpty()) {
        events.setTime(RowReader.wholeNumber("time", cell));
      }
    }
    events.endEvent();
  }
}
