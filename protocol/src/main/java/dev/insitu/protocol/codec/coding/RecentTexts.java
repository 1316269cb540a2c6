package dev.insitu.protocol.codec.coding;

import static dev.insitu.protocol.codec.WireException.require;

import java.util.Arrays;

/** The last few hundred short texts. A text's rank is how many others were used after it. */
final class RecentTexts {
  static final int CAPACITY = 512;
  static final int ABSENT = -1;

  private static final int MAX_CHARS = 64;

  private String[] texts = {};

  /** Beside the texts, so that a search reads one small array. */
  private int[] hashes = {};

  private int size;

  int rankOf(String text) {
    int hash = text.hashCode();
    for (int rank = 0; rank < size; rank++) {
      if (hashes[rank] == hash && texts[rank].equals(text)) {
        return rank;
      }
    }
    return ABSENT;
  }

  /** Returns the text of this rank, and moves it to the front. */
  String use(long rank) {
    require(rank >= 0 && rank < size, "no recent text has this rank");
    String text = texts[(int) rank];
    putFirst(text, (int) rank);
    return text;
  }

  void add(String text) {
    int rank = rankOf(text);
    if (rank != ABSENT) {
      putFirst(text, rank);
    } else if (text.length() <= MAX_CHARS) {
      size = Math.min(size + 1, CAPACITY);
      if (size > texts.length) {
        texts = Arrays.copyOf(texts, Math.max(4, 2 * texts.length));
        hashes = Arrays.copyOf(hashes, texts.length);
      }
      putFirst(text, size - 1);
    }
  }

  private void putFirst(String text, int vacatedRank) {
    System.arraycopy(texts, 0, texts, 1, vacatedRank);
    System.arraycopy(hashes, 0, hashes, 1, vacatedRank);
    texts[0] = text;
    hashes[0] = text.hashCode();
  }
}
