package dev.insitu.rules;

/** Some values of a numeric column, as they are {@linkplain Value.Int held}. It has both ends. */
public record ColumnRange(int column, long low, long high) {
  /** A missing value is in every range, since no comparison with it is true or false. */
  public boolean admits(Event event) {
    return !(event.value(column) instanceof Value.Int held) || admits(held.number());
  }

  public boolean admits(long number) {
    return low <= number && number <= high;
  }

  public double width() {
    return (double) high - low;
  }
}
