package dev.insitu.coordinator.state;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One lane's packed keys in a {@link SpillArea}. A key that is taken out keeps its row until it is
 * put away, because most visits change nothing and then need no write.
 */
final class SpilledKeys {
  private final SpillArea area;
  private final long table;

  /** The rows that no longer count, by key. One that could not be deleted stays here. */
  private final Map<String, byte[]> taken = new HashMap<>(0);

  private final Int2LongOpenHashMap bytesBySeat = new Int2LongOpenHashMap(0);
  private int size;

  SpilledKeys(SpillArea area) {
    this.area = area;
    this.table = area.newTable();
  }

  int size() {
    return size;
  }

  byte @Nullable [] get(String key) {
    return size == 0 || taken.containsKey(key)
        ? null
        : area.disk.get(nameOf(KeyStateCodec.prefix(key)));
  }

  byte @Nullable [] take(String key) {
    byte[] packed = get(key);
    if (packed != null) {
      taken.put(key, packed);
      count(packed, -1);
    }
    return packed;
  }

  boolean isTaken(String key) {
    return !taken.isEmpty() && taken.containsKey(key);
  }

  /** Lets a taken key's row count again if it is still true, and otherwise deletes it. */
  boolean putBackIfUnchanged(String key, byte[] packed) {
    byte[] row = taken.isEmpty() ? null : taken.get(key);
    boolean unchanged = Arrays.equals(row, packed);
    if (unchanged) {
      count(packed, 1);
    }
    if (unchanged || row != null && area.disk.delete(nameOf(row))) {
      taken.remove(key);
    }
    return unchanged;
  }

  /** Stores a key that does not count here, and returns whether the disk took it. */
  boolean add(byte[] packed) {
    boolean stored = area.disk.put(nameOf(packed), packed);
    if (stored) {
      taken.remove(KeyStateCodec.keyOf(packed));
      count(packed, 1);
    }
    return stored;
  }

  /**
   * Shows the visitor a part's keys whose prefixes come after the given one, in that order, until
   * it returns false.
   */
  void scan(int part, byte[] after, Predicate<byte[]> visitor) {
    if (size > 0) {
      area.disk.scan(
          nameOf(table, part, Arrays.copyOf(after, after.length + 1)),
          nameOf(table, part + 1, new byte[0]),
          (name, packed) ->
              !taken.isEmpty() && taken.containsKey(KeyStateCodec.keyOf(packed))
                  || visitor.test(packed));
    }
  }

  /** Drops all keys. Nothing may be added afterwards. */
  void discard() {
    if (!bytesBySeat.isEmpty()) {
      area.disk.discard(nameOf(table, 0, new byte[0]), nameOf(table + 1, 0, new byte[0]));
    }
    bytesBySeat.forEach((seat, bytes) -> area.count(seat, -bytes));
    bytesBySeat.clear();
    size = 0;
  }

  private void count(byte[] packed, int sign) {
    int seat = KeyStateCodec.chargedSeatOf(packed);
    size += sign;
    bytesBySeat.addTo(seat, sign * PackedKeys.heapBytes(packed));
    area.count(seat, sign * PackedKeys.heapBytes(packed));
  }

  private byte[] nameOf(byte[] packed) {
    return nameOf(table, PackedKeys.partOf(packed), KeyStateCodec.prefixOf(packed));
  }

  private static byte[] nameOf(long table, int part, byte[] prefix) {
    return ByteBuffer.allocate(Long.BYTES + 1 + prefix.length)
        .putLong(table)
        .put((byte) part)
        .put(prefix)
        .array();
  }
}
