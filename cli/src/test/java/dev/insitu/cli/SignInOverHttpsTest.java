package dev.insitu.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.cli.client.Nodes;
import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.host.config.HostList;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.protocol.catalog.Plan;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(600)
class SignInOverHttpsTest {
  @TempDir Path root;

  @Test
  void theConsoleSignsInAndRenewsThroughAFailureOfTheProvider() throws Exception {
    DeploymentFolder certified = deploymentWithCertificates();
    Path folder = root.resolve("cluster");
    ClusterSpec spec = new ClusterSpec(1, TestCluster.RULES, Plan.ADAPTIVE);
    try (SignInTour signIn = new SignInTour();
        LocalCluster processes = LocalCluster.prepare(folder, spec, System.err::println)) {
      File file = new DeploymentFolder(folder).nodeFile("c0").toFile();
      ObjectNode settings =
          ((ObjectNode) Output.JSON.readTree(file)).set("oidc", signIn.settings());
      settings
          .putObject("https")
          .put("certificate", certified.nodeFile("c0").resolveSibling("https.pem").toString())
          .put("key", certified.nodeFile("c0").resolveSibling("https.key").toString());
      Output.JSON.writeValue(file, settings);
      for (LocalNode node : processes.nodes()) {
        processes.start(node.name());
      }
      String url = processes.node("c0").url().replace("http:", "https:");
      Nodes coordinator = new Nodes(List.of(url), processes.token(), certified.httpsAuthority());
      while (!serves(coordinator)) {
        Thread.sleep(250);
      }

      signIn.renewThroughAFailure(url);
      signIn.reloadAndCopyTheTab(url);
    }
  }

  private DeploymentFolder deploymentWithCertificates() throws IOException {
    HostList hosts =
        new HostList(
            Files.writeString(root.resolve("hosts"), "site s0 a b c\nteam west 127.0.0.1"));
    DeploymentFolder folder = new DeploymentFolder(Files.createDirectory(root.resolve("other")));
    folder.createGuarded(TestCluster.RULES, Plan.EVEN, hosts.topology(500, 0), hosts.addresses());
    return folder;
  }

  private static boolean serves(Nodes coordinator) throws InterruptedException {
    try {
      return coordinator.get("/v1/sign-in").has("issuer")
          && coordinator.get("/v1/rules").has("rules");
    } catch (IOException starting) {
      System.err.println(starting.getMessage());
      return false;
    }
  }
}
