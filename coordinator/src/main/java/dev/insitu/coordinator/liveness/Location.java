package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.MemberStatus;
import java.util.Comparator;
import java.util.List;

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
    MemberStatus first = null;
    for (MemberStatus member : members) {
      if (first == null || member.seat().rankFor(item) < first.seat().rankFor(item)) {
        first = member;
      }
    }
    return first == null ? "" : first.node();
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
