package dev.insitu.lab.cluster;

import java.util.List;

/** The content of {@code cluster.json}, which is all that is known of a running local cluster. */
record Manifest(String token, List<LocalNode> nodes, long networkPid, String networkUrl) {

  /** With these nodes, of which those that it already has keep their processes. */
  Manifest listing(List<LocalNode> listed) {
    Manifest later = new Manifest(token, listed, networkPid, networkUrl);
    for (LocalNode known : nodes) {
      later = later.with(known);
    }
    return later;
  }

  Manifest with(LocalNode changed) {
    List<LocalNode> updated =
        nodes.stream().map(node -> node.name().equals(changed.name()) ? changed : node).toList();
    return new Manifest(token, updated, networkPid, networkUrl);
  }
}
