package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.host.Folders;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.protocol.catalog.Plan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(400)
class EarlyDeletionTest {
  private static final List<String> COORDINATORS = List.of("c0", "c1", "c2");

  @Test
  void aRuleThatOnlyASiteStillHasIsNotCalledMissing(@TempDir Path root) throws Exception {
    Path folder = root.resolve("cluster");
    Path rules = Files.writeString(root.resolve("rules.sql"), Calls.RULES);
    try (LocalCluster nodes =
        LocalCluster.up(folder, new ClusterSpec(1, rules, Plan.ADAPTIVE), System.err::println)) {
      TestCluster cluster = new TestCluster(folder, nodes);
      restart(
          nodes,
          data ->
              assertThat(new ProcessBuilder("cp", "-a", data, data + ".copy").start().waitFor())
                  .isZero());
      Path rule =
          cluster.file(
              "late.sql",
              "CREATE RULE late ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= 9;");
      TestCluster.await(() -> cluster.attempt("rules", "put", rule).exitCode() == 0);
      nodes.cut("s0");
      restart(
          nodes,
          data -> {
            Folders.delete(Path.of(data));
            Files.move(Path.of(data + ".copy"), Path.of(data));
          });

      TestCluster.await(
          () -> cluster.attempt("rules", "delete", "late").err().contains("no site has told"));
      assertThat(cluster.attempt("rules", "delete", "late").err()).contains("no site has told");

      nodes.heal("s0");
      TestCluster.await(() -> cluster.attempt("rules", "list").out().contains("late"));
      cluster.run("rules", "delete", "late");
    }
  }

  private interface DiskChange {
    void make(String data) throws Exception;
  }

  private static void restart(LocalCluster nodes, DiskChange change) throws Exception {
    for (String name : COORDINATORS) {
      nodes.kill(name);
    }
    for (String name : COORDINATORS) {
      change.make(nodes.node(name).data());
    }
    for (String name : COORDINATORS) {
      nodes.start(name);
    }
    for (String name : COORDINATORS) {
      nodes.awaitReady(name);
    }
  }
}
