package dev.insitu.node.config;

/** Where this node reaches the others. Ask again for each dial, since a node may have moved. */
@FunctionalInterface
public interface AddressBook {
  /** The addresses of a node of the topology. It may read a file. Safe for concurrent use. */
  Endpoints of(String node);
}
