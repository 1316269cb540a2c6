package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.host.Folders;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.protocol.catalog.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Connectors that are set while real processes run. The cases build on each other. */
@Tag("slow")
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ClusterConnectorsTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT);
      CREATE RULE each ON calls PARTITION BY caller WITHIN 1 HOUR HAVING COUNT(*) >= 1;
      """;
  private static final String SECRET = "a-secret-of-kafka";

  @TempDir static Path root;
  private static Broker broker;
  private static Receiver inherited;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    broker = new Broker(root.resolve("kafka"));
    broker.create("calls", "dead", "alerts");
    inherited = new Receiver();
    ClusterSpec shape =
        new ClusterSpec(1, Files.writeString(root.resolve("rules.sql"), RULES), Plan.ADAPTIVE);
    cluster =
        new TestCluster(
            root.resolve("cluster"),
            LocalCluster.prepare(root.resolve("cluster"), shape, System.err::println));
    Path file = Path.of(cluster.processes().node("c0").data()).resolveSibling("node.json");
    ObjectNode settings = (ObjectNode) Output.JSON.readTree(file.toFile());
    settings.putObject("webhook").put("url", inherited.url()).put("token", Receiver.TOKEN);
    Output.JSON.writeValue(file.toFile(), settings);
    cluster.processes().startAll(System.err::println);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.processes().close();
    inherited.close();
    broker.close();
  }

  @Test
  @Order(1)
  void oneNodesFileIsTakenOverUntilAClientDeletesIt() throws Exception {
    TestCluster.await(() -> cluster.run("connectors", "list").out().contains("node.json"));
    cluster.processes().kill("c0");
    call("a");
    awaitKeys(inherited, "a");

    cluster.run("connectors", "delete", "webhook");
    cluster.processes().start("c0");
    cluster.processes().awaitReady("c0");

    assertThat(cluster.attempt("connectors", "show", "webhook").err())
        .contains("no connector named webhook");
  }

  @Test
  @Order(2)
  void aWebhookStartsWhenItIsSetAndKeepsItsPlaceThroughAnEdit() throws Exception {
    String webhook = "{\"type\": \"webhook\", \"url\": \"%s\", \"token\": \"%s\"}";
    try (Receiver desk = new Receiver()) {
      put("desk", webhook.formatted(desk.url(), "a-wrong-token"));
      call("b");
      put("desk", webhook.formatted(desk.url(), Receiver.TOKEN));
      awaitKeys(desk, "b");

      cluster.run("connectors", "delete", "desk");
      Thread.sleep(1_000);
      call("c");
      put("desk", webhook.formatted(desk.url(), Receiver.TOKEN));
      call("d");
      awaitKeys(desk, "b", "d");
      awaitKeys(inherited, "a");
    }
  }

  @Test
  @Order(3)
  void aWebhookTrustsAPrivateAuthorityAndNoOther() throws Exception {
    try (Receiver desk = Receiver.overTls(root.resolve("desk"));
        Receiver other = Receiver.overTls(root.resolve("other"))) {
      String webhook =
          "{\"type\": \"webhook\", \"url\": \"%s\", \"token\": \"%s\", \"authority\": \"../desk/certificate.pem\"}";
      put("other", webhook.formatted(other.url(), Receiver.TOKEN));
      put("desk", webhook.formatted(desk.url(), Receiver.TOKEN));
      call("e");
      TestCluster.await(() -> keys(desk).contains("e"));

      assertThat(keys(desk)).contains("e");
      assertThat(other.accepted).isEmpty();
      cluster.run("connectors", "delete", "other");
    }
  }

  @Test
  @Order(4)
  void aSourceOutlastsARestartDuringACutAndTheLossOfTheLog() throws Exception {
    cluster.processes().kill(nodes("site").get(0).name());
    put(
        "calls",
        kafka(
            "\"type\": \"kafka-source\", \"site\": \"s0\", \"topic\": \"calls\", \"stream\": \"calls\", \"deadLetters\": \"dead\""));
    put("copy", kafka("\"type\": \"kafka-alerts\", \"topic\": \"alerts\""));
    produce("f");
    TestCluster.await(() -> broker.read("alerts").size() >= 6);
    assertThat(broker.read("alerts")).hasSize(6);
    cluster.run("backup", root.resolve("backup"));
    assertNoSecretIsShown();

    cluster.processes().cut("s0");
    restart(nodes("site").subList(1, nodes("site").size()), false);
    cluster.processes().start(nodes("site").get(0).name());
    produce("g");
    TestCluster.await(() -> site().events().size() >= 7);
    assertThat(site().events()).hasSize(7);
    Path ofTheAbsent = Path.of(nodes("site").get(0).data(), "connectors");
    TestCluster.await(() -> Files.exists(ofTheAbsent));
    assertThat(ofTheAbsent)
        .hasSameTextualContentAs(Path.of(nodes("site").get(1).data(), "connectors"));
    cluster.processes().heal("s0");

    int posted = inherited.accepted.size();
    restart(nodes("coordinator"), true);
    TestCluster.await(() -> cluster.attempt("connectors", "list").out().contains("kafka-source"));
    TestCluster.await(() -> cluster.attempt("connectors", "list").out().contains("kafka-alerts"));
    assertThat(cluster.run("restore", root.resolve("backup")).err()).doesNotContain("connector");
    TestCluster.await(() -> broker.read("alerts").size() > 6);
    assertThat(broker.read("alerts")).hasSizeGreaterThan(6);
    assertThat(inherited.accepted).as("the file's webhook stays deleted").hasSize(posted);
    assertThat(Files.readAllLines(Path.of(nodes("site").get(1).data(), "connector-deposits")))
        .map(line -> new String(Base64.getDecoder().decode(line.split(" ", 2)[1]), ISO_8859_1))
        .singleElement()
        .asString()
        .doesNotContain(SECRET, Receiver.TOKEN);
    cluster.run("connectors", "delete", "calls");
    Thread.sleep(3_000);
    produce("h");
    Thread.sleep(2_000);
    assertThat(site().events()).hasSize(7);
  }

  @Test
  @Order(5)
  void mistakesAreRefused() throws Exception {
    String sink = "\"type\": \"kafka-alerts\", \"topic\": \"twice\"";
    String source =
        "\"type\": \"kafka-source\", \"site\": \"%s\", \"topic\": \"t\", \"stream\": \"%s\", \"deadLetters\": \"%s\"";
    put("first", kafka(sink));
    Map.of(
            kafka(sink),
            "another connector has this topic",
            kafka(sink).replace(SECRET, "(hidden)"),
            "only stands for a secret",
            kafka(sink).replace("ssl.key.password", "config.providers"),
            "node's own node.json",
            kafka(sink)
                .replace(
                    "ssl.key.password", "security.protocol\": \"SASL_SSL\", \"sasl.jaas.config"),
            "can't use this sasl.jaas.config",
            kafka(source.formatted("s9", "calls", "d")),
            "no site 's9'",
            kafka(source.formatted("s0", "cals", "d")),
            "no stream 'cals'",
            kafka(source.formatted("s0", "calls", "t")),
            "its own dead letters",
            "{\"type\": \"webhook\", \"uri\": \"http://a\"}",
            "unknown setting 'uri'",
            "{\"type\": \"webhook\", \"url\": \"https://a\", \"authority\": \""
                + root.resolve("desk/certificate.pem")
                + "\"}",
            "holds no certificate",
            "",
            "empty")
        .forEach(
            (body, message) ->
                assertThatThrownBy(
                        () -> cluster.coordinators().change("PUT", "/v1/connectors/second", body))
                    .hasMessageContaining(message));
  }

  private static void assertNoSecretIsShown() throws IOException {
    List<String> texts = new ArrayList<>();
    texts.add(cluster.run("connectors", "list", "--json").out());
    texts.add(cluster.run("audit", "--json").out());
    assertThat(texts).allMatch(text -> text.contains("(hidden)"));
    for (LocalNode node : cluster.processes().nodes()) {
      texts.add(Files.readString(Path.of(node.data()).resolveSibling("node.log")));
    }
    assertThat(String.join("", texts))
        .doesNotContain(SECRET, Receiver.TOKEN, "a-wrong-token", "/hook");
  }

  private static String kafka(String fields) {
    return "{%s, \"client\": {\"bootstrap.servers\": \"%s\", \"ssl.key.password\": \"%s\"}}"
        .formatted(fields, broker.address, SECRET);
  }

  private static void put(String name, String settings) throws IOException {
    cluster.run("connectors", "put", name, cluster.file(name + ".json", settings));
  }

  private static void restart(List<LocalNode> nodes, boolean emptied) throws Exception {
    for (LocalNode node : nodes) {
      cluster.processes().kill(node.name());
    }
    for (LocalNode node : nodes) {
      if (emptied) {
        Folders.delete(Path.of(node.data()));
      }
      cluster.processes().start(node.name());
    }
  }

  private static void produce(String caller) {
    try (var producer = broker.producer()) {
      var unused =
          producer.send(new ProducerRecord<>("calls", "{\"caller\":\"%s\"}".formatted(caller)));
    }
  }

  /** Returns once its alert has been raised. */
  private static void call(String caller) throws Exception {
    site().save("{\"caller\":\"%s\"}".formatted(caller));
    TestCluster.await(
        () ->
            cluster.alerts("each").stream().anyMatch(it -> it.path("key").asText().equals(caller)));
  }

  private static void awaitKeys(Receiver receiver, String... expected) throws Exception {
    TestCluster.await(() -> keys(receiver).size() >= expected.length);
    assertThat(keys(receiver)).containsExactly(expected);
  }

  private static List<String> keys(Receiver receiver) {
    return receiver.accepted.stream()
        .map(event -> event.at("/data/key").asText())
        .distinct()
        .toList();
  }

  private static Caller site() throws IOException {
    return new Caller(
        cluster.processes().token(), nodes("site").stream().map(LocalNode::url).toList());
  }

  private static List<LocalNode> nodes(String role) throws IOException {
    return cluster.processes().nodes().stream().filter(it -> it.role().equals(role)).toList();
  }
}
