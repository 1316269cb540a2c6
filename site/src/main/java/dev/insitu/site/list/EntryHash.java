package dev.insitu.site.list;

import dev.insitu.rules.KeyedHash;

/** The hash of an entry. It is built byte by byte, so that one pass gives that of every prefix. */
final class EntryHash {
  /** Callers choose the texts, so they must not know which ones collide. */
  static final long START = KeyedHash.of("list");

  private EntryHash() {}

  static long next(long hash, byte added) {
    long mixed = (hash ^ (added & 0xFF)) * 0x9E3779B97F4A7C15L;
    return mixed ^ mixed >>> 29;
  }

  static long of(byte[] entry, int length) {
    long hash = START;
    for (int i = 0; i < length; i++) {
      hash = next(hash, entry[i]);
    }
    return hash;
  }
}
