package dev.insitu.coordinator.state;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Stands in for a disk, in the simulator and in tests. */
public class InMemoryKeyDisk implements KeyDisk {
  private final NavigableMap<byte[], byte[]> rows =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  @Override
  public byte @Nullable [] get(byte[] name) {
    return rows.get(name);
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
  public boolean put(byte[] name, byte[] value) {
    rows.put(name, value);
    return true;
  }

  @Override
  public boolean delete(byte[] name) {
    rows.remove(name);
    return true;
  }

  @Override
  public void discard(byte[] from, byte[] until) {
    rows.subMap(from, until).clear();
  }
}
