package dev.insitu.api.health;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.NodeStatus;
import dev.insitu.protocol.proto.NodeBuild;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What the nodes' answers say about raising the cluster's feature level. */
public record UpgradeCheck(HealthCollector.Report report) {
  /** So many names fit in a message. */
  private static final int MOST_NAMED = 12;

  /** Empty if the node is silent. */
  public static Optional<NodeBuild> buildOf(NodeStatus node) {
    return Optional.of(node.build()).filter(build -> !build.getVersion().isEmpty());
  }

  /**
   * Why the cluster can't go to this level, if it can't.
   *
   * @param excused nodes and sites for which the operator vouches, as long as they do not answer
   */
  public Optional<String> obstacleTo(FeatureLevel level, Set<String> excused) {
    List<String> tooOld = new ArrayList<>();
    List<String> silent = new ArrayList<>();
    for (HealthCollector.Group group : report.groups()) {
      for (NodeStatus node : group.nodes()) {
        if (buildOf(node).filter(build -> build.getNewestLevel() < level.number()).isPresent()) {
          tooOld.add(node.node());
        } else if (buildOf(node).isEmpty()
            && !excused.contains(node.node())
            && !(group.role().equals("site") && excused.contains(group.name()))) {
          silent.add(node.node());
        }
      }
    }
    List<String> reasons = new ArrayList<>();
    if (!tooOld.isEmpty()) {
      reasons.add("upgrade %s to %s or later".formatted(list(tooOld), level.firstBuild()));
    }
    if (!silent.isEmpty()) {
      reasons.add("bring back %s, whose build is not known".formatted(list(silent)));
    }
    return reasons.isEmpty() ? Optional.empty() : Optional.of(String.join(", and ", reasons));
  }

  /** Whether a node or a site has this name. */
  public boolean knows(String name) {
    return report.groups().stream()
        .anyMatch(
            group ->
                (group.role().equals("site") && group.name().equals(name))
                    || group.nodes().stream().anyMatch(node -> node.node().equals(name)));
  }

  private static String list(List<String> names) {
    return names.size() <= MOST_NAMED
        ? String.join(", ", names)
        : "%s and %d more"
            .formatted(String.join(", ", names.subList(0, MOST_NAMED)), names.size() - MOST_NAMED);
  }
}
