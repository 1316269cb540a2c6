package dev.insitu.protocol.cluster;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What stays the same for each coordinator while others are added and removed.
 *
 * @param voters the coordinators that vote in the alert log, which are chosen once
 * @param seats by the name of the coordinator
 * @param removed names that must not be used again, since their certificates are still valid
 */
public record Membership(List<String> voters, Map<String, Seat> seats, List<String> removed) {
  private static final int LEAST_VOTERS = 3;

  /**
   * That of a new cluster. The first member of each team votes. While those are too few to survive
   * a loss, the teams' second members join them, and then the third.
   */
  public static Membership of(List<Topology.Group> teams) {
    Map<String, Seat> seats = new LinkedHashMap<>();
    for (Topology.Group team : teams) {
      team.members()
          .forEach(node -> seats.put(node, new Seat(team.members().indexOf(node), false)));
    }
    List<String> voters =
        seats.entrySet().stream()
            .sorted(Comparator.comparingInt(member -> member.getValue().number()))
            .limit(Math.max(LEAST_VOTERS, teams.size()))
            .map(Map.Entry::getKey)
            .toList();
    return new Membership(voters, seats, List.of());
  }

  public Seat seatOf(String coordinator) {
    return Objects.requireNonNull(seats.get(coordinator), coordinator);
  }

  Membership with(String coordinator, Seat seat) {
    Map<String, Seat> more = new LinkedHashMap<>(seats);
    more.put(coordinator, seat);
    return new Membership(voters, more, removed);
  }

  Membership without(String coordinator) {
    Map<String, Seat> fewer = new LinkedHashMap<>(seats);
    fewer.remove(coordinator);
    return new Membership(
        voters, fewer, Stream.concat(removed.stream(), Stream.of(coordinator)).toList());
  }
}
