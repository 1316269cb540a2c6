package dev.insitu.lab.cluster;

import java.util.List;

/** The content of {@code cluster.json}, which is all that is known of a running local cluster. */
record Manifest(String token, List<LocalNode> nodes, long networkPid, String networkUrl) {

  Manifest with(LocalNode changed) {
    List<LocalNode> updated =
        nodes.stream().map(node -> node.name().equals(changed.name()) ? changed : node).toList();
    return new Manifest(token, updated, networkPid, networkUrl);
  }
}
