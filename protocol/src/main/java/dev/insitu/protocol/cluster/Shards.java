package dev.insitu.protocol.cluster;

import dev.insitu.rules.KeyedHash;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.function.IntConsumer;

/**
 * The key space is cut into a fixed number of shards. A shard is the unit of ownership, failover
 * and parallelism. A set of shards is a {@code long} with one bit for each.
 */
public final class Shards {
  public static final int COUNT = Long.SIZE;
  public static final long ALL = -1L;
  public static final long NONE = 0;

  private static ShardSecret secret = ShardSecret.NONE;

  private static boolean isKeyed;

  private Shards() {}

  /** A node's process calls this once, before it starts any thread that sees a key. */
  public static void useSecret(ShardSecret clusters) {
    secret = clusters;
    isKeyed = !clusters.equals(ShardSecret.NONE);
  }

  public static int of(String key) {
    return ofHash(hash(key));
  }

  public static int ofHash(long hash) {
    return (int) (hash & COUNT - 1);
  }

  /** A hash that every node computes alike. Its lowest bits are the key's shard. */
  public static long hash(String key) {
    if (isKeyed) {
      return KeyedHash.of(key, secret.low(), secret.high());
    }
    long hash = key.length();
    for (int i = 0; i < key.length(); i++) {
      hash = (hash ^ key.charAt(i)) * 0x100000001B3L;
    }
    return HashCommon.murmurHash3(hash);
  }

  public static long only(int shard) {
    return 1L << shard;
  }

  public static boolean contains(long shards, int shard) {
    return (shards & only(shard)) != 0;
  }

  public static void forEach(long shards, IntConsumer action) {
    for (long left = shards; left != 0; left &= left - 1) {
      action.accept(Long.numberOfTrailingZeros(left));
    }
  }
}
