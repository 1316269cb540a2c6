package dev.insitu.cli;

import static dev.insitu.cli.Caller.JSON;
import static dev.insitu.cli.Caller.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.reference.Match;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Kafka in, Kafka out and the webhook, with real processes and a real broker. */
@Tag("slow")
class ConnectorsTest {
  /** Each round kills both leaders, and then pauses their successors until they are deposed. */
  private static final int ROUNDS = Integer.getInteger("insitu.rounds", 1);

  private static final int CALLS_PER_TICK = Integer.getInteger("insitu.rate", 500) / 50;
  private static final long TICK_MS = 20;
  private static final List<String> ROLES = List.of("site", "coordinator");
  private static final String CONNECTIONS =
      """
      {"site": {"kafka": {"client": {"bootstrap.servers": "%1$s"},
                          "sources": [{"topic": "calls", "stream": "calls", "deadLetters": "dead"}]}},
       "coordinator": {"kafka": {"client": {"bootstrap.servers": "%1$s"}, "alerts": "alerts"},
                       "webhook": {"url": "%2$s", "token": "%3$s"},
                       "webhooks": [{"name": "ordered", "url": "%4$s", "token": "%3$s", "atOnce": 1}]}}
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private final Calls calls = new Calls();
  private final Set<String> spoilt = new HashSet<>();
  private volatile boolean calling = true;
  private LocalCluster cluster;

  @Test
  @Timeout(1200)
  void nothingIsLostOrRepeatedAsLeadersDieAndComeBackDeposed() throws Exception {
    Path rules = Files.writeString(root.resolve("rules.sql"), Calls.RULES);
    ClusterSpec shape = new ClusterSpec(1, rules, Plan.ADAPTIVE);
    ExecutorService thread = Executors.newSingleThreadExecutor();
    try (Broker broker = new Broker(root.resolve("kafka"));
        Receiver receiver = new Receiver();
        Receiver ordered = new Receiver();
        LocalCluster prepared =
            LocalCluster.prepare(root.resolve("cluster"), shape, System.err::println)) {
      cluster = prepared;
      broker.create("calls", "dead", "alerts");
      connect(
          JSON.readTree(
              CONNECTIONS.formatted(
                  broker.address, receiver.url(), Receiver.TOKEN, ordered.url())));
      cluster.startAll(System.err::println);
      Future<?> load = thread.submit(() -> produce(broker));
      for (int round = 0; round < ROUNDS; round++) {
        harmLeaders(cluster::kill, cluster::start);
        harmLeaders(cluster::pause, cluster::resume);
        if (round % 3 == 1) {
          broker.close();
          broker.start();
        }
      }
      workingLeaders(cluster.nodes());
      calling = false;
      load.get();

      List<JsonNode> alerts = checkEventsAndAlerts();
      checkTopics(broker, alerts);
      checkWebhook(receiver, alerts);
      checkWebhook(ordered, alerts);
      assertThat(ordered.accepted.stream().distinct().map(event -> event.get("data")))
          .isEqualTo(alerts);
      checkLogs();
      checkLagsEnd();
    } finally {
      thread.shutdownNow();
    }
  }

  private void connect(JsonNode connections) throws IOException {
    for (LocalNode node : cluster.nodes()) {
      Path file = Path.of(node.data()).resolveSibling("node.json");
      ObjectNode settings = (ObjectNode) JSON.readTree(file.toFile());
      JSON.writeValue(file.toFile(), settings.setAll((ObjectNode) connections.get(node.role())));
    }
  }

  private Void produce(Broker broker) throws InterruptedException {
    try (Producer<String, String> producer = broker.producer()) {
      for (int tick = 0; calling; tick++) {
        for (int i = 0; i < CALLS_PER_TICK; i++) {
          producer.send(new ProducerRecord<>("calls", "" + calls.made(), calls.next()));
        }
        if (tick % 10 == 0) {
          String bad = "{\"caller\":\"+385911234567\",\"serial\":" + tick + ",\"premium\":7}";
          spoilt.add(bad);
          producer.send(new ProducerRecord<>("calls", bad));
        }
        Thread.sleep(TICK_MS);
      }
    }
    return null;
  }

  private interface Act {
    void on(String node) throws IOException;
  }

  /** Strikes while records flow, and relents only once others have taken the work over. */
  private void harmLeaders(Act harm, Act mend) throws Exception {
    List<LocalNode> leaders = workingLeaders(cluster.nodes());
    for (LocalNode leader : leaders) {
      harm.on(leader.name());
    }
    List<LocalNode> others = new ArrayList<>(cluster.nodes());
    others.removeAll(leaders);
    workingLeaders(others);
    for (LocalNode leader : leaders) {
      mend.on(leader.name());
    }
    for (LocalNode leader : leaders) {
      cluster.awaitReady(leader.name());
    }
  }

  /** Waits for a site's member and a coordinator to be seen carrying records to or from Kafka. */
  private List<LocalNode> workingLeaders(List<LocalNode> nodes) throws Exception {
    List<LocalNode> working = new ArrayList<>();
    await(
        () -> {
          List<Double> before = carried(nodes);
          Thread.sleep(1000);
          List<Double> after = carried(nodes);
          working.clear();
          IntStream.range(0, nodes.size())
              .filter(i -> after.get(i) > before.get(i))
              .forEach(i -> working.add(nodes.get(i)));
          return working.stream().map(LocalNode::role).toList().equals(ROLES);
        });
    assertThat(working).extracting(LocalNode::role).isEqualTo(ROLES);
    return working;
  }

  private List<Double> carried(List<LocalNode> nodes) throws Exception {
    List<Double> counts = new ArrayList<>();
    for (LocalNode node : nodes) {
      counts.add(
          new Caller(cluster.token(), List.of(node.url()))
              .get("/metrics")
              .lines()
              .filter(line -> line.startsWith("insitu_connector_records_total{connector=\"kafka"))
              .mapToDouble(line -> Double.parseDouble(line.split(" ")[1]))
              .sum());
    }
    return counts;
  }

  private List<JsonNode> checkEventsAndAlerts() throws Exception {
    Caller site = any("site");
    await(() -> site.events().size() >= calls.made());
    List<JsonNode> events = site.events();
    assertThat(events.stream().mapToInt(event -> event.get("serial").asInt()).sorted().toArray())
        .isEqualTo(IntStream.range(0, calls.made()).toArray());
    List<Match> matches = Calls.matches(Map.of("s0", events));
    await(() -> any("coordinator").alerts().size() >= matches.size());
    List<JsonNode> alerts = any("coordinator").alerts();
    Calls.assertAlertedOnce(matches, alerts);
    System.err.printf("%d events, %d alerts%n", events.size(), alerts.size());
    return alerts;
  }

  private void checkTopics(Broker broker, List<JsonNode> alerts) throws Exception {
    await(() -> broker.read("alerts").size() >= alerts.size());
    List<JsonNode> copies = new ArrayList<>();
    for (ConsumerRecord<String, String> record : broker.read("alerts")) {
      copies.add(JSON.readTree(record.value()));
      assertThat(record.key()).isEqualTo(copies.get(copies.size() - 1).get("id").asText());
    }
    copies.sort(Comparator.comparingLong(copy -> copy.get("offset").asLong()));
    assertThat(copies).isEqualTo(alerts);

    await(() -> values(broker.read("dead")).size() >= spoilt.size());
    List<ConsumerRecord<String, String>> letters = broker.read("dead");
    assertThat(values(letters)).isEqualTo(spoilt);
    assertThat(letters)
        .extracting(
            letter -> new String(letter.headers().lastHeader("insitu-reason").value(), UTF_8))
        .containsOnly("line 1: premium needs a probability from 0 to 1, not 7.0");
    System.err.printf("%d dead letters for %d bad records%n", letters.size(), spoilt.size());
  }

  private static Set<String> values(List<ConsumerRecord<String, String>> records) {
    return new HashSet<>(records.stream().map(ConsumerRecord::value).toList());
  }

  private void checkWebhook(Receiver receiver, List<JsonNode> alerts) throws Exception {
    await(() -> receiver.accepted.stream().distinct().count() >= alerts.size());
    assertThat(byKey(receiver.accepted.stream().distinct().map(event -> event.get("data"))))
        .isEqualTo(byKey(alerts.stream()));
    for (JsonNode event : receiver.accepted) {
      assertThat(event.get("id")).isEqualTo(event.at("/data/id"));
      assertThat(event.get("specversion").asText()).isEqualTo("1.0");
    }
    System.err.printf("%d posts accepted%n", receiver.accepted.size());
  }

  private static Map<String, List<JsonNode>> byKey(Stream<JsonNode> records) {
    return records.collect(Collectors.groupingBy(record -> record.path("key").asText()));
  }

  /** The lag of a connector that noted no progress would only grow. */
  private void checkLagsEnd() throws Exception {
    for (LocalNode node : cluster.nodes()) {
      Caller caller = new Caller(cluster.token(), List.of(node.url()));
      await(
          () ->
              caller
                      .get("/metrics")
                      .lines()
                      .filter(line -> line.startsWith("insitu_connector_lag_seconds"))
                      .mapToDouble(line -> Double.parseDouble(line.split(" ")[1]))
                      .max()
                      .orElseThrow()
                  < 1);
    }
  }

  private void checkLogs() throws IOException {
    for (LocalNode node : cluster.nodes()) {
      assertThat(Path.of(node.data()).resolveSibling("node.log"))
          .content()
          .doesNotContain(cluster.token(), Receiver.TOKEN, "38591");
    }
  }

  private Caller any(String role) throws IOException {
    return new Caller(
        cluster.token(),
        cluster.nodes().stream()
            .filter(node -> node.role().equals(role))
            .map(LocalNode::url)
            .toList());
  }
}
