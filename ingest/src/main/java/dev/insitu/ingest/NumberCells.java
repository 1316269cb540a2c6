package dev.insitu.ingest;

import dev.insitu.rules.Schema;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Undoes what spreadsheets and data frames do to numbers, where that has only one reading. */
public final class NumberCells {
  private static final Pattern DECIMAL_COMMA = Pattern.compile("-?\\d+,\\d+");
  private static final Pattern WHOLE_WITH_POINT = Pattern.compile("-?\\d{1,15}[.,]0+");

  /** The mark is a decimal one in some countries, and groups the thousands in others. */
  private static final Pattern AMBIGUOUS = Pattern.compile("-?[1-9]\\d{0,2}[.,]\\d{3}");

  private static final Pattern SCIENTIFIC = Pattern.compile("-?\\d([.,]\\d{1,18})?[Ee]\\+?\\d\\d?");

  /** A spreadsheet drops the last digits of a longer number without being asked to. */
  private static final int MOST_DIGITS_SHOWN = 11;

  private NumberCells() {}

  /**
   * A cell that is no text, as a site takes it: without spaces, and with a decimal point. It is
   * null if the value is missing, and a {@link BadValue} if it has two readings.
   */
  public static @Nullable String plain(Schema.Column column, String cell, char separator) {
    String plain = cell.strip();
    // A program that quotes every cell writes a missing number as "".
    if (plain.isEmpty()) {
      return null;
    }
    boolean whole = column.type() == Schema.Type.INT || column.type() == Schema.Type.UNCERTAIN_INT;
    if (whole && hasExponent(plain)) {
      return withoutExponent(plain);
    }
    int comma = plain.indexOf(',');
    int mark = comma >= 0 || !(whole || separator == ';') ? comma : plain.indexOf('.');
    if (mark < 0) {
      return plain;
    } else if (AMBIGUOUS.matcher(plain).matches()) {
      throw new BadValue(
          ("%s is %s, in which the mark may group thousands or begin a fraction; save the file"
                  + " with commas between its cells, decimal points and no grouping")
              .formatted(column.name(), BadValue.quote(plain)));
    } else if (whole) {
      return WHOLE_WITH_POINT.matcher(plain).matches() ? plain.substring(0, mark) : plain;
    }
    return DECIMAL_COMMA.matcher(plain).matches() ? plain.replace(',', '.') : plain;
  }

  private static boolean hasExponent(String cell) {
    return (cell.indexOf('E') > 0 || cell.indexOf('e') > 0) && SCIENTIFIC.matcher(cell).matches();
  }

  /** Leaves a fraction, or a number that may have lost digits, as it is, to be refused. */
  private static String withoutExponent(String cell) {
    BigDecimal number = new BigDecimal(cell.replace(',', '.')).stripTrailingZeros();
    boolean exact = number.scale() <= 0 && number.precision() - number.scale() <= MOST_DIGITS_SHOWN;
    return exact ? number.toPlainString() : cell;
  }
}
