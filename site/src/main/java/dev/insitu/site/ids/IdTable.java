package dev.insitu.site.ids;

import dev.insitu.site.store.PagedLog;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * From hashes to the numbers of one stretch of events, by linear probing. A slot holds the top of a
 * hash, and below it the distance from the first number, plus 1. It is filled in the heap, and then
 * moved to the pages as it is.
 */
final class IdTable {
  static final int HASH_BITS = 40;

  private static final long DISTANCE = -1L >>> HASH_BITS;
  private static final int FEWEST_SLOTS = 16;

  /** A probe of the pages reads so many slots at once, which is mostly all that it needs. */
  private static final int SLOTS_PER_READ = 32;

  private static final int SLOTS_PER_WRITE = 8192;

  final long firstSeq;
  private long lastSeq;
  private long[] slots;
  private int bits;
  private int size;
  private long position;

  IdTable(long firstSeq, int expectedIds) {
    this.firstSeq = firstSeq;
    this.lastSeq = firstSeq;
    this.slots = new long[Math.max(FEWEST_SLOTS, Integer.highestOneBit(expectedIds * 4 / 3) * 2)];
    this.bits = Integer.numberOfTrailingZeros(slots.length);
  }

  long lastSeq() {
    return lastSeq;
  }

  int size() {
    return size;
  }

  long heldBytes() {
    return (long) Long.BYTES * slots.length;
  }

  boolean hasRoomFor(long seq, int mostSlots) {
    return seq - firstSeq < DISTANCE && size < mostSlots / 4 * 3;
  }

  /** Numbers must come in rising order. */
  void add(long hash, long seq) {
    if (size == slots.length / 4 * 3) {
      long[] old = slots;
      slots = new long[1 << ++bits];
      for (long slot : old) {
        if (slot != 0) {
          put(slot);
        }
      }
    }
    put((hash & ~DISTANCE) | (seq - firstSeq + 1));
    lastSeq = seq;
    size++;
  }

  private void put(long slot) {
    int place = homeOf(slot);
    while (slots[place] != 0) {
      place = after(place);
    }
    slots[place] = slot;
  }

  /** Offers the numbers that may have this hash, until one passes. The table is in the heap. */
  boolean anyMatch(long hash, LongPredicate test) {
    for (int place = homeOf(hash); slots[place] != 0; place = after(place)) {
      if (matches(slots[place], hash, test)) {
        return true;
      }
    }
    return false;
  }

  /** The same for a table that has been moved. */
  boolean anyMatch(long hash, LongPredicate test, PagedLog pages) {
    for (int place = homeOf(hash); ; ) {
      int count = Math.min(SLOTS_PER_READ, (1 << bits) - place);
      byte[] bytes = pages.read(position + (long) Long.BYTES * place, Long.BYTES * count);
      for (ByteBuffer some = wrap(bytes); some.hasRemaining(); place = after(place)) {
        long slot = some.getLong();
        if (slot == 0 || matches(slot, hash, test)) {
          return slot != 0;
        }
      }
    }
  }

  private boolean matches(long slot, long hash, LongPredicate test) {
    return ((slot ^ hash) & ~DISTANCE) == 0 && test.test(firstSeq + (slot & DISTANCE) - 1);
  }

  /** Leaves the heap, and tells of each hash as {@link #topOf} has it. */
  void moveTo(PagedLog pages, LongConsumer hashes) {
    position = pages.end();
    int count = Math.min(SLOTS_PER_WRITE, slots.length);
    byte[] bytes = new byte[Long.BYTES * count];
    for (int from = 0; from < slots.length; from += count) {
      wrap(bytes).asLongBuffer().put(slots, from, count);
      pages.append(bytes);
    }
    for (long slot : slots) {
      if (slot != 0) {
        hashes.accept(topOf(slot));
      }
    }
    slots = new long[0];
  }

  /** The part of a hash that a table keeps. */
  static long topOf(long hash) {
    return hash & ~DISTANCE;
  }

  private static ByteBuffer wrap(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder());
  }

  private int homeOf(long hash) {
    return (int) (hash >>> (Long.SIZE - bits));
  }

  private int after(int place) {
    return (place + 1) & ((1 << bits) - 1);
  }
}
