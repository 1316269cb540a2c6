package dev.insitu.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.NumberInput;
import dev.insitu.rules.Value;
import java.io.IOException;

/** Reads the value of one column from the text of a CSV cell. */
final class CsvCells {
  private final RowReader row;
  private final JsonCells jsonCells;

  CsvCells(RowReader row, JsonCells jsonCells) {
    this.row = row;
    this.jsonCells = jsonCells;
  }

  Value read(int column, String cell) {
    return switch (row.column(column).type()) {
      case TEXT -> row.text(column, cell);
      case INT -> row.number(column, cell);
      case BOOLEAN, DECIMAL -> row.exact(column, cell);
      case UNCERTAIN_BOOLEAN -> new Value.Chance(chance(column, cell));
      case UNCERTAIN_TEXT -> cell.startsWith("{") ? choice(column, cell) : row.text(column, cell);
      case UNCERTAIN_INT -> cell.startsWith("{") ? choice(column, cell) : row.number(column, cell);
    };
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
      throw row.bad(column, "must be a probability, not " + BadValue.quote(cell));
    }
    return row.probability(column, NumberInput.parseDouble(cell, true));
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
        throw row.bad(column, "has something after its outcomes");
      }
      return choice;
    } catch (IOException malformed) {
      throw row.bad(column, "holds " + JsonCells.explain(malformed));
    }
  }
}
