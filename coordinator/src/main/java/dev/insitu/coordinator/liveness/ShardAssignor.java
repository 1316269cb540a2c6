package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.MemberStatus;
import dev.insitu.protocol.Shards;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides who in a location owns each shard, and who stands by for it. Every member works this out
 * for itself from the same heartbeats.
 *
 * <p>Each shard has an order of preference over the members. A shard without an owner goes to the
 * first that is warm for it. The first member other than the owner is its standby, and if that one
 * comes before the owner, it takes the shard as soon as it is warm. So a member that is new or has
 * restarted gets its shards without a cold start.
 */
final class ShardAssignor {
  /** By shard. */
  private final List<List<String>> preferences = new ArrayList<>();

  ShardAssignor(List<String> members) {
    int size = members.size();
    int[] homes = homes(size);
    int[] dealt = new int[size];
    for (int home : homes) {
      List<String> order = new ArrayList<>(List.of(members.get(home)));
      // A member's shards have different second choices, so that its load is spread if it fails.
      for (int step = 0, start = dealt[home]++; step < size - 1; step++) {
        order.add(members.get((home + 1 + (start + step) % (size - 1)) % size));
      }
      preferences.add(order);
    }
  }

  /** Each further member takes its share from those that have most, and no other shard moves. */
  private static int[] homes(int size) {
    int[] homes = new int[Shards.COUNT];
    int[] counts = new int[size];
    counts[0] = Shards.COUNT;
    for (int joining = 1; joining < size; joining++) {
      while (counts[joining] < Shards.COUNT / (joining + 1)) {
        int taken = 0;
        for (int shard = 0; shard < Shards.COUNT; shard++) {
          taken = counts[homes[shard]] >= counts[homes[taken]] ? shard : taken;
        }
        counts[homes[taken]]--;
        counts[joining]++;
        homes[taken] = joining;
      }
    }
    return homes;
  }

  /** The member that has the shard, or null. Of two that claim it, the one that took it later. */
  @Nullable MemberStatus ownerOf(int shard, Location location) {
    MemberStatus owner = null;
    for (MemberStatus member : location.members()) {
      if (Shards.contains(member.owned(), shard)
          && (owner == null || member.ownedSinceMs() > owner.ownedSinceMs())) {
        owner = member;
      }
    }
    return owner;
  }

  /** The live member that comes first for the shard, other than the given one; or empty. */
  String firstChoice(int shard, Location location, String except) {
    for (String node : preferences.get(shard)) {
      if (!node.equals(except) && location.find(node) != null) {
        return node;
      }
    }
    return "";
  }

  /** The shards that this member should own now. */
  long shardsOf(String node, Location location) {
    long shards = Shards.NONE;
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      shards |= node.equals(claimant(shard, location, node)) ? Shards.only(shard) : Shards.NONE;
    }
    return shards;
  }

  /** An owner keeps its shard until another has really taken it. */
  private String claimant(int shard, Location location, String asker) {
    MemberStatus owner = ownerOf(shard, location);
    if (owner != null && owner.node().equals(asker)) {
      return asker;
    }
    for (String node : preferences.get(shard)) {
      MemberStatus member = location.find(node);
      if (member != null && (member == owner || Shards.contains(member.ingress().warm(), shard))) {
        return node;
      }
    }
    return firstChoice(shard, location, "");
  }
}
