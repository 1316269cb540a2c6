package dev.insitu.host.config;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.protocol.cluster.Membership;
import dev.insitu.protocol.cluster.Seat;
import dev.insitu.protocol.cluster.Topology;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The {@code membership} part of the deployment file. */
final class MembershipSettings {
  private static final String HINT = "change coordinators only with 'insitu coordinator'";

  private MembershipSettings() {}

  static Membership read(Setting setting, List<Topology.Group> teams) {
    setting.allow("voters", "seats", "draining", "removed");
    List<String> voters = names(setting, "voters");
    List<String> draining = names(setting, "draining");
    Map<String, Setting> numbers = setting.get("seats").fields();
    Map<String, Seat> seats = new LinkedHashMap<>();
    for (Topology.Group team : teams) {
      Set<Integer> taken = new HashSet<>();
      for (String node : team.members()) {
        Setting given = numbers.get(node);
        int number = given == null ? -1 : given.integer(0, Seat.COUNT - 1);
        if (number < 0 || !taken.add(number)) {
          throw setting.mistake(node + " has no seat of its own", HINT);
        }
        seats.put(node, new Seat(number, draining.contains(node)));
      }
    }
    if (voters.isEmpty() || !seats.keySet().containsAll(voters)) {
      throw setting.mistake("some of the voters " + voters + " are in no team", HINT);
    }
    return new Membership(voters, seats, names(setting, "removed"));
  }

  static void write(Membership membership, ObjectNode into) {
    membership.voters().forEach(into.putArray("voters")::add);
    membership
        .seats()
        .forEach(
            (node, seat) -> {
              into.withObjectProperty("seats").put(node, seat.number());
              if (seat.draining()) {
                into.withArrayProperty("draining").add(node);
              }
            });
    membership.removed().forEach(node -> into.withArrayProperty("removed").add(node));
  }

  private static List<String> names(Setting setting, String list) {
    return setting.find(list).map(Setting::items).orElse(List.of()).stream()
        .map(Setting::text)
        .toList();
  }
}
