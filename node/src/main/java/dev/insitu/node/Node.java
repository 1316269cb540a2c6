package dev.insitu.node;

import dev.insitu.node.chassis.Chassis;
import dev.insitu.node.config.NodeConfig;
import dev.insitu.node.coordinator.CoordinatorNode;
import dev.insitu.node.site.SiteNode;
import java.io.IOException;
import java.time.Clock;
import java.util.concurrent.CompletableFuture;

/** One running process of a cluster: a member of a site, or a coordinator. */
public final class Node implements AutoCloseable {
  private final Chassis chassis;

  private Node(Chassis chassis) {
    this.chassis = chassis;
  }

  /**
   * Starts a node, without waiting for it to be ready.
   *
   * @throws IOException with a message for the operator, if a file or an address can't be used
   */
  public static Node start(NodeConfig config) throws IOException {
    return start(config, Clock.systemUTC());
  }

  /** Starts a node on a machine whose wall clock is this one. */
  public static Node start(NodeConfig config, Clock wall) throws IOException {
    DataFormat.claim(config.data());
    Chassis chassis = new Chassis(config, wall);
    try {
      chassis.start(config.isCoordinator() ? new CoordinatorNode(chassis) : new SiteNode(chassis));
    } catch (IOException | RuntimeException failure) {
      chassis.close();
      throw failure;
    }
    return new Node(chassis);
  }

  /** Completes once the node is closed. If it fails, the process must end and start anew. */
  public CompletableFuture<Void> end() {
    return chassis.core().end().copy();
  }

  @Override
  public void close() {
    chassis.close();
  }
}
