package dev.insitu.site.list;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * The first entry of each block of a {@link SortedRun}, and where that block lies. A search of
 * millions of entries waits for memory about once: it goes by eight bytes of each entry, first in a
 * sample that stays in the processor's cache, and then among a few neighbours.
 */
final class BlockIndex {
  private static final int SAMPLE_EVERY = 32;
  private static final int SIZE_BITS = 20;

  /** A block has its {@link #digits}, and then its position and size. */
  private static final int BLOCK_BYTES = 2 * Long.BYTES;

  private final ListSpace space;
  private ByteBuffer entries;

  /** Where each of those entries ends. */
  private ByteBuffer ends;

  private ByteBuffer blocks;
  private ByteBuffer sample;
  private int size;

  /** What all first entries begin with. */
  private byte[] common = {};

  BlockIndex(ListSpace space) {
    this.space = space;
    entries = space.allocate(0);
    ends = entries;
    blocks = entries;
    sample = entries;
  }

  int size() {
    return size;
  }

  long heldBytes() {
    return Stream.of(entries, ends, blocks, sample).mapToLong(ListSpace::heapBytesOf).sum();
  }

  void add(byte[] entry, long position, int bytes) {
    entries = withRoom(entries, entry.length).put(entry);
    ends = withRoom(ends, Integer.BYTES).putInt(entries.position());
    blocks = withRoom(blocks, BLOCK_BYTES).putLong(0).putLong(position << SIZE_BITS | bytes);
    size++;
  }

  private ByteBuffer withRoom(ByteBuffer buffer, int bytes) {
    return buffer.remaining() >= bytes
        ? buffer
        : space.allocate(buffer.position() + buffer.position() / 2 + bytes).put(buffer.flip());
  }

  /** Call it after the last block, and before any search. */
  void finish() {
    if (size > 1) {
      common = Arrays.copyOf(entry(0), Arrays.mismatch(entry(0), entry(size - 1)));
    }
    sample = space.allocate(Long.BYTES * ((size + SAMPLE_EVERY - 1) / SAMPLE_EVERY));
    for (int block = 0; block < size; block++) {
      byte[] entry = entry(block);
      blocks.putLong(BLOCK_BYTES * block, digits(entry, entry.length));
      if (block % SAMPLE_EVERY == 0) {
        sample.putLong(digitsOf(block));
      }
    }
  }

  long position(int block) {
    return blocks.getLong(BLOCK_BYTES * block + Long.BYTES) >>> SIZE_BITS;
  }

  int bytes(int block) {
    return (int) blocks.getLong(BLOCK_BYTES * block + Long.BYTES) & ((1 << SIZE_BITS) - 1);
  }

  private long digitsOf(int block) {
    return blocks.getLong(BLOCK_BYTES * block);
  }

  private byte[] entry(int block) {
    int start = block == 0 ? 0 : ends.getInt(Integer.BYTES * (block - 1));
    byte[] entry = new byte[ends.getInt(Integer.BYTES * block) - start];
    entries.get(start, entry);
    return entry;
  }

  /** The last block that begins at or before the text's first bytes, or else the first. */
  int blockOf(byte[] text, int length) {
    int order =
        Arrays.compareUnsigned(text, 0, Math.min(common.length, length), common, 0, common.length);
    if (order != 0 || size <= 1) {
      return order > 0 ? size - 1 : 0;
    }
    long digits = digits(text, length);
    int low = Math.max(0, countBelow(digits) - 1);
    if (low + 1 == size || digitsOf(low + 1) > digits) {
      return low;
    }
    // Only the whole entries can tell among the blocks that have the text's digits.
    for (int high = digits == Long.MAX_VALUE ? size - 1 : countBelow(digits + 1) - 1;
        low < high; ) {
      int middle = (low + high + 1) >>> 1;
      byte[] first = entry(middle);
      if (Arrays.compareUnsigned(first, 0, first.length, text, 0, length) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** How many blocks have lower digits. No load depends on a branch, so their waits overlap. */
  private int countBelow(long digits) {
    int group = 0;
    for (int left = sample.capacity() / Long.BYTES; left > 1; left -= left / 2) {
      group += sample.getLong(Long.BYTES * (group + left / 2)) < digits ? left / 2 : 0;
    }
    int count = group * SAMPLE_EVERY;
    for (int block = count, end = Math.min(size, count + SAMPLE_EVERY); block < end; block++) {
      count += digitsOf(block) < digits ? 1 : 0;
    }
    return count;
  }

  /** The eight bytes after the common ones, as a number that sorts as they do. */
  private long digits(byte[] text, int length) {
    long digits = 0;
    for (int at = common.length; at < common.length + Long.BYTES; at++) {
      digits = digits << Byte.SIZE | (at < length ? text[at] & 0xFF : 0);
    }
    return digits + Long.MIN_VALUE;
  }
}
