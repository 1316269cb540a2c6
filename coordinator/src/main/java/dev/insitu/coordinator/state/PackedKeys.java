package dev.insitu.coordinator.state;

import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A set of keys' states, each as one byte array from {@link KeyStateCodec}. An owner keeps its idle
 * keys here. Those with only standing claims lie apart, as they are by far the most, and as hardly
 * any scan wants them.
 */
public final class PackedKeys {
  /** The set is cut into parts, so that growing or scanning one is never a noticeable pause. */
  public static final int PARTS = 64;

  private final @Nullable PackedPart[] parts = new PackedPart[PARTS];
  private final @Nullable StandingPart[] standing = new StandingPart[PARTS];

  /** Each key counts for its {@link KeyState#chargedSite}. */
  private final SeatBytes bytes;

  private int size;
  private int standingSize;

  PackedKeys(SeatBytes bytes) {
    this.bytes = bytes;
  }

  /** Stores the state of a key that is not here, unless it is blank. */
  void add(KeyName name, byte[] packed) {
    if (packed.length == name.prefix.length) {
      return;
    } else if (StandingPart.takes(packed)) {
      StandingPart part = standing[name.part];
      if (part == null) {
        part = new StandingPart((double) name.part / PARTS);
        standing[name.part] = part;
      }
      part.add(name, packed);
    } else {
      PackedPart part = parts[name.part];
      if (part == null) {
        part = new PackedPart();
        parts[name.part] = part;
      }
      part.add(name, packed);
    }
    count(packed, 1);
  }

  int size() {
    return size;
  }

  /** How many keys {@link #forEachIn} passes over. */
  int sizeFor(IntPredicate flags) {
    return flags.test(StandingPart.FLAGS) ? size : size - standingSize;
  }

  int touchSlot(KeyName name) {
    PackedPart part = parts[name.part];
    StandingPart claims = standing[name.part];
    return (part == null ? 0 : part.touchSlot(name)) + (claims == null ? 0 : claims.touch(name));
  }

  int touchBytes(KeyName name) {
    PackedPart part = parts[name.part];
    return part == null ? 0 : part.touchBytes(name);
  }

  byte @Nullable [] get(KeyName name) {
    PackedPart part = parts[name.part];
    StandingPart claims = standing[name.part];
    byte[] packed = part == null ? null : part.get(name);
    return packed != null || claims == null ? packed : claims.get(name);
  }

  byte @Nullable [] remove(KeyName name) {
    PackedPart part = parts[name.part];
    StandingPart claims = standing[name.part];
    byte[] packed = part == null ? null : part.remove(name);
    packed = packed != null || claims == null ? packed : claims.remove(name);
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
    StandingPart claims = standing[number];
    if (claims != null && flags.test(StandingPart.FLAGS)) {
      claims.forEach(visitor);
    }
  }

  static long heapBytes(byte[] packed) {
    return StandingPart.takes(packed)
        ? StandingPart.heapBytes(packed)
        : PackedPart.heapBytes(packed);
  }

  static int partOf(byte[] prefix) {
    return (int) ((hash(prefix) * 0xC2B2AE3D27D4EB4FL >>> 40) % PARTS);
  }

  private void count(byte[] packed, int sign) {
    size += sign;
    standingSize += StandingPart.takes(packed) ? sign : 0;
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
