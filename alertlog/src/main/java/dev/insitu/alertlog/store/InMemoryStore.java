package dev.insitu.alertlog.store;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A store on the heap, for the simulator and for tests. */
public final class InMemoryStore implements KeyValueStore {
  private final Map<Table, NavigableMap<byte[], byte[]>> tables = new EnumMap<>(Table.class);

  public InMemoryStore() {
    for (Table table : Table.values()) {
      tables.put(table, new ConcurrentSkipListMap<>(Arrays::compareUnsigned));
    }
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return rows(table).get(key);
  }

  @Override
  public void scan(Table table, byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
    for (Map.Entry<byte[], byte[]> row : rows(table).subMap(from, until).entrySet()) {
      if (!visitor.test(row.getKey(), row.getValue())) {
        return;
      }
    }
  }

  @Override
  public void write(Batch batch) {
    for (Write write : batch.writes()) {
      if (write instanceof Put put) {
        rows(put.table()).put(put.key(), put.value());

      } else if (write instanceof Delete delete) {
        rows(delete.table()).remove(delete.key());
      } else if (write instanceof DeleteRange range) {
        rows(range.table()).subMap(range.from(), range.until()).clear();
      }
    }
  }

  private NavigableMap<byte[], byte[]> rows(Table table) {
    return Objects.requireNonNull(tables.get(table));
  }
}
