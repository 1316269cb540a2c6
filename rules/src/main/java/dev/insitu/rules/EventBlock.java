package dev.insitu.rules;

/**
 * Up to 64 events of one site, which can be tested a column at a time, and mostly without making an
 * {@link Event}. A set of its rows is a {@code long} with one bit for each.
 */
public interface EventBlock {
  int MOST_ROWS = Long.SIZE;

  /** The first of these rows, or {@link #MOST_ROWS} if there is none. */
  static int first(long rows) {
    return Long.numberOfTrailingZeros(rows);
  }

  /** The same for those after a row. */
  static int next(long rows, int row) {
    long later = rows >>> row >>> 1;
    return (later & 1) != 0 ? row + 1 : first(later << row << 1);
  }

  String site();

  Event event(int row);

  /** The probability in an UNCERTAIN BOOLEAN column, or NaN if it is missing. */
  double chance(int row, int column);

  /** Whether {@link #number} has the value. If not, it may still be a {@link Value.Int}. */
  boolean hasNumber(int row, int column);

  long number(int row, int column);
}
