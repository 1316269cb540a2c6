package dev.insitu.coordinator.state;

import dev.insitu.rules.KeyedHash;
import java.util.Arrays;

/** A key as the stores find it. It is encoded and hashed once for each visit. */
final class KeyName {
  final String key;

  /** The start of its packed state. */
  final byte[] prefix;

  /** One of {@link PackedKeys#PARTS}. All coordinators compute it alike. */
  final int part;

  final int hash;

  private KeyName(String key) {
    this.key = key;
    this.prefix = KeyStateCodec.prefix(key);
    this.part = PackedKeys.partOf(prefix);
    this.hash = hashOf(prefix, 0, prefix.length);
  }

  /** Of the prefix that lies in these bytes. That of a phone number fits one word. */
  static int hashOf(byte[] bytes, int from, int until) {
    if (until - from > 1 + Long.BYTES) {
      return (int) KeyedHash.of(Arrays.copyOfRange(bytes, from, until), until - from);
    }
    // The first byte is only the length, which the others tell too.
    long word = 0;
    for (int at = from + 1; at < until; at++) {
      word = word << Byte.SIZE | Byte.toUnsignedLong(bytes[at]);
    }
    return (int) KeyedHash.forTable(word);
  }

  static KeyName of(String key) {
    return new KeyName(key);
  }
}
