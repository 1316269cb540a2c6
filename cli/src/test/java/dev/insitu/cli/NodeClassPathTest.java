package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher starts a node without the lab and the reference. */
class NodeClassPathTest {
  @Test
  void aNodeReadsItsFileWithoutThem(@TempDir Path folder) throws Exception {
    List<String> all =
        Arrays.asList(System.getProperty("java.class.path").split(File.pathSeparator));
    List<String> kept =
        all.stream()
            .filter(entry -> !entry.matches(".*[/-](lab|reference)(/target/|-\\d).*"))
            .toList();
    assertThat(kept).hasSize(all.size() - 2);

    Path config = Files.writeString(folder.resolve("node.json"), "{}");
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                String.join(File.pathSeparator, kept),
                Insitu.class.getName(),
                "node",
                "--config",
                config.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(node.getInputStream().readAllBytes(), UTF_8)).contains("node.json");
    assertThat(node.waitFor()).isEqualTo(Failures.BAD_INPUT);
  }
}
