package dev.insitu.lab.rig;

import dev.insitu.lab.cluster.LocalNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Lends the reserved sets of cores to the active team and the standby. A team keeps its set when it
 * is promoted or demoted, as it would keep its machines. Safe for concurrent use.
 */
final class TeamCores {
  enum Role {
    ACTIVE,
    STANDBY,
    NONE
  }

  private final List<List<Integer>> sets;
  private final Map<LocalNode, Role> roles = new HashMap<>();
  private final Map<String, List<Integer>> byPlace = new HashMap<>();

  TeamCores(List<List<Integer>> sets) {
    this.sets = sets;
  }

  /** A single set is only for the active team. */
  synchronized void setRole(LocalNode node, Role role) {
    if (role == Role.ACTIVE || (role == Role.STANDBY && sets.size() > 1)) {
      roles.put(node, role);
    } else {
      roles.remove(node);
    }
    byPlace.keySet().retainAll(roles.keySet().stream().map(LocalNode::place).toList());
    List<List<Integer>> free = new ArrayList<>(sets);
    free.removeAll(byPlace.values());
    if (roles.containsKey(node) && !free.isEmpty()) {
      byPlace.putIfAbsent(node.place(), free.get(0));
    }
  }

  synchronized Role roleOf(LocalNode node) {
    return roles.getOrDefault(node, Role.NONE);
  }

  synchronized Optional<List<Integer>> coresOf(LocalNode node) {
    return Optional.ofNullable(roles.containsKey(node) ? byPlace.get(node.place()) : null);
  }
}
