package dev.insitu.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.NumberInput;
import dev.insitu.rules.Schema;
import java.io.IOException;

/** Reads the value of one column from the text of a CSV cell. */
final class CsvCells {
  private final RowReader row;
  private final JsonCells jsonCells;

  CsvCells(RowReader row, JsonCells jsonCells) {
    this.row = row;
    this.jsonCells = jsonCells;
  }

  void read(int column, Characters cell) {
    Schema.Type type = row.column(column).type();
    switch (type) {
      case BOOLEAN, DECIMAL -> row.setExact(column, cell.toString());
      case UNCERTAIN_BOOLEAN -> {
        double fraction = shortFraction(cell);
        row.setChance(column, fraction >= 0 ? fraction : chance(column, cell.toString()));
      }
      case TEXT, INT, UNCERTAIN_TEXT, UNCERTAIN_INT -> {
        if (!type.isCertain() && !cell.isEmpty() && cell.charAt(0) == '{') {
          readChoice(column, cell.toString());
        } else if (type == Schema.Type.TEXT || type == Schema.Type.UNCERTAIN_TEXT) {
          row.setText(column, cell);
        } else {
          row.setNumber(column, RowReader.wholeNumber(row.column(column).name(), cell));
        }
      }
    }
  }

  private double chance(int column, String cell) {
    if (cell.equalsIgnoreCase("true") || cell.equalsIgnoreCase("false")) {
      return Boolean.parseBoolean(cell) ? 1 : 0;
    }
    // Java's own syntax is wider: it takes NaN, hexadecimal and a trailing d.
    if (!NumberInput.looksLikeValidNumber(cell)) {
      throw row.bad(column, "must be a probability, not " + BadValue.quote(cell));
    }
    return row.probability(column, NumberInput.parseDouble(cell, true));
  }

  /**
   * The value of a text such as 0.0371, which nearly every score is, or else -1. With at most 15
   * digits both sides of the division are exact, so its result is the correctly rounded one.
   */
  static double shortFraction(Characters cell) {
    if (cell.length() < 3 || cell.length() > 17 || cell.charAt(0) != '0' || cell.charAt(1) != '.') {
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

  private void readChoice(int column, String cell) {
    try (JsonParser json = JsonCells.FACTORY.createParser(cell)) {
      json.nextToken();
      jsonCells.read(json, column);
      if (json.nextToken() != null) {
        throw row.bad(column, "has something after its outcomes");
      }

    } catch (IOException malformed) {
      throw row.bad(column, "holds " + JsonCells.explain(malformed));
    }
  }
}
