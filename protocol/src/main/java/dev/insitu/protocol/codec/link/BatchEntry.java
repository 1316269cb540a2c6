package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.codec.Numeral;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A statement or a request with its place in a batch, which is sorted by lane and key.
 *
 * @param numeral the key, if that is a number. Comparing numbers is much faster than comparing
 *     texts.
 */
record BatchEntry<T>(int lane, @Nullable Numeral numeral, @Nullable String key, T item)
    implements Comparable<BatchEntry<T>> {
  private static final Comparator<@Nullable String> KEY_ORDER =
      Comparator.nullsFirst(Comparator.naturalOrder());

  static <T> BatchEntry<T> of(int lane, @Nullable String key, T item) {
    return new BatchEntry<>(lane, key == null ? null : Numeral.parse(key), key, item);
  }

  static <T> List<T> itemsOf(List<BatchEntry<T>> entries) {
    List<T> items = new ArrayList<>(entries.size());
    entries.forEach(entry -> items.add(entry.item));
    return Collections.unmodifiableList(items);
  }

  boolean hasKeyOf(BatchEntry<T> other) {
    return lane == other.lane && number() == other.number() && Objects.equals(key, other.key);
  }

  @Override
  public int compareTo(BatchEntry<T> other) {
    if (lane != other.lane) {
      return Integer.compare(lane, other.lane);
    }
    int order = Long.compare(number(), other.number());
    return order != 0 ? order : KEY_ORDER.compare(key, other.key);
  }

  private long number() {
    return numeral == null ? -1 : numeral.number();
  }
}
