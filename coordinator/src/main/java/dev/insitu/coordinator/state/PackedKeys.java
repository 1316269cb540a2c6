package dev.insitu.coordinator.state;

import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A set of keys' states, each as one byte array from {@link KeyStateCodec}. An owner keeps its idle
 * keys here.
 */
public final class PackedKeys {
  /** The set is cut into parts, so that growing or scanning one is never a noticeable pause. */
  public static final int PARTS = 64;

  private final @Nullable PackedPart[] parts = new PackedPart[PARTS];

  /** Each key counts for its {@link KeyState#chargedSite}. */
  private final SeatBytes bytes;

  private int size;

  PackedKeys(SeatBytes bytes) {
    this.bytes = bytes;
  }

  /** Stores the state of a key that is not here, unless it is blank. */
  void add(KeyName name, byte[] packed) {
    if (packed.length > name.prefix.length) {
      PackedPart part = parts[name.part];
      if (part == null) {
        part = new PackedPart();
        parts[name.part] = part;
      }
      part.add(name, packed);
      count(packed, 1);
    }
  }

  int size() {
    return size;
  }

  int touchSlot(KeyName name) {
    PackedPart part = parts[name.part];
    return part == null ? 0 : part.touchSlot(name);
  }

  int touchBytes(KeyName name) {
    PackedPart part = parts[name.part];
    return part == null ? 0 : part.touchBytes(name);
  }

  byte @Nullable [] get(KeyName name) {
    PackedPart part = parts[name.part];
    return part == null ? null : part.get(name);
  }

  byte @Nullable [] remove(KeyName name) {
    PackedPart part = parts[name.part];
    byte[] packed = part == null ? null : part.remove(name);
    if (packed != null) {
      count(packed, -1);
    }
    return packed;
  }

  /** The visitor must not add or remove keys. */
  void forEachIn(int number, IntPredicate flags, Consumer<byte[]> visitor) {
    PackedPart part = parts[number];
    if (part != null) {
      part.forEach(flags, visitor);
    }
  }

  static long heapBytes(byte[] packed) {
    return PackedPart.heapBytes(packed);
  }

  static int partOf(byte[] prefix) {
    return (int) ((hash(prefix) * 0xC2B2AE3D27D4EB4FL >>> 40) % PARTS);
  }

  private void count(byte[] packed, int sign) {
    size += sign;
    bytes.add(KeyStateCodec.chargedSeatOf(packed), sign * heapBytes(packed));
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
