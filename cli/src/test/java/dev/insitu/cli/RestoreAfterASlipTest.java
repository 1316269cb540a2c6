package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.api.backup.BackupReader;
import dev.insitu.api.backup.BackupWriter;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Query;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.ListEntry;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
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

  @Test
  void whatAnOverwritePutsIsAUsersChange() throws IOException {
    Path later = backup.resolveSibling("after-overwritten.backup");
    putRuleWith(81);
    cluster.run("backup", backup);
    putRuleWith(82);
    cluster.run("backup", later);
    cluster.run("rules", "delete", "dated");

    assertThat(outcomeOf(backup, "--overwrite")).isEqualTo("restored");
    assertThat(outcomeOf(later)).isEqualTo("kept");

    cluster.run("rules", "delete", "dated");
    assertThat(outcomeOf(backup)).isEqualTo("restored");
    assertThat(outcomeOf(backup, "--overwrite")).isEqualTo("present");
    assertThat(outcomeOf(later)).isEqualTo("kept");
  }

  @Test
  void anEntryThatHasExpiredSinceAnInterruptedRestoreDoesNotStay() throws Exception {
    Path interrupted = backup.resolveSibling("interrupted.backup");
    Path brief = cluster.file("brief.txt", "ana\nbruno\n");
    cluster.run("lists", "put", "brief", brief);
    cluster.run("backup", interrupted);
    // What a restore leaves that has put the entries back, and none of their expiries.
    Nodes coordinator =
        new Nodes(List.of(cluster.processes().node("c0").url()), cluster.processes().token(), null);
    long changedMs = coordinator.get("/v1/lists/brief").get("changed_at").asLong();
    coordinator.upload("/v1/lists/brief", Query.NONE.with("changed_at", changedMs), brief);
    cluster.run("lists", "add", "brief", "later");

    cluster.run("restore", withAnaExpired(interrupted));

    TestCluster.await(() -> coordinator.get("/v1/lists/brief").get("size").asInt() == 2);
    assertThat(coordinator.get("/v1/lists/brief?limit=9").findValuesAsText("entry"))
        .containsExactly("bruno", "later");
  }

  /** No test waits for an expiry that must not come before the backup is taken. */
  private static Path withAnaExpired(Path file) throws IOException {
    Path copy = file.resolveSibling("expired.backup");
    ListEntry ana = ListEntry.newBuilder().setText("ana").setPresent(true).setExpiresMs(1).build();
    try (BackupReader reader = new BackupReader(file);
        OutputStream out = Files.newOutputStream(copy)) {
      BackupWriter writer = new BackupWriter();
      BackupPiece.Builder piece;
      do {
        piece = reader.next().toBuilder();
        if (piece.getList().getName().equals("brief")) {
          piece.getListBuilder().addAnnotated(ana);
        }
        out.write(writer.encode(piece.build()));
      } while (!piece.hasEnd());
    }
    return copy;
  }

  private static void putRuleWith(int count) throws IOException {
    String text =
        "CREATE RULE dated ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= %d WITH PROBABILITY >= 1;";
    cluster.run("rules", "put", cluster.file("dated.sql", text.formatted(count)));
  }

  private static String outcomeOf(Path file, String... options) throws IOException {
    Object[] words =
        Stream.concat(Stream.of("restore", file, "--json"), Stream.of(options)).toArray();
    return cluster.run(words).json().at("/rules/dated").asText();
  }

  private static boolean expires(String entry) throws IOException {
    return cluster.run("lists", "show", "barred", entry, "--json").json().hasNonNull("expires_at");
  }
}
