package dev.insitu.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.host.Folders;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.reference.Match;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * While calls come in, an operator takes a backup, undoes some slips with it, loses all the
 * coordinators' disks, and restores it through a failover.
 */
@Tag("slow")
class BackupTest {
  private static final String BARRED =
      "CREATE RULE barred_call ON calls PARTITION BY caller WITHIN 5 SECONDS WHERE caller IN LIST barred HAVING COUNT(*) >= %d";
  private static final int OLD_ALERTS = 300;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private final Calls calls = new Calls();
  private final AtomicBoolean calling = new AtomicBoolean(true);
  private TestCluster cluster;
  private Path backup;

  @Test
  @Timeout(600)
  void nothingThatABackupHoldsIsLostAndNoAlertIsMissedOrRepeated() throws Exception {
    backup = root.resolve("insitu.backup");
    ClusterSpec shape =
        new ClusterSpec(
            1, Files.writeString(root.resolve("rules.sql"), Calls.RULES), Plan.ADAPTIVE);
    try (LocalCluster processes =
        LocalCluster.up(root.resolve("cluster"), shape, System.err::println)) {
      cluster = new TestCluster(root.resolve("cluster"), processes);
      FutureTask<Void> load = new FutureTask<>(this::call);
      new Thread(load).start();
      try {
        work();
        List<String> configuration = configuration();
        List<JsonNode> read = cluster.run("alerts", "--json").lines();
        JsonNode contents = cluster.run("backup", backup, "--json").json();
        assertThat(contents).isEqualTo(Run.insitu("backup", "verify", backup, "--json").json());
        assertThat(contents.get("alert_records").asInt()).isGreaterThanOrEqualTo(read.size());

        undoSlips(configuration);
        cluster.run("backup", backup);
        List<JsonNode> audit = cluster.run("audit", "--json").lines();

        emptyTheCoordinators();
        restoreThroughAFailover();
        assertThat(configuration()).isEqualTo(configuration);
        assertThat(cluster.run("audit", "--json").lines()).containsAll(audit);
        assertThat(cluster.run("rules", "history", "barred_call", "--json").out()).contains(">= 7");
        assertThat(cluster.run("cases", "show", 1).out())
            .contains("closed as fraud", "a cloned SIM");
        assertNoOffsetIsReused(read);
        assertAnOverwriteOutdatesWhatASiteMayStillHold();
        restoreTheBackupOfAnotherClusterAndBuild();
      } finally {
        calling.set(false);
      }
      load.get();
      assertEachMatchHasOneAlertInOneCase();
    }
  }

  private @Nullable Void call() throws Exception {
    for (Caller site = site(); calling.get(); Thread.sleep(200)) {
      site.save(Stream.generate(calls::next).limit(100).collect(joining("\n")));
    }
    return null;
  }

  private void work() throws Exception {
    cluster.run(
        "lists",
        "put",
        "barred",
        cluster.file(
            "barred.txt",
            IntStream.range(0, 25_000).mapToObj(i -> "+1" + i).collect(joining("\n"))));
    cluster.run(
        "lists", "add", "barred", "\"a,b\";=1+1 č", "+2", "--reason", "by hand", "--for", "7d");
    cluster.run("rules", "put", cluster.file("barred.sql", BARRED.formatted(7)));
    cluster.run("rules", "put", cluster.file("barred.sql", BARRED.formatted(1)));
    cluster.run(
        "rules",
        "put",
        "--shadow",
        cluster.file("shadow.sql", Calls.RULES.replace(">= 4", ">= 3")));
    TestCluster.await(
        () ->
            !cluster.alerts("often").isEmpty()
                && !cluster.run("alerts", "--shadow", "--json").lines().isEmpty());
    cluster.run("cases", "close", 1, "fraud", "-m", "a cloned SIM");
  }

  private void undoSlips(List<String> configuration) throws Exception {
    cluster.run("rules", "delete", "barred_call");
    cluster.run("lists", "put", "barred", cluster.file("wrong.txt", "+9\n"));
    List<String> wrong = configuration();
    byte[] whole = Files.readAllBytes(backup);
    Run cut =
        cluster.attempt(
            "restore",
            "--overwrite",
            Files.write(root.resolve("cut"), Arrays.copyOf(whole, whole.length - 1)));
    assertThat(cut.exitCode()).isEqualTo(2);
    assertThat(cut.err()).contains("cut short");
    assertThat(configuration()).isEqualTo(wrong);

    JsonNode report = cluster.run("restore", backup, "--json").json();
    assertThat(report.at("/rules/barred_call").asText()).isEqualTo("restored");
    assertThat(report.at("/lists/barred").asText()).isEqualTo("kept");
    cluster.run("restore", "--overwrite", backup);
    assertThat(configuration()).isEqualTo(configuration);
    assertThat(cluster.run("alerts", "--json").out()).doesNotContain("\"gap\"");
  }

  private void emptyTheCoordinators() throws Exception {
    LocalCluster processes = cluster.processes();
    List<String> names = List.of("c0", "c1", "c2");
    for (String name : names) {
      processes.kill(name);
    }
    for (String name : names) {
      Folders.delete(Path.of(processes.node(name).data()));
      processes.start(name);
    }
    for (String name : names) {
      processes.awaitReady(name);
    }
  }

  private void restoreThroughAFailover() throws Exception {
    CompletableFuture<Run> restore =
        CompletableFuture.supplyAsync(() -> cluster.run("restore", backup));
    TestCluster.await(() -> restore.isDone() || cluster.run("audit").out().contains("restore"));
    cluster.processes().kill("c0");
    restore.get();
  }

  private void assertNoOffsetIsReused(List<JsonNode> read) throws IOException {
    for (JsonNode record : cluster.run("alerts", "--json").lines()) {
      long offset = record.get("offset").asLong();
      assertThat(offset >= read.size() || record.equals(read.get((int) offset)))
          .as("%s", record)
          .isTrue();
    }
    assertThat(cluster.run("alerts", "--from", read.size(), "--json").out()).contains("\"gap\"");
  }

  private void assertAnOverwriteOutdatesWhatASiteMayStillHold() throws IOException {
    List<String> configuration = configuration();
    long restoredMs = changedMsOfTheList();

    cluster.run("restore", "--overwrite", backup);

    assertThat(changedMsOfTheList()).isGreaterThan(restoredMs);
    assertThat(configuration()).isEqualTo(configuration);
  }

  private long changedMsOfTheList() throws IOException {
    return cluster.run("lists", "show", "barred", "--json").json().required("changed_at").asLong();
  }

  /** The golden file never changes. */
  private void restoreTheBackupOfAnotherClusterAndBuild() throws IOException {
    String golden = "src/test/golden/level-10.backup";
    cluster.run("restore", golden);
    assertThat(cluster.alerts("large_payment"))
        .filteredOn(record -> record.has("id"))
        .hasSize(OLD_ALERTS)
        .allMatch(alert -> alert.at("/events/0/account").equals(alert.get("key")));
    assertThat(cluster.run("cases", "precision").out())
        .containsPattern("large_payment +98 +1 +1 +50.0%");
    assertThat(cluster.run("lists", "show", "trusted", "a-bank").out()).contains("our own");
    assertThat(
            cluster
                .run("lists", "show", "trusted", "--json")
                .json()
                .required("changed_at")
                .asLong())
        .as("a newer backup must not take the restored list for a later change")
        .isLessThan(
            Run.insitu("backup", "verify", golden, "--json").json().required("taken_at").asLong());
    assertThat(cluster.run("rules", "list", "--shadow").out()).contains("large_payment");
  }

  private void assertEachMatchHasOneAlertInOneCase() throws Exception {
    List<Match> matches = Calls.matches(Map.of("s0", site().events()));
    Callable<List<JsonNode>> alerts =
        () -> cluster.alerts("often").stream().filter(record -> record.has("id")).toList();
    TestCluster.await(() -> alerts.call().size() >= matches.size());
    Calls.assertAlertedOnce(matches, alerts.call());
    assertThat(
            cluster.run("cases", "--rule", "often", "--status", "all", "--json").lines().stream()
                .mapToInt(one -> one.get("alerts").asInt())
                .sum())
        .isEqualTo(matches.size());
  }

  /** The texts of the rules and the shadows, and the list's entries. */
  private List<String> configuration() throws IOException {
    List<String> parts =
        new ArrayList<>(cluster.run("rules", "list", "--json").json().findValuesAsText("text"));
    parts.addAll(
        cluster.run("rules", "list", "--shadow", "--json").json().findValuesAsText("text"));
    for (JsonNode entry : cluster.run("lists", "show", "barred", "--entries", "--json").lines()) {
      parts.add(((ObjectNode) entry).retain("entry", "reason", "expires_at").toString());
    }
    return parts.stream().sorted().toList();
  }

  private Caller site() throws IOException {
    return new Caller(
        cluster.processes().token(),
        cluster.processes().nodes().stream()
            .filter(node -> node.role().equals("site"))
            .map(LocalNode::url)
            .toList());
  }
}
