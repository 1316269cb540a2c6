package dev.insitu.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.host.config.Deployment;
import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.host.config.Endpoints;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.host.config.PortBlocks;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.cluster.Topology.Group;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The site s1 runs on after its removal, and the new deployment file reaches only one node. */
@Timeout(90)
class SiteRemovalTest {
  private static final String EVENTS = "/v1/streams/calls/events";
  private static final String OLD_FILE = "old.json";
  private static final String NEW_FILE = "deployment.json";

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<String, Node> nodes = new HashMap<>();
  private DeploymentFolder folder;
  private Deployment deployment;

  @BeforeEach
  void startCluster(@TempDir Path root) throws Exception {
    Topology topology =
        new Topology(
            List.of(new Group("s0", List.of("s0a")), new Group("s1", List.of("s1a"))),
            List.of(new Group("west", List.of("c0"))),
            Topology.DEFAULT_BEAT_MS);
    Map<String, Endpoints> addresses = new HashMap<>();
    for (String name : List.of("s0a", "s1a", "c0")) {
      addresses.put(name, PortBlocks.nextEndpoints());
    }
    Path rules = Files.writeString(root.resolve("given.sql"), "CREATE STREAM calls (caller TEXT);");
    folder = new DeploymentFolder(root);
    deployment = folder.create(rules, Plan.ADAPTIVE, topology, addresses);
    Files.copy(folder.deploymentFile(), root.resolve(OLD_FILE));
    folder.save(deployment.withoutSite("s1"));
    restart("c0", OLD_FILE);
    restart("s1a", OLD_FILE);
    await("s1a", "POST", EVENTS, "saved_at");
  }

  @AfterEach
  void stopCluster() {
    nodes.values().forEach(Node::close);
  }

  @Test
  void theCoordinatorsTellTheSiteAndAnOldFileDoesNotBringItBack() throws Exception {
    restart("c0", NEW_FILE);
    await("c0", "GET", "/v1/alerts", "gap");
    assertThatSiteRefusesEvents();

    restart("c0", OLD_FILE);
    await("c0", "GET", "/v1/nodes", "its deployment file is behind");
    assertThatSiteRefusesEvents();
  }

  @Test
  void theSiteFindsOutFromItsOwnFile() throws Exception {
    Files.write(folder.root().resolve(OLD_FILE), Files.readAllBytes(folder.deploymentFile()));

    assertThatSiteRefusesEvents();
    await("c0", "GET", "/v1/nodes", "has yet to take up");
  }

  private void assertThatSiteRefusesEvents() throws Exception {
    await("s1a", "GET", "/ready", "s1 has been removed");
    assertThat(call("s1a", "POST", EVENTS).statusCode()).isEqualTo(503);
    assertThat(call("s1a", "GET", EVENTS).body()).contains("ana");
  }

  private void restart(String name, String deploymentFile) throws IOException {
    if (nodes.containsKey(name)) {
      nodes.remove(name).close();
    }
    Path file = folder.nodeFile(name);
    String settings = Files.readString(file);
    Files.writeString(file, settings.replaceAll(OLD_FILE + "|" + NEW_FILE, deploymentFile));
    nodes.put(name, Node.start(NodeConfig.read(file)));
  }

  private void await(String node, String method, String path, String answer) throws Exception {
    while (!call(node, method, path).body().contains(answer)) {
      Thread.sleep(50);
    }
  }

  private HttpResponse<String> call(String node, String method, String path) throws Exception {
    String body = method.equals("POST") ? "caller\nana" : "";
    return http.send(
        HttpRequest.newBuilder(URI.create("http://" + deployment.endpointsOf(node).http() + path))
            .header("Authorization", "Bearer " + deployment.tokens().main())
            .header("Content-Type", "text/csv")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
