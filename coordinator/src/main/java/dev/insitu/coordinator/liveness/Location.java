package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.cluster.Seat;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.MemberStatus;
import dev.insitu.protocol.message.MemberStatus.Holding;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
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

  /**
   * The preferred one of the members that hold the shard, and are not far behind if any is not. If
   * none holds it, that of all members. So a member that comes takes nothing away until it has it.
   */
  String ownerOf(int shard) {
    MemberStatus owner = null;
    for (MemberStatus member : members) {
      owner = owner == null || rankOf(member, shard) < rankOf(owner, shard) ? member : owner;
    }
    return owner == null ? "" : owner.node();
  }

  private static int rankOf(MemberStatus member, int shard) {
    Holding holding = member.holding();
    int grade = !Shards.contains(holding.shards(), shard) ? 2 : holding.isCurrent() ? 0 : 1;
    return grade * 2 * Seat.COUNT + member.seat().rankFor(shard);
  }

  /** The {@link Shards} for which this member is preferred. */
  long shareOf(String node) {
    long share = Shards.NONE;
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      share |= firstFor(shard).equals(node) ? Shards.only(shard) : Shards.NONE;
    }
    return share;
  }

  /** The {@link Shards} that some member holds. */
  long held() {
    return heldBy(holding -> true);
  }

  private long heldBy(Predicate<Holding> counts) {
    long held = Shards.NONE;
    for (MemberStatus member : members) {
      held |= counts.test(member.holding()) ? member.holding().shards() : Shards.NONE;
    }
    return held;
  }

  /** Whether it has nothing to load. The loss of a member ends that. */
  boolean isWhole() {
    return held() == Shards.ALL;
  }

  /** Whether it is whole, and no owner in it is far behind. */
  boolean isWarm() {
    return heldBy(Holding::isCurrent) == Shards.ALL;
  }

  /** Whether each shard is owned by the member that is preferred for it. */
  boolean isBalanced() {
    return IntStream.range(0, Shards.COUNT).allMatch(it -> ownerOf(it).equals(firstFor(it)));
  }

  /** How far its slowest owner is behind the active team. */
  long behindMs() {
    long current = heldBy(Holding::isCurrent);
    return members.stream()
        .map(MemberStatus::holding)
        .filter(it -> it.isCurrent() || (it.shards() & ~current) != Shards.NONE)
        .mapToLong(Holding::behindMs)
        .reduce(0, Math::max);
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
