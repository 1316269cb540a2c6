package dev.insitu.rules;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Hashes what a caller can choose, such as keys and values. Texts with one {@link String#hashCode}
 * are easy to find, and a few thousand of them make a hash table as slow as a list.
 *
 * <p>This is SipHash-2-4 (Aumasson and Bernstein, 2012). A node draws a secret for it when it
 * starts, so nothing that nodes must agree on may depend on these hashes or their order, but for
 * those from {@link #shared}. Without a secret, as in a simulation, every run hashes alike.
 */
public final class KeyedHash {
  private static long drawnLow;
  private static long drawnHigh;
  private static boolean isFixed;

  /** It is fixed by the first hash, since the tables that exist would not survive a change. */
  private record Secret(long low, long high) {
    static final Secret OF_PROCESS = fixSecret();
  }

  private KeyedHash() {}

  /** Returns false, and changes nothing, if this process has already hashed something. */
  public static synchronized boolean useSecret(long low, long high) {
    drawnLow = low;
    drawnHigh = high;
    return !isFixed;
  }

  private static synchronized Secret fixSecret() {
    isFixed = true;
    return new Secret(drawnLow, drawnHigh);
  }

  public static long of(String text) {
    return of(text, Secret.OF_PROCESS.low, Secret.OF_PROCESS.high);
  }

  public static long of(long number) {
    return hash(null, number, Long.BYTES, Secret.OF_PROCESS.low, Secret.OF_PROCESS.high);
  }

  /**
   * Several times quicker than {@link #of(long)}, for tables whose hashes never leave the process.
   * It is simple tabulation: each byte picks a secret word. Chains and linear probing then stay
   * short for any numbers.
   */
  public static long forTable(long number) {
    long hash = 0;
    for (int place = 0; place < Long.BYTES; place++) {
      hash ^= Tabulation.WORDS[place << Byte.SIZE | ((int) (number >>> Byte.SIZE * place) & 0xFF)];
    }
    return hash;
  }

  private static final class Tabulation {
    static final long[] WORDS =
        LongStream.range(0, Long.BYTES << Byte.SIZE).map(KeyedHash::of).toArray();
  }

  /** Of the array's first bytes. */
  public static long of(byte[] bytes, int count) {
    return hash(bytes, word(bytes, 0, count), count, Secret.OF_PROCESS.low, Secret.OF_PROCESS.high);
  }

  /**
   * A hash that every node computes alike, and that may be stored. All its 64 bits are needed to
   * keep chosen texts apart.
   */
  public static long shared(String text) {
    return of(text, 0, 0);
  }

  /** The same for bytes. */
  public static long shared(byte[] bytes) {
    return hash(bytes, word(bytes, 0, bytes.length), bytes.length, 0, 0);
  }

  /** Under a secret that the caller has. */
  public static long of(String text, long low, long high) {
    int bytes = text.length() * Character.BYTES;
    return hash(text, word(text, 0, bytes), bytes, low, high);
  }

  /** It keeps its state in local variables, so that it allocates nothing under any compiler. */
  private static long hash(
      @Nullable Object message, long firstWord, int bytes, long low, long high) {
    long v0 = low ^ 0x736f6d6570736575L;
    long v1 = high ^ 0x646f72616e646f6dL;
    long v2 = low ^ 0x6c7967656e657261L;
    long v3 = high ^ 0x7465646279746573L;
    int last = bytes & -Long.BYTES;
    long word = firstWord;
    // The four rounds at the end are those of two more words of zeros.
    for (int at = 0; at <= last + 2 * Long.BYTES; at += Long.BYTES) {
      word |= at == last ? (long) bytes << 56 : 0;
      v3 ^= word;
      for (int round = 0; round < 2; round++) {
        v0 += v1;
        v2 += v3;
        v1 = Long.rotateLeft(v1, 13) ^ v0;
        v3 = Long.rotateLeft(v3, 16) ^ v2;
        v0 = Long.rotateLeft(v0, 32) + v3;
        v2 += v1;
        v1 = Long.rotateLeft(v1, 17) ^ v2;
        v3 = Long.rotateLeft(v3, 21) ^ v0;
        v2 = Long.rotateLeft(v2, 32);
      }
      v0 ^= word;
      v2 ^= at == last ? 0xFF : 0;
      word = message == null || at >= last ? 0 : word(message, at + Long.BYTES, bytes);
    }
    return v0 ^ v1 ^ v2 ^ v3;
  }

  /** Up to eight bytes of a text or an array, the lowest first. */
  private static long word(Object message, int from, int bytes) {
    int until = Math.min(bytes, from + Long.BYTES);
    long word = 0;
    if (message instanceof String text && until - from == Long.BYTES) {
      // A loop of four turns takes as long as the rounds that the word is for.
      int first = from >> 1;
      return text.charAt(first)
          | (long) text.charAt(first + 1) << Character.SIZE
          | (long) text.charAt(first + 2) << 2 * Character.SIZE
          | (long) text.charAt(first + 3) << 3 * Character.SIZE;
    }
    // A shift counts only its lowest six bits.
    if (message instanceof String text) {
      for (int at = from; at < until; at += Character.BYTES) {
        word |= (long) text.charAt(at >> 1) << Byte.SIZE * at;
      }
    } else {
      for (int at = from; at < until; at++) {
        word |= (((byte[]) message)[at] & 0xFFL) << Byte.SIZE * at;
      }
    }
    return word;
  }
}
