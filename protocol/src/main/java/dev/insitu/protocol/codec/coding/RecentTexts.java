package dev.insitu.protocol.codec.coding;

import static dev.insitu.protocol.codec.WireException.require;

import it.unimi.dsi.fastutil.HashCommon;

/** The last few hundred short texts. A text's rank is how many others were used after it. */
final class RecentTexts {
  static final int CAPACITY = 512;
  static final int ABSENT = -1;

  private static final int MAX_CHARS = 64;

  private static final int FILTER_BITS_PER_TEXT = 32;

  /** A ring whose length is a power of two. The ranks rise from {@link #first} on. */
  private String[] texts = new String[2];

  /** Beside the texts, so that a search reads one small array. */
  private int[] hashes = new int[texts.length];

  /** A Bloom filter that spares nearly all new texts the search. It is rebuilt once a lap. */
  private long[] filter = new long[1];

  private int first;
  private int size;

  int rankOf(String text) {
    int hash = text.hashCode();
    int mixed = HashCommon.mix(hash);
    if ((~filter[wordOf(mixed)] & bitsOf(mixed)) != 0) {
      return ABSENT;
    }
    for (int rank = 0; rank < size; rank++) {
      if (hashes[placeOf(rank)] == hash && texts[placeOf(rank)].equals(text)) {
        return rank;
      }
    }
    return ABSENT;
  }

  /** Returns the text of this rank, and moves it to the front. */
  String use(long rank) {
    require(rank >= 0 && rank < size, "no recent text has this rank");
    int place = placeOf((int) rank);
    String text = texts[place];
    if (place < first) {
      shiftUp(0, place);
      place = texts.length - 1;
      put(0, texts[place], hashes[place]);
    }
    shiftUp(first, place);
    put(first, text, text.hashCode());
    return text;
  }

  void add(String text) {
    int rank = rankOf(text);
    if (rank != ABSENT) {
      use(rank);
    } else if (text.length() <= MAX_CHARS) {
      if (size == texts.length && size < CAPACITY) {
        grow();
      }
      size = Math.min(size + 1, CAPACITY);
      first = placeOf(-1);
      put(first, text, text.hashCode());
      note(hashes[first]);
      if (first == 0) {
        rebuildFilter();
      }
    }
  }

  private int placeOf(int rank) {
    return first + rank & texts.length - 1;
  }

  private void put(int place, String text, int hash) {
    texts[place] = text;
    hashes[place] = hash;
  }

  private void shiftUp(int from, int until) {
    System.arraycopy(texts, from, texts, from + 1, until - from);
    System.arraycopy(hashes, from, hashes, from + 1, until - from);
  }

  /** Until the ring is as long as it gets, it is filled from its end, and so starts at 0 now. */
  private void grow() {
    String[] before = texts;
    texts = new String[2 * size];
    hashes = new int[texts.length];
    first = size;
    for (int rank = 0; rank < size; rank++) {
      put(first + rank, before[rank], before[rank].hashCode());
    }
    rebuildFilter();
  }

  private void rebuildFilter() {
    filter = new long[texts.length * FILTER_BITS_PER_TEXT / Long.SIZE];
    for (int rank = 0; rank < size; rank++) {
      note(hashes[placeOf(rank)]);
    }
  }

  private void note(int hash) {
    int mixed = HashCommon.mix(hash);
    filter[wordOf(mixed)] |= bitsOf(mixed);
  }

  private int wordOf(int mixed) {
    return mixed & filter.length - 1;
  }

  private static long bitsOf(int mixed) {
    return 1L << (mixed >>> 26) | 1L << (mixed >>> 20) | 1L << (mixed >>> 14);
  }
}
