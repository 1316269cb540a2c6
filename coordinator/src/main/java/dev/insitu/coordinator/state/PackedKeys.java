package dev.insitu.coordinator.state;

import dev.insitu.rules.KeyedHash;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A set of keys' states, each as one byte array from {@link KeyStateCodec}. An owner keeps its idle
 * keys here.
 */
public final class PackedKeys {
  /** The set is cut into parts, so that growing or scanning one is never a noticeable pause. */
  public static final int PARTS = 64;

  /** An array's header, and its slot in a set. */
  private static final int OVERHEAD_BYTES = 28;

  private static final Hash.Strategy<byte[]> BY_KEY =
      new Hash.Strategy<>() {
        @Override
        public int hashCode(byte[] packed) {
          return (int) KeyedHash.of(packed, KeyStateCodec.prefixLength(packed));
        }

        @Override
        public boolean equals(byte @Nullable [] one, byte @Nullable [] other) {
          return one == null || other == null
              ? one == other
              : Arrays.equals(
                  one,
                  0,
                  KeyStateCodec.prefixLength(one),
                  other,
                  0,
                  KeyStateCodec.prefixLength(other));
        }
      };

  private final Map<Integer, ObjectOpenCustomHashSet<byte[]>> parts = new HashMap<>();

  /** Each key counts for its {@link KeyState#chargedSite}. */
  private final Int2LongOpenHashMap bytesBySeat = new Int2LongOpenHashMap(0);

  private int size;

  /** Stores a key's state in place of any other. A blank one removes the key. */
  void put(byte[] packed) {
    remove(packed);
    if (!KeyStateCodec.isBlank(packed)) {
      parts
          .computeIfAbsent(partOf(packed), unused -> new ObjectOpenCustomHashSet<>(0, BY_KEY))
          .add(packed);
      count(packed, 1);
    }
  }

  int size() {
    return size;
  }

  Int2LongMap bytesBySeat() {
    return bytesBySeat;
  }

  byte @Nullable [] get(byte[] prefix) {
    ObjectOpenCustomHashSet<byte[]> part = parts.get(partOf(prefix));
    return part == null ? null : part.get(prefix);
  }

  byte @Nullable [] remove(byte[] prefix) {
    byte[] packed = get(prefix);
    if (packed != null) {
      Objects.requireNonNull(parts.get(partOf(prefix))).remove(prefix);
      count(packed, -1);
    }
    return packed;
  }

  Collection<byte[]> part(int part) {
    return parts.containsKey(part) ? parts.get(part) : List.of();
  }

  static long heapBytes(byte[] packed) {
    return OVERHEAD_BYTES + (long) packed.length;
  }

  static int partOf(byte[] prefix) {
    return (int) ((hash(prefix) * 0xC2B2AE3D27D4EB4FL >>> 40) % PARTS);
  }

  private void count(byte[] packed, int sign) {
    size += sign;
    bytesBySeat.addTo(KeyStateCodec.chargedSeatOf(packed), sign * heapBytes(packed));
  }

  /** All coordinators compute it alike. It only chooses the part. */
  private static int hash(byte[] packed) {
    int hash = 0;
    for (int i = KeyStateCodec.prefixLength(packed) - 1; i > 0; i--) {
      hash = (hash + packed[i]) * 0x01000193;
    }
    return hash;
  }
}
