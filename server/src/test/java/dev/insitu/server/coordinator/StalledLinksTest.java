package dev.insitu.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.host.config.Endpoints;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.host.config.PortBlocks;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.server.runtime.NodeRuntime;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three real coordinators in one location. Their site is never started. */
class StalledLinksTest {
  private static final List<String> TEAM = List.of("x", "y", "z");

  private final List<NodeRuntime> started = new ArrayList<>();
  private final List<CoordinatorNode> nodes = new ArrayList<>();
  private final CompletableFuture<Void> release = new CompletableFuture<>();

  @AfterEach
  void stop() {
    release.complete(null);
    started.forEach(NodeRuntime::close);
  }

  @Test
  void aCoordinatorThatIsNotReadingItsLinksTakesNoNeighbourForDead(@TempDir Path root)
      throws Exception {
    start(root);
    CoordinatorNode node = nodes.get(0);
    CompletableFuture<Void> stalled = new CompletableFuture<>();
    started
        .get(0)
        .links()
        .repeat(
            Timeouts.HEARTBEAT_INTERVAL_MS,
            () -> {
              if (node.view().assignment().members().containsAll(TEAM) && stalled.complete(null)) {
                release.join();
              }
            });
    stalled.get(2, TimeUnit.MINUTES);

    Thread.sleep(Timeouts.SESSION_TIMEOUT_MS * 8);

    assertThat(node.view().assignment().members()).containsAll(TEAM);
  }

  private void start(Path root) throws Exception {
    Map<String, Endpoints> addresses = new HashMap<>();
    for (String name : List.of("a", "b", "c", "x", "y", "z")) {
      addresses.put(name, PortBlocks.nextEndpoints());
    }
    DeploymentFolder folder = new DeploymentFolder(root);
    folder.create(
        Files.writeString(
            root.resolve("given.sql"),
            """
                CREATE STREAM calls (caller TEXT);
                CREATE RULE busy ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) > 9;
                """),
        Plan.ADAPTIVE,
        new Topology(
            List.of(new Topology.Group("s0", List.of("a", "b", "c"))),
            List.of(new Topology.Group("west", TEAM)),
            Topology.DEFAULT_BEAT_MS),
        addresses);
    for (String name : TEAM) {
      NodeConfig config = NodeConfig.read(folder.nodeFile(name));
      Files.createDirectories(config.data());
      NodeRuntime runtime = new NodeRuntime(config, Clock.systemUTC());
      started.add(runtime);
      CoordinatorNode node = new CoordinatorNode(runtime);
      nodes.add(node);
      runtime.start(node);
    }
  }
}
