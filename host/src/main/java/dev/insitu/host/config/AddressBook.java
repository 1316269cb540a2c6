package dev.insitu.host.config;

import dev.insitu.protocol.cluster.Topology;
import java.time.Instant;
import java.util.Optional;

/** Where this node reaches the others. Ask again for each dial, since a node may have moved. */
@FunctionalInterface
public interface AddressBook {
  /** The addresses of a node of the topology. It may read a file. Safe for concurrent use. */
  Endpoints of(String node);

  /** The topology as it is listed now, if that can change. It may read a file. */
  default Optional<Topology> topology() {
    return Optional.empty();
  }

  /**
   * A certificate of this node that is dated before this instant has been replaced. It never waits
   * for a file.
   */
  default Instant certifiedFrom(String node) {
    return Instant.MIN;
  }
}
