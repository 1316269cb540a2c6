package dev.insitu.api.health;

import dev.insitu.protocol.message.NodeStatus;
import dev.insitu.transport.CertificateCheck;
import java.time.Clock;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's account of itself, so that {@code /ready}, its log and {@code status} agree. */
public final class NodeHealth {
  private static final Logger LOG = LoggerFactory.getLogger(NodeHealth.class);

  private final String node;
  private final Supplier<CertificateCheck> certificate;
  private final Clock wall;
  private final Supplier<Optional<String>> obstacle;
  private final Supplier<Optional<String>> warning;
  private NodeStatus logged;

  /**
   * Judges a node by these sources.
   *
   * @param obstacle why the node can't do its work now; any thread may ask
   * @param warning what needs attention although it can; only the core thread asks
   */
  public NodeHealth(
      String node,
      Supplier<CertificateCheck> certificate,
      Clock wall,
      Supplier<Optional<String>> obstacle,
      Supplier<Optional<String>> warning) {
    this.node = node;
    this.certificate = certificate;
    this.wall = wall;
    this.obstacle = obstacle;
    this.warning = warning;
    this.logged = new NodeStatus(node, NodeStatus.State.NO_ANSWER, "");
  }

  /**
   * Safe for concurrent use. A bad certificate alone leaves the node ready, because its open
   * connections go on working, and all certificates of a cluster expire together. But once the node
   * is not ready, the certificate is the likely cause.
   */
  public Optional<String> whyNotReady() {
    return obstacle.get().map(reason -> certificate.get().problem(wall.instant()).orElse(reason));
  }

  /** For the core thread. */
  public NodeStatus status() {
    return whyNotReady()
        .map(reason -> new NodeStatus(node, NodeStatus.State.NOT_READY, reason))
        .orElseGet(
            () ->
                new NodeStatus(
                    node,
                    NodeStatus.State.READY,
                    certificate.get().problem(wall.instant()).or(warning).orElse("")));
  }

  /** For the core thread, now and then. */
  public void logChange() {
    NodeStatus status = status();
    if (status.equals(logged)) {
      return;
    }
    logged = status;
    if (status.state() != NodeStatus.State.READY) {
      LOG.warn("This node is not ready: {}", status.detail());
    } else if (status.detail().isEmpty()) {
      LOG.info("This node is ready");
    } else {
      LOG.warn("This node is ready, but {}", status.detail());
    }
  }
}
