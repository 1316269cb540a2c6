package dev.insitu.server.runtime;

import dev.insitu.host.config.NodeConfig;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.cluster.Topology;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the coordinators that the deployment file lists, while the node runs. The locations and
 * the voters stay as they were at its start, and the alert log has the sites.
 */
final class MembershipWatcher {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipWatcher.class);

  private final NodeConfig config;
  private final Consumer<Topology> onChange;
  private final Consumer<Throwable> onRemoved;
  private volatile Topology listed;
  private Topology current;

  MembershipWatcher(NodeConfig config, Consumer<Topology> onChange, Consumer<Throwable> onRemoved) {
    this.config = config;
    this.onChange = onChange;
    this.onRemoved = onRemoved;
    this.listed = config.topology();
    this.current = listed;
  }

  /** Any thread may ask. */
  SiteList sitesInFile() {
    return listed.siteList();
  }

  /** It may read a file, so it needs a thread that can wait. */
  void poll() {
    Topology later = config.peers().topology().orElse(listed);
    boolean same =
        later.teams().equals(listed.teams()) && later.membership().equals(listed.membership());
    listed = later;
    if (same) {
      return;
    }
    if (!later.voters().equals(current.voters()) || !leads(later).equals(leads(current))) {
      LOG.error(
          "Keeping the known coordinators, as the deployment file has other voters or locations");
    } else if (config.isCoordinator() && !later.coordinators().contains(config.name())) {
      onRemoved.accept(
          new IllegalStateException(config.name() + " is no longer in the deployment, and stops"));
    } else {
      LOG.info("The coordinators are now {}", later.coordinators());
      current =
          new Topology(
              current.sites(),
              later.teams(),
              current.beatMs(),
              current.roster(),
              later.membership());
      onChange.accept(current);
    }
  }

  private static List<String> leads(Topology topology) {
    return topology.teams().stream().map(team -> team.members().get(0)).toList();
  }
}
