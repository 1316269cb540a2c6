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
  private static final int MOST_BYTES = 1 << 20;

  /** About the heap of a row, besides its key and its value. */
  private static final int ROW_BYTES = 80;

  /** By table and key, the last put or deletion. */
  private Map<Table, NavigableMap<byte[], Write>> gathering = new EnumMap<>(Table.class);

  /** The earlier rows that are on their way to RocksDB. They no longer change. */
  private Map<Table, NavigableMap<byte[], Write>> leaving = Map.of();

  private long bytes;

  /** Takes a batch that deletes no range, and returns whether it is time to hand the rows over. */
  synchronized boolean add(Batch batch) {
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
    return bytes >= MOST_BYTES;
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

  /** Whether RocksDB may lack a write in {@code [from, until)}. */
  synchronized boolean hasAny(Table table, byte[] from, byte[] until) {
    return hasAny(gathering.get(table), from, until) || hasAny(leaving.get(table), from, until);
  }

  private static boolean hasAny(
      @Nullable NavigableMap<byte[], Write> rows, byte[] from, byte[] until) {
    byte[] first = rows == null ? null : rows.ceilingKey(from);
    return first != null && Arrays.compareUnsigned(first, until) < 0;
  }

  /** All rows so far, by table. They are still found here until {@link #onWritten}. */
  synchronized List<Collection<Write>> handOver() {
    // Those of a write that has failed go again.
    leaving.forEach((table, rows) -> rows.forEach(rowsOf(table)::putIfAbsent));
    leaving = gathering;
    gathering = new EnumMap<>(Table.class);
    bytes = 0;
    return leaving.values().stream().map(Map::values).toList();
  }

  synchronized void onWritten() {
    leaving = Map.of();
  }

  synchronized void clear() {
    handOver();
    onWritten();
  }
}
