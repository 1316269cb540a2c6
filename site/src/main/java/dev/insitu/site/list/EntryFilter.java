package dev.insitu.site.list;

import java.nio.ByteBuffer;

/** A Bloom filter of {@link EntryHash}es, which waits for memory once for each. */
final class EntryFilter {
  /** With five bits in one word, about one absent entry in a hundred passes. */
  private static final int BITS_AN_ENTRY = 12;

  private final ByteBuffer bits;
  private final int words;

  EntryFilter(ListSpace space, long entries) {
    words = Math.toIntExact(1 + entries * BITS_AN_ENTRY / Long.SIZE);
    bits = space.allocate(Math.multiplyExact(words, Long.BYTES));
  }

  void add(long hash) {
    bits.putLong(placeOf(hash), bits.getLong(placeOf(hash)) | bitsOf(hash));
  }

  boolean mayHave(long hash) {
    return (~bits.getLong(placeOf(hash)) & bitsOf(hash)) == 0;
  }

  long heldBytes() {
    return ListSpace.heapBytesOf(bits);
  }

  private int placeOf(long hash) {
    return Long.BYTES * (int) ((hash >>> Integer.SIZE) * words >>> Integer.SIZE);
  }

  private static long bitsOf(long hash) {
    return 1L << hash
        | 1L << (hash >>> 6)
        | 1L << (hash >>> 12)
        | 1L << (hash >>> 18)
        | 1L << (hash >>> 24);
  }
}
