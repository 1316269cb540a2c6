package dev.insitu.protocol.cluster;

import dev.insitu.rules.KeyedHash;

/**
 * Keeps callers from choosing keys that share a shard or a slot. All nodes of a cluster have the
 * same one, for as long as they have their data.
 */
public record ShardSecret(long low, long high) {
  /** For simulations, and for deployment files that have none. Keys then have a public hash. */
  public static final ShardSecret NONE = new ShardSecret(0, 0);

  /** Tells secrets apart without giving them away. */
  public long fingerprint() {
    return equals(NONE) ? 0 : KeyedHash.of("fingerprint", high, low);
  }

  @Override
  public String toString() {
    return "ShardSecret[" + fingerprint() + "]";
  }
}
