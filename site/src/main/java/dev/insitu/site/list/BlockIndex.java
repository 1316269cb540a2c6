package dev.insitu.site.list;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The first entry of each block of a {@link SortedRun}, and where that block lies. A search of
 * millions of entries waits for memory about once: it goes by eight bytes of each entry, first in a
 * sample that stays in the processor's cache, and then among a few neighbours.
 */
final class BlockIndex {
  private static final int SAMPLE_EVERY = 32;
  private static final int SIZE_BITS = 20;

  private byte[] entries = {};
  private final IntArrayList starts = IntArrayList.of(0);

  /** For each block, its {@link #digits} and then its position and size. */
  private final LongArrayList blocks = new LongArrayList();

  /** How many bytes all first entries have in common. */
  private int common;

  private long[] sample = {};

  int size() {
    return starts.size() - 1;
  }

  long heldBytes() {
    return entries.length + 20L * size();
  }

  void add(byte[] entry, long position, int bytes) {
    int start = starts.getInt(size());
    entries = ByteArrays.grow(entries, start + entry.length);
    System.arraycopy(entry, 0, entries, start, entry.length);
    starts.add(start + entry.length);
    blocks.add(0);
    blocks.add(position << SIZE_BITS | bytes);
  }

  /** Call it after the last block, and before any search. */
  void finish() {
    entries = ByteArrays.trim(entries, starts.getInt(size()));
    starts.trim();
    blocks.trim();
    if (size() > 1) {
      common =
          Arrays.mismatch(
              entries, 0, starts.getInt(1), entries, starts.getInt(size() - 1), entries.length);
    }
    sample = new long[(size() + SAMPLE_EVERY - 1) / SAMPLE_EVERY];
    for (int block = 0; block < size(); block++) {
      blocks.set(2 * block, digits(entries, starts.getInt(block), starts.getInt(block + 1)));
    }
    Arrays.setAll(sample, i -> blocks.getLong(2 * SAMPLE_EVERY * i));
  }

  long position(int block) {
    return blocks.getLong(2 * block + 1) >>> SIZE_BITS;
  }

  int bytes(int block) {
    return (int) blocks.getLong(2 * block + 1) & ((1 << SIZE_BITS) - 1);
  }

  /** The last block that begins at or before the text's first bytes, or else the first. */
  int blockOf(byte[] text, int length) {
    int order = Arrays.compareUnsigned(text, 0, Math.min(common, length), entries, 0, common);
    if (order != 0 || size() <= 1) {
      return order > 0 ? size() - 1 : 0;
    }
    long digits = digits(text, 0, length);
    int low = Math.max(0, countBelow(digits) - 1);
    if (low + 1 == size() || blocks.getLong(2 * (low + 1)) > digits) {
      return low;
    }
    // Only the whole entries can tell among the blocks that have the text's digits.
    for (int high = digits == Long.MAX_VALUE ? size() - 1 : countBelow(digits + 1) - 1;
        low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (Arrays.compareUnsigned(
              entries, starts.getInt(middle), starts.getInt(middle + 1), text, 0, length)
          <= 0) {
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
    for (int left = sample.length; left > 1; left -= left / 2) {
      group += sample[group + left / 2] < digits ? left / 2 : 0;
    }
    long[] all = blocks.elements();
    int count = group * SAMPLE_EVERY;
    for (int block = count, end = Math.min(size(), count + SAMPLE_EVERY); block < end; block++) {
      count += all[2 * block] < digits ? 1 : 0;
    }
    return count;
  }

  /** The eight bytes after the common ones, as a number that sorts as they do. */
  private long digits(byte[] text, int from, int until) {
    long digits = 0;
    for (int at = from + common; at < from + common + Long.BYTES; at++) {
      digits = digits << Byte.SIZE | (at < until ? text[at] & 0xFF : 0);
    }
    return digits + Long.MIN_VALUE;
  }
}
