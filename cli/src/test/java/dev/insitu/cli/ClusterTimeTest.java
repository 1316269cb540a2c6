package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.Daemon;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.protocol.catalog.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The cluster is founded on this machine's clock, so cluster time can be held against that. */
@EnabledOnOs(OS.LINUX)
@Tag("slow")
class ClusterTimeTest {
  private static final List<String> MEMBERS = List.of("s0a", "s0b", "s0c");
  private static final long TOLERANCE_MS = 1_000;
  private static final String CALL =
      """
      {"caller": "+1", "callee": "+2", "duration": 1, "premium": false, "abroad": false}""";

  private final List<Daemon> restarted = new ArrayList<>();

  @AfterEach
  void stop() throws IOException {
    for (Daemon member : restarted) {
      member.kill();
    }
  }

  @Test
  @Timeout(300)
  void aSiteThatRestartsAloneWithItsWallClocksSetKeepsClusterTime(@TempDir Path folder)
      throws Exception {
    ClusterSpec spec = new ClusterSpec(1, TestCluster.RULES, Plan.ADAPTIVE);
    try (LocalCluster cluster = LocalCluster.up(folder, spec, System.err::println)) {
      List<String> urls = new ArrayList<>();
      for (String member : MEMBERS) {
        urls.add(cluster.node(member).url());
        Path memory = Path.of(cluster.node(member).data().toString(), "clock");
        Caller.await(() -> memory.toFile().length() > 0);
      }
      for (var node : cluster.nodes()) {
        cluster.kill(node.name());
      }
      for (String member : MEMBERS) {
        restarted.add(
            Daemon.start(
                folder.resolve(member + ".log"),
                List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
                Insitu.class.getName(),
                "node",
                "--config=" + new DeploymentFolder(folder).nodeFile(member),
                "--clock-error=" + (8_000 + 2_000 * restarted.size())));
      }

      Caller site = new Caller(cluster.token(), urls);
      site.get("/ready");
      long beforeMs = System.currentTimeMillis() - TOLERANCE_MS;
      site.save(CALL);
      long afterMs = System.currentTimeMillis() + TOLERANCE_MS;
      JsonNode event = site.events().get(0);
      assertThat(event.get("time").asLong()).isBetween(beforeMs, afterMs);
      assertThat(event.get("saved_at").asLong()).isBetween(beforeMs, afterMs);
    }
  }
}
