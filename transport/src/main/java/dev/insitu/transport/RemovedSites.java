package dev.insitu.transport;

import dev.insitu.host.config.NodeConfig;
import dev.insitu.protocol.cluster.Topology;
import java.util.List;
import java.util.function.Supplier;

/**
 * A site whose links are merely refused would take that for a cut, and go on saving events that
 * nobody looks at. So a coordinator tells those whom it turns away which sites have been removed.
 */
final class RemovedSites {
  private final NodeConfig config;
  private final Supplier<Topology> topology;
  private volatile boolean includeOwn;

  RemovedSites(NodeConfig config, Supplier<Topology> topology) {
    this.config = config;
    this.topology = topology;
  }

  List<String> toTell() {
    return config.isCoordinator() ? topology.get().siteList().removed() : List.of();
  }

  void onTold(String from, List<String> sites) {
    if (topology.get().coordinators().contains(from) && sites.contains(config.group().name())) {
      includeOwn = true;
    }
  }

  /** Any thread may ask. */
  boolean includeOwn() {
    return includeOwn;
  }
}
