package dev.insitu.server;

import static dev.insitu.alertlog.store.KeyValueStore.Table.ENTRIES;
import static dev.insitu.alertlog.store.KeyValueStore.Table.RECORDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.host.config.Deployment;
import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.host.config.Endpoints;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.host.config.PortBlocks;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.cluster.Topology.Group;
import dev.insitu.replication.disk.LogFolder;
import dev.insitu.replication.jraft.LatestSnapshot;
import dev.insitu.replication.transfer.ListedFile;
import dev.insitu.server.alertlog.RocksDbStore;
import dev.insitu.server.runtime.NodeRuntime;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three voters and a mirror, of which one starts with sound files that hold another log. */
@Timeout(180)
@Tag("slow")
class DivergenceTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "x", "y", "z", "mirror");
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT);
      CREATE RULE each ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= 1;
      """;
  private static final List<String> KEYS = List.of("k0", "k1", "k2");

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<String, Node> nodes = new HashMap<>();
  @TempDir Path root;
  private DeploymentFolder folder;
  private Deployment deployment;

  @BeforeEach
  void raiseAlerts() throws Exception {
    List<Group> teams =
        List.of(
            new Group("x", List.of("x")),
            new Group("y", List.of("y")),
            new Group("z", List.of("z", "mirror")));
    Topology topology =
        new Topology(
            List.of(new Group("s0", NAMES.subList(0, 3))), teams, Topology.DEFAULT_BEAT_MS);
    Map<String, Endpoints> addresses = new HashMap<>();
    for (String name : NAMES) {
      addresses.put(name, PortBlocks.nextEndpoints());
    }
    folder = new DeploymentFolder(root);
    deployment =
        folder.create(
            Files.writeString(root.resolve("given.sql"), RULES),
            Plan.ADAPTIVE,
            topology,
            addresses);
    for (String name : NAMES) {
      start(name);
    }
    for (String key : KEYS) {
      call("a", "POST", "/v1/streams/calls/events", "caller\n" + key);
      for (String name : NAMES.subList(3, 7)) {
        while (!keysAt(name).contains(key)) {
          Thread.sleep(50);
        }
      }
    }
  }

  @AfterEach
  void stopCluster() {
    nodes.values().forEach(Node::close);
  }

  @Test
  void aVoterAndAMirrorWhoseRecordsDifferRebuildTheirStoresAndNoOtherDoes() throws Exception {
    Map<String, NodeRuntime> sound = Map.of("y", runOf("y"), "z", runOf("z"));
    while (snapshotFilesOf("x").isEmpty()) {
      runOf("x").log().snapshot();
      Thread.sleep(50);
    }
    nodes.remove("x").close();
    nodes.remove("mirror").close();
    swapFirstRecordsInSnapshotOf("x");
    changeStoreOfMirror(DivergenceTest::swapFirstRecords);

    for (String name : List.of("x", "mirror")) {
      start(name);
      NodeRuntime wrong = runOf(name);
      while (wrong.diskFailure().isEmpty()) {
        Thread.sleep(50);
      }
      assertThat(wrong.diskFailure().orElseThrow()).contains("offset 0 to 2 differ");
      assertThat(keysAt(name)).isEqualTo(KEYS);
    }
    sound.forEach((name, run) -> assertThat(runOf(name)).isSameAs(run));
  }

  @Test
  void aMirrorWithAnotherHistoryFetchesAVotersOwnSnapshot() throws Exception {
    nodes.remove("mirror").close();
    changeStoreOfMirror(
        (store, batch) -> {
          swapFirstRecords(store, batch);
          store.scan(
              ENTRIES,
              Rows.of(0),
              Rows.of(Long.MAX_VALUE),
              (index, row) -> {
                int sizeAt = row.length - Long.BYTES;
                batch.put(ENTRIES, index, Rows.of(Arrays.copyOf(row, sizeAt), 1));
                return true;
              });
        });
    assertThat(snapshotFilesOf("z")).isEmpty();
    start("mirror");

    assertThat(keysAt("mirror")).isEqualTo(KEYS);
    assertThat(folder.data("mirror").resolve("alerts/live").resolve(ListedFile.MANIFEST)).exists();
    while (Files.exists(folder.data("mirror").resolve("alerts/fetched"))) {
      Thread.sleep(50);
    }
  }

  private interface Change {
    void add(KeyValueStore store, KeyValueStore.Batch batch);

    default void make(KeyValueStore store) {
      KeyValueStore.Batch batch = new KeyValueStore.Batch();
      add(store, batch);
      store.write(batch);
    }
  }

  /** The last record and its checksum stay as they are. */
  private static void swapFirstRecords(KeyValueStore store, KeyValueStore.Batch batch) {
    for (int offset = 0; offset < 2; offset++) {
      batch.put(
          RECORDS,
          Rows.of(offset),
          Objects.requireNonNull(store.get(RECORDS, Rows.of(1 - offset))));
    }
  }

  private void changeStoreOfMirror(Change change) throws IOException {
    try (RocksDbStore store = new RocksDbStore(folder.data("mirror").resolve("alerts"), true)) {
      change.make(store);
    }
  }

  private void swapFirstRecordsInSnapshotOf(String voter) throws IOException {
    List<Path> files = snapshotFilesOf(voter);
    Path snapshot = files.get(0).getParent();
    Path manifest = snapshot.resolve(ListedFile.MANIFEST);
    Path changed = Files.createDirectory(root.resolve("changed"));
    try (RocksDbStore store = new RocksDbStore(root.resolve("scratch"), false)) {
      store.loadSnapshot(snapshot);
      ((Change) DivergenceTest::swapFirstRecords).make(store);
      store.saveSnapshot(changed);
    }
    for (Path file : files) {
      Files.delete(file);
    }
    List<String> lines = new ArrayList<>(Files.readAllLines(manifest).subList(0, 1));
    for (Path file : LogFolder.list(changed)) {
      lines.add(ListedFile.of(Files.move(file, snapshot.resolve(file.getFileName()))).line());
    }
    Files.write(manifest, lines);
  }

  private List<Path> snapshotFilesOf(String voter) throws IOException {
    return new LatestSnapshot(new LogFolder(folder.data(voter).resolve("log"))).replicaFiles();
  }

  private void start(String name) throws IOException {
    nodes.put(name, Node.start(NodeConfig.read(folder.nodeFile(name))));
  }

  private NodeRuntime runOf(String name) {
    return nodes.get(name).runtime().orElseThrow();
  }

  private List<String> keysAt(String coordinator) throws Exception {
    return Pattern.compile("(?<=\"key\":\")k\\d")
        .matcher(call(coordinator, "GET", "/v1/alerts", ""))
        .results()
        .map(MatchResult::group)
        .toList();
  }

  /** Repeats the call for as long as the node is out of service. */
  private String call(String node, String method, String path, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://" + deployment.addresses().get(node).http() + path))
            .header("Authorization", "Bearer " + deployment.tokens().main())
            .header("Content-Type", "text/csv")
            .header("Idempotency-Key", Integer.toString(body.hashCode()))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    for (; ; Thread.sleep(50)) {
      try {
        HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 503) {
          assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
          return response.body();
        }
      } catch (IOException startingAnew) {
        // It listens again in a moment.
      }
    }
  }
}
