package dev.insitu.rules;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;

/**
 * The values of an IN. A rule's tests are compiled and compared many times over, so the index and
 * the hash code are made once, here. The index is sorted, so no choice of values makes it slow.
 */
final class Constants extends AbstractList<Value> implements RandomAccess {
  private final List<Value> written;
  private final Value[] sorted;
  private final int hash;

  Constants(List<Value> values) {
    written = List.copyOf(values);
    sorted = written.toArray(Value[]::new);
    Arrays.sort(sorted, Constants::order);
    hash = written.hashCode();
  }

  /** Numbers come before texts. */
  private static int order(Value left, Value right) {
    if (left instanceof Value.Text one) {
      return right instanceof Value.Text other ? one.text().compareTo(other.text()) : 1;
    }
    return right instanceof Value.Text ? -1 : Numbers.compare(left, right);
  }

  @Override
  public boolean contains(Object sought) {
    return (sought instanceof Value.Text
            || sought instanceof Value.Int
            || sought instanceof Value.Fraction)
        && Arrays.binarySearch(sorted, (Value) sought, Constants::order) >= 0;
  }

  @Override
  public Value get(int index) {
    return written.get(index);
  }

  @Override
  public int size() {
    return written.size();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Constants constants
        ? hash == constants.hash && written.equals(constants.written)
        : written.equals(other);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
