package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.MemberStatus;
import dev.insitu.protocol.Shards;
import org.jspecify.annotations.Nullable;

/**
 * Decides who in a location owns each shard, and who stands by for it. Every member works this out
 * for itself from the same heartbeats.
 *
 * <p>Each shard has an order of preference over the members' {@link Seat}s. A shard without an
 * owner goes to the first that is warm for it. The first member other than the owner is its
 * standby, and if that one comes before the owner, it takes the shard as soon as it is warm. So a
 * member that is new or has restarted gets its shards without a cold start.
 */
final class ShardAssignor {
  private ShardAssignor() {}

  /** The member that has the shard, or null. Of two that claim it, the one that took it later. */
  static @Nullable MemberStatus ownerOf(int shard, Location location) {
    MemberStatus owner = null;
    for (MemberStatus member : location.members()) {
      if (Shards.contains(member.owned(), shard)
          && (owner == null || member.ownedSinceMs() > owner.ownedSinceMs())) {
        owner = member;
      }
    }
    return owner;
  }

  /**
   * The live member that comes first for the shard, other than the given one and those that drain;
   * or empty.
   */
  static String standbyOf(int shard, Location location, String except) {
    return location.firstFor(
        shard, member -> !member.node().equals(except) && !member.seat().draining());
  }

  /** The shards that this member should own now. */
  static long shardsOf(String node, Location location) {
    long shards = Shards.NONE;
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      shards |= node.equals(claimant(shard, location, node)) ? Shards.only(shard) : Shards.NONE;
    }
    return shards;
  }

  /** An owner keeps its shard until another has really taken it. */
  private static String claimant(int shard, Location location, String asker) {
    MemberStatus owner = ownerOf(shard, location);
    if (owner != null && owner.node().equals(asker)) {
      return asker;
    }
    String warm =
        location.firstFor(
            shard, member -> member == owner || Shards.contains(member.ingress().warm(), shard));
    return warm.isEmpty() ? location.firstFor(shard, any -> true) : warm;
  }
}
