package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.protocol.catalog.Plan;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client that a generator makes of the OpenAPI file, on real processes. */
@Tag("slow")
class GeneratedClientTest {
  private static final String RULES =
      "CREATE STREAM calls (caller TEXT, duration INT, premium UNCERTAIN BOOLEAN); CREATE LIST barred;";

  @Test
  @Timeout(600)
  void postsEventsPutsARuleAndReadsItsAlert(@TempDir Path root) throws Exception {
    ClusterSpec shape =
        new ClusterSpec(1, Files.writeString(root.resolve("rules.sql"), RULES), Plan.ADAPTIVE);
    try (LocalCluster unused =
        LocalCluster.up(root.resolve("cluster"), shape, System.err::println)) {
      Process script =
          new ProcessBuilder(
                  "../tools/test-generated-client", root.resolve("cluster/cluster.json").toString())
              .redirectErrorStream(true)
              .start();
      String output = new String(script.getInputStream().readAllBytes(), UTF_8);

      assertThat(script.waitFor()).as(output).isZero();
    }
  }
}
