package dev.insitu.site.archive;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A {@link SortedStore} for simulations and tests. */
public final class HeapStore implements SortedStore {
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  /** Replaces the rows with those of another store. */
  public void copyFrom(HeapStore other) {
    rows.clear();
    rows.putAll(other.rows);
  }

  public int size() {
    return rows.size();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return rows.get(key);
  }

  @Override
  public void scan(byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
    for (Map.Entry<byte[], byte[]> row : rows.subMap(from, until).entrySet()) {
      if (!visitor.test(row.getKey(), row.getValue())) {
        return;
      }
    }
  }

  @Override
  public void write(List<Write> writes) {
    for (Write write : writes) {
      if (write.value() != null) {
        rows.put(write.key(), write.value());
      } else if (write.until() != null) {
        rows.subMap(write.key(), write.until()).clear();
      } else {
        rows.remove(write.key());
      }
    }
  }

  @Override
  public void clear() {
    rows.clear();
  }
}
