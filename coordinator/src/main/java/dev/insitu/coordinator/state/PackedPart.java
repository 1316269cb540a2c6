package dev.insitu.coordinator.state;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of packed keys. Most are short, and lie side by side in one array, so that the
 * collector has neither objects to copy nor references to track for them.
 *
 * <p>A slot has the key's hash in its high half, but for one bit that tells whether the key is
 * notable. So a scan for those, which each risen allowance calls for, reads no other key. The low
 * half is 0 if the slot is free, the offset of a short key's bytes, which follow their length, or
 * the complement of a long key's index.
 */
final class PackedPart {
  private static final int LONGEST_SHORT = 255;

  // A key's slot and its share of the free ones; and for a long key its array's header too.
  private static final int SLOT_BYTES = 12;
  private static final int ARRAY_BYTES = 24;

  private static final long NOTABLE = 1L << Integer.SIZE;

  private static final int LEAST_SLOTS = 4;
  private static final double FULLEST = 0.8;

  /** A table that doubled would be half empty on average. */
  private static final double GROWTH = 1.25;

  /** When the short keys are moved together, room is left for this share of them. */
  private static final double SPARE = 0.25;

  private long[] slots = new long[LEAST_SLOTS];
  private int size;

  private byte[] shorts = ByteArrays.EMPTY_ARRAY;
  private int usedBytes;
  private int liveBytes;

  private final List<byte[]> longs = new ArrayList<>(0);
  private final IntArrayList freeLongs = new IntArrayList(0);

  /** About how much heap a key takes here. */
  static long heapBytes(byte[] packed) {
    long length = packed.length;
    return SLOT_BYTES
        + length
        + (length > LONGEST_SHORT ? ARRAY_BYTES : (long) (SPARE / 2 * length));
  }

  byte @Nullable [] get(KeyName name) {
    int slot = slotOf(name);
    return slot < 0 ? null : bytesAt((int) slots[slot]);
  }

  /** Reads where the key's search begins. The result means nothing. */
  int touchSlot(KeyName name) {
    return (int) slots[homeOf(hashOf(name))];
  }

  /** The same for the bytes of the key if it has its first slot, and else for the free room. */
  int touchBytes(KeyName name) {
    long slot = slots[homeOf(hashOf(name))];
    int place = hashOf(slot) == hashOf(name) ? (int) slot : usedBytes;
    return place < 0 ? longs.get(~place).length : place < shorts.length ? shorts[place] : 0;
  }

  /** The key must not be here. */
  void add(KeyName name, byte[] packed) {
    if (size + 1 > FULLEST * slots.length) {
      resize(LEAST_SLOTS + (int) (GROWTH * slots.length));
    }
    int place = packed.length > LONGEST_SHORT ? addLong(packed) : addShort(packed);
    long mark = (flagsAt(place) & KeyStateCodec.NOTABLE) != 0 ? NOTABLE : 0;
    insert((long) hashOf(name) << Integer.SIZE | mark | Integer.toUnsignedLong(place));
    size++;
  }

  byte @Nullable [] remove(KeyName name) {
    int slot = slotOf(name);
    if (slot < 0) {
      return null;
    }
    int place = (int) slots[slot];
    byte[] packed = bytesAt(place);
    free(slot);
    size--;
    if (place < 0) {
      longs.set(~place, ByteArrays.EMPTY_ARRAY);
      freeLongs.add(~place);
    } else {
      liveBytes -= 1 + packed.length;
    }
    if (size < slots.length / 8) {
      resize(slots.length / 2);
    }
    if (liveBytes < usedBytes / 2 - LONGEST_SHORT) {
      compact(0);
    }
    return packed;
  }

  /** Visits the keys whose flags pass a test. The visitor must not change the table. */
  void forEach(IntPredicate flags, Consumer<byte[]> visitor) {
    boolean wantsOthers =
        IntStream.range(0, 1 << Byte.SIZE).anyMatch(it -> flags.test(it & ~KeyStateCodec.NOTABLE));
    long wanted = wantsOthers ? -1 : NOTABLE;
    for (long slot : slots) {
      if ((slot & wanted) != 0 && flags.test(flagsAt((int) slot))) {
        visitor.accept(bytesAt((int) slot));
      }
    }
  }

  private int flagsAt(int place) {
    return KeyStateCodec.flagsOf(place < 0 ? longs.get(~place) : shorts, Math.max(0, place));
  }

  private int slotOf(KeyName name) {
    for (int slot = homeOf(hashOf(name)); slots[slot] != 0; slot = after(slot)) {
      if (hashOf(slots[slot]) == hashOf(name) && startsWith((int) slots[slot], name.prefix)) {
        return slot;
      }
    }
    return -1;
  }

  private int homeOf(int hash) {
    return homeOf(hash, slots.length);
  }

  /** Each size has its own order, or keys that are copied from a larger table would pile up. */
  static int homeOf(int hash, int places) {
    int mixed = hash * (2 * places + 1) * 0x9E3779B9;
    return (int) (Integer.toUnsignedLong(mixed) * places >>> Integer.SIZE);
  }

  private int after(int slot) {
    return slot + 1 == slots.length ? 0 : slot + 1;
  }

  private int distance(int from, int to) {
    return to >= from ? to - from : to - from + slots.length;
  }

  private static int hashOf(long slot) {
    return (int) ((slot & ~NOTABLE) >>> Integer.SIZE);
  }

  private static int hashOf(KeyName name) {
    return name.hash & ~1;
  }

  private boolean startsWith(int place, byte[] prefix) {
    byte[] bytes = place < 0 ? longs.get(~place) : shorts;
    int from = Math.max(0, place);
    int until = Math.min(bytes.length, from + prefix.length);
    return Arrays.equals(bytes, from, until, prefix, 0, prefix.length);
  }

  private byte[] bytesAt(int place) {
    return place < 0
        ? longs.get(~place)
        : Arrays.copyOfRange(shorts, place, place + Byte.toUnsignedInt(shorts[place - 1]));
  }

  private int addLong(byte[] packed) {
    if (freeLongs.isEmpty()) {
      longs.add(packed);
      return ~(longs.size() - 1);
    }
    int index = freeLongs.popInt();
    longs.set(index, packed);
    return ~index;
  }

  private int addShort(byte[] packed) {
    int neededBytes = usedBytes + 1 + packed.length;
    if (neededBytes > shorts.length && liveBytes < (1 - SPARE / 2) * usedBytes) {
      compact(1 + packed.length);
    } else if (neededBytes > shorts.length) {
      shorts = Arrays.copyOf(shorts, (int) ((1 + SPARE) * (liveBytes + 1 + packed.length)));
    }
    int place = usedBytes + 1;
    shorts[usedBytes] = (byte) packed.length;
    System.arraycopy(packed, 0, shorts, place, packed.length);
    usedBytes += 1 + packed.length;
    liveBytes += 1 + packed.length;
    return place;
  }

  private void compact(int moreBytes) {
    byte[] moved = new byte[(int) ((1 + SPARE) * (liveBytes + moreBytes))];
    usedBytes = 0;
    for (int slot = 0; slot < slots.length; slot++) {
      int place = (int) slots[slot];
      if (place > 0) {
        int length = 1 + Byte.toUnsignedInt(shorts[place - 1]);
        System.arraycopy(shorts, place - 1, moved, usedBytes, length);
        slots[slot] += usedBytes + 1 - place;
        usedBytes += length;
      }
    }
    if (moved.length <= shorts.length + usedBytes / 16
        && shorts.length <= moved.length + usedBytes / 8) {
      // A new array would outlive the young generation, and so be copied by the collector too.
      System.arraycopy(moved, 0, shorts, 0, usedBytes);
    } else {
      shorts = moved;
    }
  }

  private void resize(int length) {
    long[] before = slots;
    slots = new long[length];
    for (long slot : before) {
      if (slot != 0) {
        insert(slot);
      }
    }
  }

  private void insert(long entry) {
    int slot = homeOf(hashOf(entry));
    while (slots[slot] != 0) {
      slot = after(slot);
    }
    slots[slot] = entry;
  }

  /** Moves up the keys that had been pushed past the slot (Knuth's Algorithm 6.4 R). */
  private void free(int slot) {
    int hole = slot;
    for (int next = after(slot); slots[next] != 0; next = after(next)) {
      if (distance(homeOf(hashOf(slots[next])), next) >= distance(hole, next)) {
        slots[hole] = slots[next];
        hole = next;
      }
    }
    slots[hole] = 0;
  }
}
