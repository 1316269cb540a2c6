package dev.insitu.rules;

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

  private long v0;
  private long v1;
  private long v2;
  private long v3;

  private KeyedHash(long low, long high) {
    v0 = low ^ 0x736f6d6570736575L;
    v1 = high ^ 0x646f72616e646f6dL;
    v2 = low ^ 0x6c7967656e657261L;
    v3 = high ^ 0x7465646279746573L;
  }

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
    KeyedHash hash = withSecret();
    hash.add(number);
    return hash.finish(0, Long.BYTES);
  }

  /** Of the array's first bytes. */
  public static long of(byte[] bytes, int count) {
    KeyedHash hash = withSecret();
    long word = 0;
    for (int i = 0; i < count; i++) {
      word = hash.append(word, bytes[i] & 0xFF, i, Byte.BYTES);
    }
    return hash.finish(word, count);
  }

  /**
   * A hash that every node computes alike, and that may be stored. All its 64 bits are needed to
   * keep chosen texts apart.
   */
  public static long shared(String text) {
    return of(text, 0, 0);
  }

  /** Under a secret that the caller has. */
  public static long of(String text, long low, long high) {
    KeyedHash hash = new KeyedHash(low, high);
    long word = 0;
    for (int i = 0; i < text.length(); i++) {
      word = hash.append(word, text.charAt(i), i * Character.BYTES, Character.BYTES);
    }
    return hash.finish(word, text.length() * Character.BYTES);
  }

  private static KeyedHash withSecret() {
    return new KeyedHash(Secret.OF_PROCESS.low, Secret.OF_PROCESS.high);
  }

  /** Puts an item at this byte of the message, and returns the word that is not yet full. */
  private long append(long word, long item, int at, int bytes) {
    // A shift counts only its lowest six bits.
    long longer = word | item << Byte.SIZE * at;
    if ((at + bytes) % Long.BYTES != 0) {
      return longer;
    }
    add(longer);
    return 0;
  }

  private void add(long word) {
    v3 ^= word;
    mix(2);
    v0 ^= word;
  }

  private long finish(long rest, int bytes) {
    add(rest | (long) bytes << 56);
    v2 ^= 0xFF;
    mix(4);
    return v0 ^ v1 ^ v2 ^ v3;
  }

  private void mix(int times) {
    for (int i = 0; i < times; i++) {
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
  }
}
