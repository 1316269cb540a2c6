package dev.insitu.coordinator.state;

import dev.insitu.rules.KeyedHash;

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
    this.hash = (int) KeyedHash.of(prefix, prefix.length);
  }

  static KeyName of(String key) {
    return new KeyName(key);
  }
}
