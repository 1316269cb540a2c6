package dev.insitu.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.host.config.Deployment;
import dev.insitu.host.config.Endpoints;
import java.io.IOException;
import java.util.Objects;

/**
 * Adds and removes the coordinators of a running local cluster, in the steps that an operator
 * takes.
 */
public record CoordinatorChanges(LocalCluster cluster) {
  /** Returns the name of the new coordinator, once it is ready. */
  public String add(String location) throws IOException {
    String name =
        cluster.locked(
            () -> {
              Deployment before = deployment();
              String added = before.nextCoordinator();
              // This refuses an unknown location before the network hears of it.
              before.topology().adding(added, location);
              WideArea.Wiring wiring = cluster.wiring(added + "@" + location);
              Endpoints own = Objects.requireNonNull(wiring.addresses().get(added));
              Deployment after = before.withCoordinator(added, location, own);
              cluster.folder().enrol(added, after);
              save(after, wiring);
              return added;
            });
    cluster.start(name);
    cluster.awaitReady(name);
    return name;
  }

  public void remove(String name) throws IOException {
    cluster.locked(
        () -> {
          cluster.folder().save(deployment().draining(name));
          return name;
        });
    LocalNode node = cluster.node(name);
    String token = cluster.token();
    Daemon process = cluster.process(name);
    if (!Patience.await(
        LocalCluster.READY_LIMIT_MS, () -> !process.isRunning() || isDrained(node, token))) {
      throw new IOException(name + " is still draining; is any other member of its team running?");
    }
    process.kill();
    cluster.locked(
        () -> {
          save(deployment().withoutCoordinator(name), cluster.wiring("all"));
          return name;
        });
  }

  private static boolean isDrained(LocalNode node, String token) {
    try {
      return new String(LocalCluster.get(node.url() + "/metrics", token), UTF_8)
          .contains("\ninsitu_coordinator_drained 1");
    } catch (IOException silent) {
      return false;
    }
  }

  private Deployment deployment() throws IOException {
    return Deployment.read(cluster.folder().deploymentFile());
  }

  /** The shared file comes last, since it is what makes the nodes read their own again. */
  private void save(Deployment after, WideArea.Wiring wiring) throws IOException {
    cluster.list(ClusterSetup.wire(cluster.folder(), after, wiring));
    cluster.folder().save(after);
  }
}
