package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.cli.client.Nodes;
import dev.insitu.host.config.Deployment;
import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.host.config.Endpoints;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.server.Node;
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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Each machine is an address of the loopback network. */
@EnabledOnOs(OS.LINUX)
@Tag("slow")
class DeploymentTokensTest {
  private final String network = "127.79." + ProcessHandle.current().pid() % 250 + ".";
  private final Map<String, Node> nodes = new HashMap<>();
  @TempDir Path root;

  @AfterEach
  void stop() {
    nodes.values().forEach(Node::close);
  }

  @BeforeEach
  void deploy() throws IOException {
    Path rules = Files.writeString(root.resolve("given.sql"), Calls.RULES);
    Path hosts =
        Files.writeString(
            root.resolve("hosts"), "site s0 @1 @2 @3\nteam west @4 @5 @6".replace("@", network));
    insitu("deploy", "--insecure", "--dir", root, "--rules", rules, hosts);
  }

  /** It can't know whether that token was revoked. */
  @Test
  void aNodeOnAnEmptyDiskTakesNoneBeforeItHasAskedItsPeers() throws Exception {
    start("c0");
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(new DeploymentFolder(root).url(endpointsOf("c0")) + "/metrics"))
            .header("Authorization", "Bearer " + config("c0").tokens().main())
            .version(HttpClient.Version.HTTP_1_1)
            .build();

    assertThat(
            HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body())
        .contains("which tokens were added or revoked");
  }

  @Test
  @Timeout(300)
  void aCoordinatorThatWasNotRestartedRevokesOneOfANewSite() throws Exception {
    for (String name : List.of("c0", "c1", "c2", "s0a", "s0b", "s0c")) {
      start(name);
    }
    Caller c0 =
        new Caller(
            config("c0").tokens().main(),
            List.of(new DeploymentFolder(root).url(endpointsOf("c0"))));
    c0.get("/v1/tokens");

    insitu("site", "add", "--dir", root, "s1", network + 1, network + 2, network + 3);
    nodes.remove("c2").close();
    start("c2");
    Caller.await(() -> c0.get("/v1/tokens").contains("deployment:s1:ingest"));

    assertThat(
            new Nodes(c0.urls(), c0.token(), null)
                .change("DELETE", "/v1/tokens/deployment:s1:ingest", "")
                .findValues("revoked_at"))
        .hasSize(1);
  }

  private NodeConfig config(String name) throws IOException {
    return NodeConfig.read(new DeploymentFolder(root).nodeFile(name));
  }

  private void start(String name) throws IOException {
    DeploymentFolder folder = new DeploymentFolder(root);
    folder.reroute(name, endpointsOf(name), Map.of());
    nodes.put(name, Node.start(config(name)));
  }

  private Endpoints endpointsOf(String name) throws IOException {
    return Deployment.read(new DeploymentFolder(root).deploymentFile()).addresses().get(name);
  }

  private static void insitu(Object... arguments) {
    Run run = Run.insitu(arguments);
    assertThat(run.exitCode()).as(run.err()).isZero();
  }
}
