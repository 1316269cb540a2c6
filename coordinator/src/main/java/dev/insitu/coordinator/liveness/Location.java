package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.MemberStatus;
import dev.insitu.protocol.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One location's coordinators that are alive and fit, in the order of the topology.
 *
 * @param position in {@link Topology#teams}
 */
record Location(int position, Topology.Group group, List<MemberStatus> members) {
  static Location of(Topology topology, int position, List<MemberStatus> heard) {
    Topology.Group group = topology.teams().get(position);
    List<MemberStatus> members = new ArrayList<>();
    for (String node : group.members()) {
      for (MemberStatus status : heard) {
        if (status.fit() && status.node().equals(node)) {
          members.add(status);
        }
      }
    }
    return new Location(position, group, members);
  }

  boolean isAlive() {
    return !members.isEmpty();
  }

  @Nullable MemberStatus find(String node) {
    for (MemberStatus member : members) {
      if (member.node().equals(node)) {
        return member;
      }
    }
    return null;
  }

  /** The gateway of the site at this position, or empty if neither of its two is alive. */
  String gatewayOf(Topology topology, int site) {
    for (String gateway : topology.gateways(group, site)) {
      if (find(gateway) != null) {
        return gateway;
      }
    }
    return "";
  }

  /** Whether it could be the active location: every site has a gateway in it. */
  boolean canServe(Topology topology) {
    return isAlive()
        && (members.size() >= group.members().size() - 1
            || IntStream.range(0, topology.sites().size())
                .noneMatch(site -> gatewayOf(topology, site).isEmpty()));
  }

  /** Whether its members say that it is the active location in this epoch. */
  boolean isActiveIn(long epoch) {
    return members.stream()
        .anyMatch(member -> member.epoch() == epoch && member.activeLocation() == position);
  }

  int warmShards() {
    return Long.bitCount(
        members.stream()
            .mapToLong(member -> member.ingress().warm())
            .reduce(0, (one, other) -> one | other));
  }
}
