package dev.insitu.reference.trace;

import dev.insitu.ingest.BadValue;
import dev.insitu.rules.Schema;
import java.util.regex.Pattern;

/** Undoes what spreadsheets and data frames do to numbers, where that has only one reading. */
final class NumberCells {
  private static final Pattern DECIMAL_COMMA = Pattern.compile("-?\\d+,\\d+");
  private static final Pattern WHOLE_WITH_POINT = Pattern.compile("-?\\d{1,15}[.,]0+");

  /** The mark is a decimal one in some countries, and groups the thousands in others. */
  private static final Pattern AMBIGUOUS = Pattern.compile("-?[1-9]\\d{0,2}[.,]\\d{3}");

  private NumberCells() {}

  /** A cell that is no text, as a site takes it: without spaces, and with a decimal point. */
  static String plain(Schema.Column column, String cell, char separator) {
    String plain = cell.strip();
    boolean whole = column.type() == Schema.Type.INT || column.type() == Schema.Type.UNCERTAIN_INT;
    int comma = plain.indexOf(',');
    int mark = comma >= 0 || !(whole || separator == ';') ? comma : plain.indexOf('.');
    if (mark < 0) {
      return plain;
    } else if (AMBIGUOUS.matcher(plain).matches()) {
      throw new IllegalArgumentException(
          ("%s is %s, in which the mark may group thousands or begin a fraction; save the file"
                  + " with commas between its cells, decimal points and no grouping")
              .formatted(column.name(), BadValue.quote(plain)));
    } else if (whole) {
      return WHOLE_WITH_POINT.matcher(plain).matches() ? plain.substring(0, mark) : plain;
    }
    return DECIMAL_COMMA.matcher(plain).matches() ? plain.replace(',', '.') : plain;
  }
}
