package dev.insitu.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.NumberInput;
import de.siegmar.fastcsv.reader.CsvParseException;
import dev.insitu.rules.Value;
import java.io.IOException;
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
  private final JsonCells jsonCells;

  CsvDecoder(EventBuilder events) {
    this.events = events;
    this.jsonCells = new JsonCells(events);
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
        events.set(columns[i], cell == null ? Value.ABSENT : value(columns[i], cell));
      } else if (cell != null && !cell.isEmpty()) {
        events.setTime(events.wholeNumber(EventBuilder.TIME, cell));
      }
    }
    events.endEvent();
  }

  private Value value(int column, String cell) {
    return switch (events.columns().get(column).type()) {
      case TEXT -> events.text(column, cell);
      case INT -> number(column, cell);
      case BOOLEAN, DECIMAL -> events.exact(column, cell);
      case UNCERTAIN_BOOLEAN -> new Value.Chance(chance(column, cell));
      case UNCERTAIN_TEXT ->
          cell.startsWith("{") ? choice(column, cell) : events.text(column, cell);
      case UNCERTAIN_INT -> cell.startsWith("{") ? choice(column, cell) : number(column, cell);
    };
  }

  private Value number(int column, String cell) {
    return new Value.Int(events.wholeNumber(column, cell));
  }

  private double chance(int column, String cell) {
    double fraction = shortFraction(cell);
    if (fraction >= 0) {
      return fraction;
    }
    if (cell.equalsIgnoreCase("true") || cell.equalsIgnoreCase("false")) {
      return Boolean.parseBoolean(cell) ? 1 : 0;
    }
    // Java's own syntax is wider: it takes NaN, hexadecimal and a trailing d.
    if (!NumberInput.looksLikeValidNumber(cell)) {
      throw events.bad(column, "must be a probability, not " + EventBuilder.quote(cell));
    }
    return events.probability(column, NumberInput.parseDouble(cell, true));
  }

  /**
   * The value of a text such as 0.0371, which nearly every score is, or else -1. With at most 15
   * digits both sides of the division are exact, so its result is the correctly rounded one.
   */
  private static double shortFraction(String cell) {
    if (cell.length() < 3 || cell.length() > 17 || !cell.startsWith("0.")) {
      return -1;
    }
    long digits = 0;
    long scale = 1;
    for (int i = 2; i < cell.length(); i++, scale *= 10) {
      int digit = cell.charAt(i) - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      digits = digits * 10 + digit;
    }
    return (double) digits / scale;
  }

  private Value choice(int column, String cell) {
    try (JsonParser json = JsonCells.FACTORY.createParser(cell)) {
      json.nextToken();
      Value choice = jsonCells.read(json, column);
      if (json.nextToken() != null) {
        throw events.bad(column, "has something after its outcomes");
      }
      return choice;
    } catch (IOException malformed) {
      throw events.bad(column, "holds " + JsonCells.explain(malformed));
    }
  }
}
