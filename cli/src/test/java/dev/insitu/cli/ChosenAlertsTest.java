package dev.insitu.cli;

import static dev.insitu.cli.Caller.JSON;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.protocol.catalog.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Topics and webhooks that take only some rules' alerts, with real processes and a real broker. */
@Tag("slow")
class ChosenAlertsTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, amount INT);
      CREATE RULE plain ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING SUM(amount) >= 1;
      CREATE RULE mild ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING SUM(amount) >= 10 SEVERITY MEDIUM;
      CREATE RULE grave ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING SUM(amount) >= 100 SEVERITY critical;
      """;
  private static final String CONNECTIONS =
      """
      {"kafka": {"client": {"bootstrap.servers": "%s"},
                 "alerts": [{"topic": "severe", "minSeverity": "high"}, {"topic": "named", "rules": ["plain"]}]},
       "webhook": {"url": "%s", "token": "%4$s", "rules": ["mild"]},
       "webhooks": [{"name": "bar", "url": "%3$s", "token": "%4$s", "minSeverity": "high"},
                    {"name": "broken", "url": "%3$s", "token": "wrong"}]}
      """;

  @Test
  @Timeout(300)
  void eachGetsItsOwnAlertsThroughAFailoverAndBesideOneThatIsBroken(@TempDir Path root)
      throws Exception {
    ClusterSpec shape =
        new ClusterSpec(1, Files.writeString(root.resolve("rules.sql"), RULES), Plan.ADAPTIVE);
    try (Broker broker = new Broker(root.resolve("kafka"));
        Receiver mild = new Receiver();
        Receiver bar = new Receiver();
        LocalCluster nodes =
            LocalCluster.prepare(root.resolve("cluster"), shape, System.err::println)) {
      broker.create("severe", "named");
      connect(nodes, CONNECTIONS.formatted(broker.address, mild.url(), bar.url(), Receiver.TOKEN));
      nodes.startAll(System.err::println);
      TestCluster cluster = new TestCluster(root.resolve("cluster"), nodes);

      cluster.run(
          "send", "--site", "s0", cluster.file("first.csv", "caller,amount\na,1\nb,10\nc,100\n"));
      Caller.await(() -> matches(bar).size() == 1);
      cluster.run(
          "rules", "put", cluster.file("raised.sql", RULES.replace("MEDIUM", "HIGH")), "mild");
      nodes.kill(carrierOf(nodes));
      cluster.run("send", "--site", "s0", cluster.file("second.csv", "caller,amount\nd,10\n"));
      Caller.await(
          () ->
              matches(bar).size() >= 2
                  && matches(mild).size() >= 3
                  && broker.read("severe").size() >= 2
                  && broker.read("named").size() >= 4);

      assertThat(matches(bar)).containsExactly("grave c critical", "mild d high");
      assertThat(matches(mild))
          .containsExactlyInAnyOrder("mild b medium", "mild c medium", "mild d high");
      assertThat(matches(broker, "severe"))
          .containsExactlyInAnyOrder("grave c critical", "mild d high");
      assertThat(matches(broker, "named"))
          .containsExactlyInAnyOrder(
              "plain a none", "plain b none", "plain c none", "plain d none");
    }
  }

  private static void connect(LocalCluster nodes, String connections) throws IOException {
    for (LocalNode node : coordinators(nodes)) {
      Path file = Path.of(node.data()).resolveSibling("node.json");
      ObjectNode settings = (ObjectNode) JSON.readTree(file.toFile());
      JSON.writeValue(file.toFile(), settings.setAll((ObjectNode) JSON.readTree(connections)));
    }
  }

  private static String carrierOf(LocalCluster nodes) throws Exception {
    while (true) {
      for (LocalNode node : coordinators(nodes)) {
        if (new Caller(nodes.token(), List.of(node.url()))
            .get("/metrics")
            .contains("insitu_connector_records_total{connector=\"webhook:bar\"} 1")) {
          return node.name();
        }
      }
    }
  }

  private static List<LocalNode> coordinators(LocalCluster nodes) throws IOException {
    return nodes.nodes().stream().filter(node -> node.role().equals("coordinator")).toList();
  }

  private static List<String> matches(Receiver receiver) {
    return receiver.accepted.stream().map(event -> describe(event.get("data"))).distinct().toList();
  }

  private static List<String> matches(Broker broker, String topic) throws IOException {
    List<String> matches = new ArrayList<>();
    for (var record : broker.read(topic)) {
      matches.add(describe(JSON.readTree(record.value())));
    }
    return matches;
  }

  private static String describe(JsonNode alert) {
    return String.join(
        " ",
        alert.get("rule").asText(),
        alert.get("key").asText(),
        alert.path("severity").asText("none"));
  }
}
