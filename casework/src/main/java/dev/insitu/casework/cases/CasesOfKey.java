package dev.insitu.casework.cases;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.rules.KeyedHash;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The ids of a key's cases, and of any key with the same hash, each with whether it is open. Every
 * alert reads this row, so it lies in a table whose Bloom filter answers for a key without cases.
 */
final class CasesOfKey {
  private static final KeyValueStore.Table TABLE = KeyValueStore.Table.UNREVISED;

  /** That table's own rows begin with a shard, or with -1. */
  private static final long PREFIX = -100;

  private final byte[] rowKey;
  private final NavigableMap<Long, Boolean> isOpen = new TreeMap<>(Comparator.reverseOrder());

  CasesOfKey(KeyValueStore store, String key) {
    rowKey = Rows.of(PREFIX, KeyedHash.shared(key));
    ByteBuffer row =
        ByteBuffer.wrap(Objects.requireNonNullElse(store.get(TABLE, rowKey), new byte[0]));
    while (row.hasRemaining()) {
      long signed = row.getLong();
      isOpen.put(Math.abs(signed), signed > 0);
    }
  }

  /** Newest first. */
  Stream<Long> all() {
    return isOpen.keySet().stream();
  }

  Stream<Long> open() {
    return isOpen.entrySet().stream().filter(Map.Entry::getValue).map(Map.Entry::getKey);
  }

  void put(Batch batch, Case one) {
    isOpen.put(one.getId(), one.getStatus() == CaseStatus.CASE_OPEN);
    write(batch);
  }

  void remove(Batch batch, long id) {
    isOpen.remove(id);
    write(batch);
  }

  private void write(Batch batch) {
    ByteBuffer row = ByteBuffer.allocate(isOpen.size() * Long.BYTES);
    isOpen.forEach((id, open) -> row.putLong(open ? id : -id));
    if (isOpen.isEmpty()) {
      batch.delete(TABLE, rowKey);
    } else {
      batch.put(TABLE, rowKey, row.array());
    }
  }
}
