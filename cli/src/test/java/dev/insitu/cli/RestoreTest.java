package dev.insitu.cli;

import static dev.insitu.cli.Caller.JSON;
import static dev.insitu.cli.Caller.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.protocol.catalog.Plan;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * An operator puts back an older copy of the alert log, and later empties it. No rule ever changes.
 * The readers come back only when the log has more records than they had read.
 */
@Tag("slow")
class RestoreTest {
  private static final int ALERTS_PER_STEP = 10;
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT);
      CREATE RULE each ON calls PARTITION BY caller WITHIN 10 MINUTES
      HAVING COUNT(*) >= 1 WITH PROBABILITY >= 1;
      """;
  private static final String CONNECTIONS =
      """
      {"kafka": {"client": {"bootstrap.servers": "%s"}, "alerts": "alerts"},
       "webhook": {"url": "%s", "token": "%s"}}
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private LocalCluster cluster;
  private int callers;

  @Test
  @Timeout(1200)
  void everyKindOfReaderGetsAGapAndEveryLaterAlert() throws Exception {
    Path rules = Files.writeString(root.resolve("rules.sql"), RULES);
    ClusterSpec shape = new ClusterSpec(1, rules, Plan.ADAPTIVE);
    try (Broker broker = new Broker(root.resolve("kafka"));
        Receiver receiver = new Receiver();
        LocalCluster prepared =
            LocalCluster.prepare(root.resolve("cluster"), shape, System.err::println)) {
      cluster = prepared;
      broker.create("alerts");
      connect(CONNECTIONS.formatted(broker.address, receiver.url(), Receiver.TOKEN));
      cluster.startAll(System.err::println);
      raiseAlerts();
      copyWhileRunning();

      for (boolean emptied : new boolean[] {false, true}) {
        List<JsonNode> read = raiseAlerts();
        long next = offsetOf(read.get(read.size() - 1)) + 1;
        awaitCopies(() -> topic(broker), read);
        awaitCopies(() -> posts(receiver), read);

        restore(emptied);
        List<JsonNode> log = raiseAlerts();
        List<JsonNode> since = log.subList(emptied ? 0 : ALERTS_PER_STEP, log.size());
        assertThat(ids(log)).containsAll(ids(read)).doesNotHaveDuplicates().hasSize(callers);
        assertThat(since.get(0).path("site").asText()).isEqualTo("*");
        assertThat(since).filteredOn(record -> !record.has("id")).hasSize(1);

        assertThat(poll(next)).isEqualTo(since);
        assertThat(stream(next - 1, since.size())).isEqualTo(since);
        assertThat(command(next).out().lines().map(RestoreTest::parse)).isEqualTo(since);
        assertThat(command(offsetOf(log.get(log.size() - 1)) + 2).err()).contains("past the end");
        awaitCopies(() -> topic(broker), since);
        awaitCopies(() -> posts(receiver), since);
      }
      assertThat(topic(broker)).doesNotHaveDuplicates();
    }
  }

  private void connect(String connections) throws IOException {
    for (LocalNode node : nodes("coordinator")) {
      Path file = Path.of(node.data()).resolveSibling("node.json");
      ObjectNode settings = (ObjectNode) JSON.readTree(file.toFile());
      JSON.writeValue(file.toFile(), settings.setAll((ObjectNode) parse(connections)));
    }
  }

  /** Returns the whole log, once every caller so far has an alert in it. */
  private List<JsonNode> raiseAlerts() throws Exception {
    for (int i = 0; i < ALERTS_PER_STEP; i++) {
      any("site").save("{\"caller\":\"+%d\"}".formatted(callers++));
    }
    await(() -> ids(poll(0)).size() >= callers);
    return poll(0);
  }

  private void copyWhileRunning() throws Exception {
    for (LocalNode node : nodes("coordinator")) {
      cluster.pause(node.name());
    }
    for (LocalNode node : nodes("coordinator")) {
      shell("cp", "-a", node.data(), node.data() + ".copy");
    }
    for (LocalNode node : nodes("coordinator")) {
      cluster.resume(node.name());
    }
  }

  private void restore(boolean emptied) throws Exception {
    for (LocalNode node : nodes("coordinator")) {
      cluster.kill(node.name());
    }
    for (LocalNode node : nodes("coordinator")) {
      shell("rm", "-r", node.data());
      if (!emptied) {
        shell("cp", "-a", node.data() + ".copy", node.data());
      }
      cluster.start(node.name());
    }
    for (LocalNode node : nodes("coordinator")) {
      cluster.awaitReady(node.name());
    }
  }

  private List<JsonNode> poll(long from) throws Exception {
    List<JsonNode> records = new ArrayList<>();
    for (int before = -1; before < records.size(); ) {
      before = records.size();
      JsonNode page = parse(any("coordinator").get("/v1/alerts?wait=100&from=" + from));
      page.get("records").forEach(records::add);
      from = page.get("next").asLong();
    }
    return records;
  }

  private List<JsonNode> stream(long lastId, int count) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(nodes("coordinator").get(0).url() + "/v1/alerts"))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Authorization", "Bearer " + cluster.token())
            .header("Accept", "text/event-stream")
            .header("Last-Event-ID", Long.toString(lastId))
            .build();
    try (Stream<String> lines =
        HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
      return lines
          .filter(line -> line.startsWith("data:"))
          .limit(count)
          .map(line -> parse(line.substring("data:".length())))
          .toList();
    }
  }

  private Run command(long from) {
    return Run.insitu("alerts", "--from", from, "--json", "--dir", root.resolve("cluster"));
  }

  private static List<JsonNode> topic(Broker broker) throws Exception {
    return broker.read("alerts").stream()
        .map(ConsumerRecord::value)
        .map(RestoreTest::parse)
        .sorted(Comparator.comparingLong(RestoreTest::offsetOf))
        .toList();
  }

  private static List<JsonNode> posts(Receiver receiver) {
    return receiver.accepted.stream().map(event -> event.get("data")).toList();
  }

  private static void awaitCopies(Callable<List<JsonNode>> copies, List<JsonNode> records)
      throws Exception {
    await(() -> copies.call().containsAll(records));
    assertThat(copies.call()).containsAll(records);
  }

  private static List<String> ids(List<JsonNode> records) {
    return records.stream().flatMap(record -> record.findValuesAsText("id").stream()).toList();
  }

  private static long offsetOf(JsonNode record) {
    return record.get("offset").asLong();
  }

  private static JsonNode parse(String json) {
    try {
      return JSON.readTree(json);
    } catch (IOException malformed) {
      throw new AssertionError(json, malformed);
    }
  }

  private static void shell(String... command) throws Exception {
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
  }

  private List<LocalNode> nodes(String role) throws IOException {
    return cluster.nodes().stream().filter(node -> node.role().equals(role)).toList();
  }

  private Caller any(String role) throws IOException {
    return new Caller(cluster.token(), nodes(role).stream().map(LocalNode::url).toList());
  }
}
