package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.client.Nodes;
import dev.insitu.host.Folders;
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
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules that bar phones, on real processes. The cases build on each other. */
@Tag("slow")
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ActingTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT); CREATE LIST barred;
      CREATE RULE each ON calls PARTITION BY caller WITHIN 1 HOUR HAVING COUNT(*) >= 1
      THEN ADD KEY TO LIST barred FOR 1 DAY;
      CREATE RULE again ON calls PARTITION BY caller WITHIN 1 HOUR WHERE caller IN LIST barred HAVING COUNT(*) >= 1;
      """;
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir static Path root;
  private static TestCluster cluster;
  private static String switchToken;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.up(root, 2, RULES);
    switchToken = cluster.run("token", "add", "switch", "--role", "lookup").out().strip();
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.processes().close();
  }

  @Test
  @Order(1)
  void aSwitchSeesTheBarAndCanDoNothingElse() throws Exception {
    call("+1");
    awaitEverywhere("+1", 200);

    LocalNode member = nodes("s1").get(2);
    assertThat(ask(member, "GET", "/v1/lists/barred/+123?prefix=true").body())
        .contains("\"entry\":\"+1\"", "\"version\":2");
    assertThat(ask(member, "GET", "/v1/lists/barred/+123").body()).contains("404", "\"version\":2");
    assertThat(cluster.run("lists", "show", "barred", "+19", "--site", "s0", "--prefix").out())
        .contains("+1 is in version 2");
    for (String path :
        List.of("/v1/lists/barred", "/v1/streams", "/v1/streams/calls/events", "/metrics")) {
      assertThat(ask(member, "GET", path).statusCode()).as(path).isEqualTo(403);
    }
    assertThat(ask(member, "POST", "/v1/streams/calls/events").statusCode()).isEqualTo(403);
    assertThat(ask(nodes(null).get(0), "GET", "/v1/lists/barred/+1").statusCode()).isEqualTo(403);
    assertThat(cluster.alerts("again")).as("the bar holds only for later events").isEmpty();
    assertThat(cluster.run("lists", "show", "barred", "+1").out())
        .contains(cluster.alerts("each").get(0).get("id").asText());
    assertThat(cluster.run("audit").out()).contains("rule:each");
  }

  @Test
  @Order(2)
  void aClearedPhoneIsBarredAgainOnlyForNewCalls() throws Exception {
    call("+2");
    awaitEverywhere("+2", 200);
    cluster.run(
        "lists",
        "change",
        "barred",
        "--remove",
        "+2",
        "--remove",
        "+absent",
        "--add",
        "+3",
        "--for",
        "1d");
    awaitEverywhere("+2", 404);
    awaitEverywhere("+3", 200);

    save("{\"caller\":\"+2\",\"time\":%d}".formatted(System.currentTimeMillis() - 60_000));
    awaitResults("+2", "added", "removed");
    call("+2");
    awaitResults("+2", "added", "removed", "added");
    call(" +4");
    awaitResults(" +4", "invalid_key");
    assertThat(cluster.run("rules", "list").out())
        .contains("added 3 of at most 1,000", "no valid entry");
    assertThat(cluster.attempt("status").out())
        .contains("have not added their keys to the list barred");
  }

  @Test
  @Order(3)
  void aChangeOfSeveralEntriesIsMadeWholeOrNotAtAll() throws Exception {
    for (String bad :
        List.of(
            "{}",
            "{\"add\":[\"+5\"]}",
            "{\"remove\":[5]}",
            "{\"remove\":\"+1\"}",
            "{\"drop\":[\"+1\"]}",
            "{\"add\":[{\"entry\":\"+5\"}],\"remove\":[\"+5\"]}",
            "{\"add\":[{\"entry\":\"+5\"},{\"entry\":\"+6\",\"expires_at\":5}]}",
            patch(1_001))) {
      assertThatThrownBy(() -> cluster.coordinators().change("PATCH", "/v1/lists/barred", bad))
          .isInstanceOfSatisfying(
              Nodes.Refused.class,
              it -> assertThat(it.problem.get("status").asInt()).isEqualTo(400));
    }
    assertThat(cluster.coordinators().get("/v1/lists/barred").get("size").asInt()).isEqualTo(3);

    cluster.coordinators().change("PUT", "/v1/lists/long", "", "If-None-Match", "*");
    JsonNode list = cluster.coordinators().change("PATCH", "/v1/lists/long", patch(1_000));
    assertThat(List.of(list.get("version").asInt(), list.get("size").asInt()))
        .containsExactly(1, 1_000);
    TestCluster.await(() -> cluster.coordinators().get("/v1/lists/long").get("lacking").isEmpty());
    assertThat(cluster.run("lists", "show", "long", "--site", "s1", "--entries").out().lines())
        .hasSize(1_000);
  }

  @Test
  @Order(4)
  void aMemberThatHasLostItsLeaderAnswers503() throws Exception {
    List<LocalNode> members = nodes("s1");
    cluster.processes().pause(members.get(0).name());
    cluster.processes().pause(members.get(1).name());
    Thread.sleep(1_100);
    int status = ask(members.get(2), "GET", "/v1/lists/barred/+1").statusCode();
    cluster.processes().resume(members.get(0).name());
    cluster.processes().resume(members.get(1).name());

    assertThat(status).isEqualTo(503);
    awaitEverywhere("+1", 200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Order(5)
  void aLossOfTheLogUndoesNoBarAndNoRemoval(boolean emptied) throws Exception {
    String kept = "+kept" + emptied;
    String cleared = "+cleared" + emptied;
    Path backup = root.resolve("backup" + emptied);
    call(cleared);
    awaitEverywhere(cleared, 200);
    cluster.run("backup", backup);
    for (LocalNode node : nodes(null)) {
      cluster.processes().pause(node.name());
    }
    for (LocalNode node : nodes(null)) {
      assertThat(
              new ProcessBuilder("cp", "-aT", node.data(), node.data() + emptied).start().waitFor())
          .isZero();
    }
    for (LocalNode node : nodes(null)) {
      cluster.processes().resume(node.name());
    }
    call(kept);
    call(cleared);
    awaitResults(cleared, "added", "extended");
    cluster.run("lists", "remove", "barred", cleared);
    awaitEverywhere(kept, 200);
    awaitEverywhere(cleared, 404);

    restartCoordinators(emptied ? "" : "false");
    TestCluster.await(() -> entries().contains(kept));
    call("+later" + emptied);
    cluster.run("restore", backup);
    awaitEverywhere("+later" + emptied, 200);

    assertThat(entries()).contains("+1", kept).doesNotContain(cleared);
    awaitEverywhere(kept, 200);
    awaitEverywhere(cleared, 404);
  }

  @Test
  @Order(6)
  void anActionBeforeARestoreKeepsNoEntryOfTheBackupOut() throws Exception {
    Path backup = root.resolve("last");
    cluster.run("backup", backup);
    List<String> before = entries();
    stop();
    Path folder = root.resolve("new");
    ClusterSpec shape = new ClusterSpec(1, root.resolve("rules.sql"), Plan.ADAPTIVE);
    cluster = new TestCluster(folder, LocalCluster.up(folder, shape, System.err::println));
    call("+first");
    awaitResults("+first", "added");

    cluster.run("restore", backup);

    assertThat(entries()).containsAll(before).contains("+first");
    assertThat(cluster.coordinators().get("/v1/lists/barred/+1").has("expires_at")).isTrue();
    awaitResults("+latertrue", "added");
  }

  private static void restartCoordinators(String copy) throws Exception {
    for (LocalNode node : nodes(null)) {
      cluster.processes().kill(node.name());
    }
    for (LocalNode node : nodes(null)) {
      Folders.delete(Path.of(node.data()));
      if (!copy.isEmpty()) {
        Files.move(Path.of(node.data() + copy), Path.of(node.data()));
      }
      cluster.processes().start(node.name());
    }
    for (LocalNode node : nodes(null)) {
      cluster.processes().awaitReady(node.name());
    }
  }

  private static String patch(int entries) {
    return IntStream.range(0, entries)
        .mapToObj(
            i ->
                "{\"entry\":\"%d%s\",\"reason\":\"r\",\"expires_in\":3600000}"
                    .formatted(i, "x".repeat(250)))
        .collect(Collectors.joining(",", "{\"add\":[", "]}"));
  }

  private static List<String> entries() {
    return cluster.attempt("lists", "show", "barred", "--entries").out().lines().toList();
  }

  private static void call(String caller) throws Exception {
    save("{\"caller\":\"%s\"}".formatted(caller));
  }

  private static void save(String line) throws Exception {
    new Caller(cluster.processes().token(), nodes("s0").stream().map(LocalNode::url).toList())
        .save(line);
  }

  private static void awaitResults(String key, String... expected) throws Exception {
    Callable<List<String>> results =
        () ->
            cluster.alerts("each").stream()
                .filter(record -> record.path("key").asText().equals(key))
                .map(alert -> alert.at("/action/result").asText())
                .toList();
    TestCluster.await(() -> results.call().size() >= expected.length);
    assertThat(results.call()).containsExactly(expected);
  }

  private static void awaitEverywhere(String entry, int status) throws Exception {
    for (LocalNode member :
        cluster.processes().nodes().stream().filter(it -> it.site() != null).toList()) {
      Callable<Integer> answer = () -> ask(member, "GET", "/v1/lists/barred/" + entry).statusCode();
      TestCluster.await(() -> answer.call() == status);
      assertThat(answer.call()).as("%s at %s", entry, member.name()).isEqualTo(status);
    }
  }

  private static HttpResponse<String> ask(LocalNode node, String method, String path)
      throws Exception {
    return HTTP.send(
        HttpRequest.newBuilder(URI.create(node.url() + path))
            .header("Authorization", "Bearer " + switchToken)
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static List<LocalNode> nodes(@Nullable String site) throws IOException {
    return cluster.processes().nodes().stream()
        .filter(it -> Objects.equals(it.site(), site))
        .toList();
  }
}
