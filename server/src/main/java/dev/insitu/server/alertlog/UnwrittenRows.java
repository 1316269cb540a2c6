package dev.insitu.server.alertlog;

import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.KeyValueStore.Delete;
import dev.insitu.alertlog.store.KeyValueStore.Put;
import dev.insitu.alertlog.store.KeyValueStore.Table;
import dev.insitu.alertlog.store.KeyValueStore.Write;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest whole batches of a store, which go to RocksDB together. Most of an alert's rows are
 * written again by the next alert, and RocksDB takes the others much faster in the order of their
 * keys. Safe for concurrent use, but only one thread at a time may hand rows over.
 */
final class UnwrittenRows {
  /** About the heap of a row, besides its key and its value. */
  private static final int ROW_BYTES = 80;

  /** By table and key, the last put or deletion. */
  private Map<Table, NavigableMap<byte[], Write>> gathering = new EnumMap<>(Table.class);

  /** The earlier rows that are on their way to RocksDB. They no longer change. */
  private Map<Table, NavigableMap<byte[], Write>> leaving = Map.of();

  private long bytes;
  private long leavingBytes;

  /** Takes a batch that deletes no range, and returns about the heap of all rows. */
  synchronized long add(Batch batch) {
    for (Write write : batch.writes()) {
      if (write instanceof Put put) {
        rowsOf(put.table()).put(put.key(), put);
        bytes += ROW_BYTES + put.key().length + put.value().length;
      } else {
        Delete delete = (Delete) write;
        rowsOf(delete.table()).put(delete.key(), delete);
        bytes += ROW_BYTES + delete.key().length;
      }
    }
    return bytes + leavingBytes;
  }

  private NavigableMap<byte[], Write> rowsOf(Table table) {
    return gathering.computeIfAbsent(table, unused -> new TreeMap<>(Arrays::compareUnsigned));
  }

  /** The row's last write, or null if RocksDB has that. */
  synchronized @Nullable Write find(Table table, byte[] key) {
    Write latest = find(gathering.get(table), key);
    return latest != null ? latest : find(leaving.get(table), key);
  }

  private static @Nullable Write find(@Nullable NavigableMap<byte[], Write> rows, byte[] key) {
    return rows == null ? null : rows.get(key);
  }

  /** A copy of the last writes in {@code [from, until)}. */
  synchronized NavigableMap<byte[], Write> between(Table table, byte[] from, byte[] until) {
    NavigableMap<byte[], Write> found = new TreeMap<>(Arrays::compareUnsigned);
    for (Map<Table, NavigableMap<byte[], Write>> rows : List.of(leaving, gathering)) {
      NavigableMap<byte[], Write> own = rows.get(table);
      if (own != null && Arrays.compareUnsigned(from, until) < 0) {
        found.putAll(own.subMap(from, until));
      }
    }
    return found;
  }

  /** All rows so far, by table. They are still found here until {@link #onWritten}. */
  synchronized List<Collection<Write>> handOver() {
    // Those of a write that has failed go again.
    leaving.forEach((table, rows) -> rows.forEach(rowsOf(table)::putIfAbsent));
    leaving = gathering;
    gathering = new EnumMap<>(Table.class);
    leavingBytes += bytes;
    bytes = 0;
    return leaving.values().stream().map(Map::values).toList();
  }

  synchronized void onWritten() {
    leaving = Map.of();
    leavingBytes = 0;
  }

  synchronized void clear() {
    handOver();
    onWritten();
  }
}
