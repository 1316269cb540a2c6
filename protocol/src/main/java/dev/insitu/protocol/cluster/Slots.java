package dev.insitu.protocol.cluster;

/**
 * Keys are hashed into 2^24 slots, and each of the {@link Shards} is one range of them. A scan goes
 * through a site's keys in the order of their slots, so one number is enough to resume it. A lookup
 * names slots instead of keys, which is shorter, and a collision only restates one key more.
 */
public final class Slots {
  /** The bits of a slot that tell it from the others of its shard. */
  static final int BITS_IN_SHARD = 18;

  /** One more than the last slot. */
  public static final int END = Shards.COUNT << BITS_IN_SHARD;

  private Slots() {}

  public static int of(String key) {
    long hash = Shards.hash(key);
    return firstOf((int) (hash & Shards.COUNT - 1)) | (int) (hash >>> -BITS_IN_SHARD);
  }

  public static int shardOf(int slot) {
    return slot >>> BITS_IN_SHARD;
  }

  public static int firstOf(int shard) {
    return shard << BITS_IN_SHARD;
  }

  /** The shards that have slots from this one on. */
  public static long shardsFrom(int slot) {
    return slot >= END ? Shards.NONE : Shards.ALL << shardOf(slot);
  }
}
