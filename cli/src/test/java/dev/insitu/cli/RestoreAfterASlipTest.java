package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.protocol.catalog.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Backups and restores on one cluster that has lost no disk. */
@Tag("slow")
@Timeout(300)
class RestoreAfterASlipTest {
  private static TestCluster cluster;
  private static Path rules;
  private static Path backup;

  @BeforeAll
  static void start(@TempDir Path root) throws IOException {
    rules = Files.writeString(root.resolve("rules.sql"), Calls.RULES);
    backup = root.resolve("insitu.backup");
    Path folder = root.resolve("cluster");
    cluster =
        new TestCluster(
            folder,
            LocalCluster.up(folder, new ClusterSpec(1, rules, Plan.ADAPTIVE), System.err::println));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.processes().close();
  }

  /** A follower can learn that its record is confirmed before it has applied that record. */
  @Test
  void aBackupFromAnyCoordinatorHoldsItsOwnAuditRecord() throws IOException {
    Path token = cluster.file("token", cluster.processes().token());
    for (int round = 0; round < 30; round++) {
      String url = cluster.processes().node("c" + round % 3).url();
      JsonNode contents =
          Run.insitu("backup", backup, "--json", "--url", url, "--token-file", token).json();

      assertThat(cluster.run("audit", "--json").lines())
          .hasSize(contents.required("audit_records").asInt());
    }
  }

  @Test
  void aShadowComesBackThoughTheStartingRuleHasItsText() throws IOException {
    cluster.run("rules", "put", "--shadow", rules);
    cluster.run("backup", backup);
    cluster.run("rules", "delete", "--shadow", "often");

    cluster.run("restore", backup);

    assertThat(cluster.run("rules", "list", "--shadow").out()).contains("often");
  }

  @Test
  void aLaterChangeOfOnlyAnExpiryIsKeptUnlessItIsOverwritten() throws IOException {
    cluster.run("lists", "put", "barred", cluster.file("barred.txt", "bruno\n"));
    cluster.run("lists", "add", "barred", "ana", "--for", "7d");
    cluster.run("backup", backup);
    cluster.run("lists", "add", "barred", "ana");
    cluster.run("lists", "add", "barred", "bruno", "--for", "7d");

    assertThat(cluster.run("restore", backup, "--json").json().at("/lists/barred").asText())
        .isEqualTo("kept");
    assertThat(expires("ana")).isFalse();
    assertThat(expires("bruno")).isTrue();

    cluster.run("restore", backup, "--overwrite");
    assertThat(expires("ana")).isTrue();
    assertThat(expires("bruno")).isFalse();
    assertThat(cluster.run("restore", backup, "--json").json().at("/lists/barred").asText())
        .isEqualTo("present");
  }

  @Test
  void aRestoredRuleGivesWayToALaterBackupsButAUsersDoesNot() throws IOException {
    Path later = backup.resolveSibling("later.backup");
    putRuleWith(71);
    cluster.run("backup", backup);
    putRuleWith(72);
    cluster.run("backup", later);
    cluster.run("rules", "delete", "dated");

    assertThat(outcomeOf(backup)).isEqualTo("restored");
    assertThat(outcomeOf(later)).isEqualTo("restored");
    assertThat(outcomeOf(backup)).isEqualTo("kept");
    assertThat(cluster.run("rules", "get", "dated").out()).contains(">= 72");
    putRuleWith(71);
    assertThat(outcomeOf(backup)).isEqualTo("present");
    assertThat(outcomeOf(later)).isEqualTo("kept");
  }

  private static void putRuleWith(int count) throws IOException {
    String text =
        "CREATE RULE dated ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= %d WITH PROBABILITY >= 1;";
    cluster.run("rules", "put", cluster.file("dated.sql", text.formatted(count)));
  }

  private static String outcomeOf(Path file) throws IOException {
    return cluster.run("restore", file, "--json").json().at("/rules/dated").asText();
  }

  private static boolean expires(String entry) throws IOException {
    return cluster.run("lists", "show", "barred", entry, "--json").json().hasNonNull("expires_at");
  }
}
