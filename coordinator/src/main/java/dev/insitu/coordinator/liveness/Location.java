package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.MemberStatus;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One location's coordinators that are alive and fit, by seat, and with those that drain last. It
 * is made from their heartbeats alone.
 *
 * @param position in {@link Topology#teams}
 */
record Location(int position, List<MemberStatus> members) {
  static Location of(int position, List<MemberStatus> heard) {
    return new Location(
        position,
        heard.stream()
            .filter(MemberStatus::fit)
            .sorted(
                Comparator.comparing((MemberStatus member) -> member.seat().draining())
                    .thenComparingInt(member -> member.seat().number())
                    .thenComparing(MemberStatus::node))
            .toList());
  }

  boolean isAlive() {
    return !members.isEmpty();
  }

  /** Whether it is alive, and has lost at most one member. */
  boolean isSound() {
    return isAlive() && members.stream().noneMatch(MemberStatus::degraded);
  }

  /** The member that is preferred for a shard or a site's seat; or empty. */
  String firstFor(int item) {
    MemberStatus first = preferredFor(item);
    return first == null ? "" : first.node();
  }

  /** The {@link Shards} that are held by the members that own them now. */
  long held() {
    long held = Shards.NONE;
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      MemberStatus owner = preferredFor(shard);
      held |= owner == null ? Shards.NONE : owner.holding().shards() & Shards.only(shard);
    }
    return held;
  }

  /** Whether it has nothing to load. A member that comes or goes ends that. */
  boolean isWhole() {
    return held() == Shards.ALL;
  }

  /** Whether it is whole, and no owner in it is far behind. */
  boolean isWarm() {
    return isWhole()
        && members.stream()
            .map(MemberStatus::holding)
            .allMatch(it -> it.isCurrent() || it.shards() == Shards.NONE);
  }

  /** Whether its first member says that it is the standby. */
  boolean isStandby() {
    return isAlive() && members.get(0).standby().location() == position;
  }

  boolean isStandbyIn(long epoch) {
    return isStandby() && members.get(0).epoch() == epoch;
  }

  private @Nullable MemberStatus preferredFor(int item) {
    MemberStatus first = null;
    for (MemberStatus member : members) {
      if (first == null || member.seat().rankFor(item) < first.seat().rankFor(item)) {
        first = member;
      }
    }
    return first;
  }

  /** Whether a member is one of the two that are preferred for a site's seat. */
  boolean isFirstOrSecondFor(int item, String node) {
    return members.stream()
        .sorted(Comparator.comparingInt(member -> member.seat().rankFor(item)))
        .limit(2)
        .anyMatch(member -> member.node().equals(node));
  }

  /** Whether its members say that it is the active location in this epoch. */
  boolean isActiveIn(long epoch) {
    return members.stream()
        .anyMatch(member -> member.epoch() == epoch && member.activeLocation() == position);
  }
}
