package dev.insitu.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.insitu.host.Folders;
import dev.insitu.host.config.Deployment;
import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.host.config.Endpoints;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.host.config.PortBlocks;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.cluster.Topology.Group;
import dev.insitu.replication.disk.LogFolder;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.disk.LogStore;
import dev.insitu.replication.disk.MemoryMark;
import dev.insitu.server.runtime.NodeRuntime;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One site and three coordinators, with real logs, links and certificates, in one process. */
@Timeout(180)
@Tag("slow")
class NodeTest {
  private static final String EVENTS = "/v1/streams/calls/events";
  private static final List<String> NAMES = List.of("a", "b", "c", "x", "y", "z");
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, duration INT, premium UNCERTAIN BOOLEAN);
      CREATE RULE long_talk ON calls PARTITION BY caller WITHIN 10 MINUTES
      WHERE premium HAVING SUM(duration) > 1000 WITH PROBABILITY >= 0.5 QUIET 10 MINUTES;
      """;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<String, Node> nodes = new HashMap<>();
  private DeploymentFolder folder;
  private Deployment deployment;

  @BeforeEach
  void startCluster(@TempDir Path root) throws Exception {
    List<Group> teams =
        NAMES.subList(3, 6).stream().map(name -> new Group(name, List.of(name))).toList();
    Topology topology =
        new Topology(
            List.of(new Group("s0", NAMES.subList(0, 3))), teams, Topology.DEFAULT_BEAT_MS);
    Path rules = Files.writeString(root.resolve("given.sql"), RULES);
    folder = new DeploymentFolder(root);
    deployment = folder.create(rules, Plan.ADAPTIVE, topology, freeAddresses());
    startAll(NAMES);
  }

  @AfterEach
  void stopCluster() {
    nodes.values().forEach(Node::close);
    assertThat(nodes.values()).allSatisfy(node -> assertThat(node.end()).isCompleted());
  }

  @Test
  void eventsBecomeAlertsAndOutliveARestart() throws Exception {
    JsonNode receipt = save("a", "+1,600,0.5");
    assertThat(save("b", "+1,600,0.5")).isEqualTo(receipt);
    nodes.remove("a").close();
    nodes.remove("x").close();
    assertThat(save("c", "+1,700,1").get("first").asInt()).isEqualTo(1);

    JsonNode alerts = call("y", "GET", "/v1/alerts?wait=60000", "");
    assertThat(alerts.at("/records/0/probability").asDouble()).isEqualTo(0.5);
    assertThat(call("z", "GET", "/v1/rules/long_talk/keys/+1", "").get("status").asText())
        .isEqualTo("match");
    assertThat(save("b", "+2,-1,1").get("first").asInt()).as("a summed column").isEqualTo(2);

    start("a");
    start("x");
    assertThat(call("a", "GET", EVENTS, "").get("events")).hasSize(3);
    assertThat(call("x", "GET", "/v1/alerts", "").at("/records/0"))
        .isEqualTo(alerts.at("/records/0"));
  }

  @Test
  void anAlertIsTimedAndASiteThatStopsIsSaidToLag() throws Exception {
    save("a", "+1,1100,1");
    while (!coordinatorsMetrics().matches("(?s).*insitu_alert_latency_seconds_count [1-9].*")) {
      Thread.sleep(50);
    }
    assertThat(coordinatorsMetrics())
        .contains(
            "insitu_rule_lag_seconds{rule=\"long_talk\"}", "insitu_site_lag_seconds{site=\"s0\"}");

    nodes.remove("a").close();
    nodes.remove("b").close();
    while (!call("x", "GET", "/v1/nodes", "").toString().contains("the site s0 lags by over")) {
      Thread.sleep(50);
    }
  }

  private String coordinatorsMetrics() throws Exception {
    StringBuilder all = new StringBuilder();
    for (String name : NAMES.subList(3, 6)) {
      all.append(attempt(name, "GET", "/metrics", "").body());
    }
    return all.toString();
  }

  @Test
  void rulesChangeThroughAnyCoordinator() throws Exception {
    String rule =
        "CREATE RULE busy ON calls %s PARTITION BY caller WITHIN 1 MINUTES"
            + " HAVING COUNT(*) >= 3 WITH PROBABILITY >= 0.5;";
    String path = "/v1/rules/busy";
    assertThat(call("x", "PUT", path, rule.formatted("AT SITES (s9)")).get("detail").asText())
        .contains("s9");
    JsonNode created = call("x", "PUT", path, rule.formatted(""));
    assertThat(call("y", "PUT", path, rule.formatted(""))).isEqualTo(created);
    assertThat(call("z", "PUT", path, rule.formatted("AT SITES (s0)")).get("version").asInt())
        .isEqualTo(2);
    call("y", "DELETE", path, "");
    assertThat(call("y", "GET", "/v1/rules", "").findValuesAsText("name"))
        .containsExactly("long_talk");
    assertThat(call("x", "DELETE", path, "").get("status").asInt()).isEqualTo(404);
  }

  @Test
  void aNodeThatHasLostItsMajorityOrItsCertificateSaysSo() throws Exception {
    nodes.remove("a").close();
    nodes.remove("b").close();
    while (attempt("c", "GET", "/ready", "").statusCode() == 200) {
      Thread.sleep(50);
    }
    assertThat(call("x", "GET", "/v1/nodes", "").findValuesAsText("state"))
        .endsWith("no_answer", "no_answer", "not_ready");

    Clock inTwentyYears = Clock.offset(Clock.systemUTC(), Duration.ofDays(20 * 365));
    nodes.remove("c").close();
    nodes.put("a", Node.start(NodeConfig.read(folder.nodeFile("a")), inTwentyYears));
    assertThat(attempt("a", "GET", "/ready", "").body()).contains("503", "a.pem expired");
  }

  @Test
  void aCoordinatorWithoutALeaderSendsWaitingReadersElsewhere() throws Exception {
    save("a", "+1,3000,1");
    call("x", "GET", "/v1/alerts?wait=60000", "");
    nodes.remove("y").close();
    nodes.remove("z").close();

    assertThat(attempt("x", "GET", "/v1/alerts?from=1&wait=60000", "").statusCode()).isEqualTo(503);
    assertThat(attempt("x", "GET", "/v1/alerts?from=1", "").statusCode()).isEqualTo(503);
    assertThat(attempt("x", "GET", "/v1/alerts?from=0", "").body()).contains("+1");
  }

  @Test
  void aKeyMatchesHoweverItIsSpelt() throws Exception {
    String rule =
        "CREATE RULE priced ON calls PARTITION BY LOWER(caller), duration / 100"
            + " WITHIN 10 MINUTES HAVING COUNT(*) >= 1";
    putAndAwait("x", "priced", rule);
    save("a", "Ana,1250,0\n\"\",3000,1");
    String keys = "/v1/rules/priced/keys/";

    for (String key : List.of("%5B%22ana%22,12.50%5D", "%5B%22%5Cu0041na%22,%2012.5%5D")) {
      assertThat(call("y", "GET", keys + key, "").get("status").asText()).isEqualTo("match");
    }
    String spaced = "key=%5B%22Ana%22,%2012.5%5D";
    for (String query : List.of(spaced, spaced + "&rule=priced")) {
      assertThat(
              call("y", "GET", "/v1/alerts?wait=10000&" + query, "").at("/records/0/key").asText())
          .isEqualTo("[\"ana\",12.50]");
    }
    for (String key : List.of("ana", "%5B%22ana%22%5D", "%5B%22ana%22,12.501%5D")) {
      assertThat(call("y", "GET", keys + key, "").get("status").asText()).isEqualTo("400");
    }
    assertThat(call("y", "GET", "/v1/rules/long_talk/keys/", "").get("status").asText())
        .isEqualTo("match");
  }

  @Test
  void streamsBelongToTheClusterWhateverTheRulesFileSays() throws Exception {
    String path = "/v1/streams/calls";
    String wide =
        "CREATE STREAM calls (caller TEXT, duration INT, premium UNCERTAIN BOOLEAN, cell TEXT NULL, plan TEXT DEFAULT 'prepaid')";
    save("a", "+1,1,0");
    assertThat(
            call(
                    "x",
                    "PUT",
                    path,
                    wide.replace("caller TEXT, duration INT", "duration INT, caller TEXT"))
                .get("status")
                .asInt())
        .isEqualTo(409);
    assertThat(call("x", "PUT", path, wide).get("version").asInt()).isEqualTo(5);
    String rule =
        "CREATE RULE twice ON calls PARTITION BY caller WITHIN 10 MINUTES WHERE plan = 'prepaid' HAVING COUNT(*) >= 2 AND COUNT(DISTINCT cell) >= 1 WITH PROBABILITY >= 1";
    long effectiveMs = putAndAwait("y", "twice", rule);

    nodes.values().forEach(Node::close);
    Files.writeString(deployment.rules(), "CREATE STREAM calls (duration INT, caller TEXT);");
    startAll(NAMES);
    call(
        "b",
        "POST",
        EVENTS,
        "time,caller,duration,premium,cell\n%d,+1,2,0,\"\"".formatted(effectiveMs));

    JsonNode alert = call("z", "GET", "/v1/alerts?wait=60000", "").at("/records/0");
    assertThat(alert.get("key").asText()).isEqualTo("+1");
    assertThat(alert.findValuesAsText("cell")).containsExactlyInAnyOrder("null", "");
    assertThat(call("c", "GET", EVENTS, "").at("/events/0").has("plan")).isFalse();
    assertThat(call("c", "GET", EVENTS + "?from=1", "").at("/events/0/plan").asText())
        .isEqualTo("prepaid");
    awaitMetric("c", "insitu_rules_file_conflicts 1");
  }

  /** Returns the first window end that the new version answers for. */
  @Test
  void aPatternOverTwoStreamsAndSomeDaysOutlivesARestart() throws Exception {
    call("x", "PUT", "/v1/streams/ports", "CREATE STREAM ports (caller TEXT, channel TEXT)");
    putAndAwait(
        "y",
        "ported",
        "CREATE RULE ported ON ports, calls PARTITION BY caller WITHIN 3 DAYS FROM NOW PATTERN (port call)"
            + " DEFINE port ON ports AS channel = 'web', call ON calls AS premium WITH PROBABILITY >= 0.5");
    call("a", "POST", "/v1/streams/ports/events", "caller,channel\nana,web");
    NAMES.forEach(name -> nodes.remove(name).close());
    startAll(NAMES);
    save("b", "ana,5,0.75");

    JsonNode alert = call("z", "GET", "/v1/alerts?wait=60000", "").at("/records/0");
    assertThat(alert.get("probability").asDouble()).isEqualTo(0.75);
    assertThat(alert.findValuesAsText("stream")).containsExactly("ports", "calls");
    assertThat(call("x", "GET", "/v1/rules", "").findValues("counts_from"))
        .containsExactly(alert.get("counts_from"));
    JsonNode both = call("x", "GET", "/v1/streams/ports,calls/events?column=caller&value=ana", "");
    assertThat(both.findValuesAsText("stream")).containsExactly("ports", "calls");
    assertThat(both.at("/rules/0/status").asText()).isEqualTo("match");
    JsonNode ports = call("x", "GET", "/v1/streams/ports/events?column=caller&value=ana", "");
    assertThat(ports.get("events").findValuesAsText("time")).hasSize(1);
    assertThat(ports.at("/events/0/channel").asText()).isEqualTo("web");
  }

  private long putAndAwait(String node, String name, String text) throws Exception {
    JsonNode version = call(node, "PUT", "/v1/rules/" + name, text).get("version");
    while (true) {
      for (JsonNode rule : call(node, "GET", "/v1/rules", "").get("rules")) {
        if (rule.get("name").asText().equals(name)
            && rule.get("version").equals(version)
            && rule.hasNonNull("live_from")) {
          return rule.get("live_from").asLong();
        }
      }
      Thread.sleep(100);
    }
  }

  @Test
  void coordinatorsThatAllGoBackInTimeRecoverFromTheSites(@TempDir Path attic) throws Exception {
    List<String> coordinators = NAMES.subList(3, 6);
    coordinators.forEach(name -> nodes.remove(name).close());
    for (String name : coordinators) {
      copy(folder.data(name), attic.resolve(name));
    }
    startAll(coordinators);
    String changed = RULES.substring(RULES.indexOf("CREATE RULE")).replace("1000", "2000");
    putAndAwait("x", "long_talk", changed);
    // It takes its number from the time if the site has yet to be heard after a slow restart.
    int version = call("x", "PUT", "/v1/rules/long_talk", changed).get("version").asInt();
    assertThat(version).isGreaterThan(1);
    // This waits until the site has had time to hear of both changes.
    call("x", "PUT", "/v1/streams/texts", "CREATE STREAM texts (sender TEXT)");

    for (boolean emptied : new boolean[] {false, true}) {
      coordinators.forEach(name -> nodes.remove(name).close());
      for (String name : coordinators) {
        Files.move(folder.data(name), attic.resolve(name + emptied));
        if (!emptied) {
          copy(attic.resolve(name), folder.data(name));
        }
      }
      startAll(coordinators);
      save("a", emptied + ",3000,1");

      assertThat(awaitAlert(Boolean.toString(emptied)).get("version").asInt()).isEqualTo(version);
      assertThat(call("z", "GET", "/v1/alerts?from=5", "").at("/records/0/type").asText())
          .isEqualTo("gap");
      assertThat(call("z", "GET", "/v1/alerts", "").at("/records/0/type").asText())
          .isEqualTo("gap");
      assertThat(call("y", "GET", "/v1/streams", "").get("streams")).hasSize(2);
      awaitMetric("y", "insitu_alert_log_loss_timestamp_seconds 1");
    }
  }

  @Test
  void aSecondStartOfARunningNodeTouchesNoneOfItsFiles() throws Exception {
    String name = NAMES.get(3);
    Path data = NodeConfig.read(folder.nodeFile(name)).data();
    Path file = Files.writeString(data.resolve("alerts/live/in-use"), "");

    assertThatThrownBy(() -> start(name)).hasMessageContaining("in use");
    assertThat(file).exists();
  }

  @Test
  void aNodeWithAnotherNumberOfSharesIsRefused() throws Exception {
    nodes.remove("a").close();
    String settings = Files.readString(folder.deploymentFile());
    Files.writeString(folder.deploymentFile(), settings.replaceAll("(\"shares\" *: *)", "$19"));

    assertThatThrownBy(() -> start("a")).hasMessageContaining("roster.shares of");
  }

  @Test
  void aNodeDoesNotStartOnItsDiskWithAnotherBeat() throws Exception {
    save("a", "+1,600,0.5");
    nodes.remove("a").close();
    String settings = Files.readString(folder.deploymentFile());
    Files.writeString(
        folder.deploymentFile(), settings.replaceAll("(\"beatMs\" *: *)500", "$1250"));
    assertThatThrownBy(() -> start("a")).hasMessageContaining("beatMs of 500");

    Files.writeString(folder.deploymentFile(), settings);
    start("a");
    assertThat(call("a", "GET", EVENTS, "").get("events")).hasSize(1);
  }

  @Test
  void aRuleThatAnEmptiedLogHasLostIsNotSaidNeverToHaveBeen(@TempDir Path attic) throws Exception {
    putAndAwait(
        "x", "later", RULES.substring(RULES.indexOf("CREATE RULE")).replace("long_talk", "later"));
    // This waits until the site has had time to hear of the rule.
    call("x", "PUT", "/v1/streams/texts", "CREATE STREAM texts (sender TEXT)");
    NAMES.forEach(name -> nodes.remove(name).close());
    for (String name : NAMES.subList(3, 6)) {
      Files.move(folder.data(name), attic.resolve(name));
      start(name);
    }
    while (call("x", "GET", "/v1/streams", "").get("streams").isEmpty()) {
      Thread.sleep(50);
    }

    for (int i = 0; i < 20; i++) {
      assertThat(attempt("x", "GET", "/v1/alerts?rule=later", "").statusCode()).isEqualTo(503);
      Thread.sleep(50);
    }
    startAll(NAMES.subList(0, 3));
    assertThat(call("x", "GET", "/v1/alerts?rule=later", "").has("records")).isTrue();
    assertThat(call("x", "GET", "/v1/alerts?rule=never", "").get("status").asInt()).isEqualTo(404);
  }

  @Test
  void aReaderWhoReturnsLateAfterARestoreGetsAGapAndEveryAlertSince(@TempDir Path attic)
      throws Exception {
    List<String> coordinators = NAMES.subList(3, 6);
    save("a", "kept,3000,1");
    call("x", "GET", "/v1/alerts?wait=60000", "");
    coordinators.forEach(name -> nodes.remove(name).close());
    for (String name : coordinators) {
      copy(folder.data(name), attic.resolve(name));
    }
    startAll(coordinators);
    save("a", "lost,3000,1");
    JsonNode page = call("x", "GET", "/v1/alerts?from=1&wait=60000", "");
    assertThat(page.findValuesAsText("type"))
        .as("a restart is no restore")
        .containsExactly("alert");
    assertThat(call("y", "GET", "/v1/alerts?from=3", "").get("status").asInt()).isEqualTo(416);

    coordinators.forEach(name -> nodes.remove(name).close());
    for (String name : coordinators) {
      Files.move(folder.data(name), attic.resolve(name + " latest"));
      Files.move(attic.resolve(name), folder.data(name));
    }
    save("a", "later,3000,1");
    startAll(coordinators);
    for (String key : List.of("lost", "later")) {
      awaitAlert(key);
    }

    JsonNode resumed = call("z", "GET", "/v1/alerts?from=" + page.get("next"), "");
    assertThat(resumed.findValuesAsText("type")).containsExactly("gap", "alert", "alert");
    assertThat(resumed.findValuesAsText("id")).containsAll(page.findValuesAsText("id"));
    awaitMetric("z", "insitu_alert_log_loss_timestamp_seconds 1");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aSiteThatHasLostMostDisksGoesOnOnlyByCommand(int lostDisks) throws Exception {
    List<String> members = NAMES.subList(0, 3);
    long used = save("a", "+1,3000,1").get("first").asLong();
    awaitAlert("+1");
    members.forEach(name -> nodes.remove(name).close());
    for (String name : members.subList(0, lostDisks)) {
      Folders.delete(folder.data(name));
    }
    for (String name : members) {
      start(name);
    }
    for (String why = ""; !why.contains("Put back the disks"); Thread.sleep(50)) {
      HttpResponse<String> ready = attempt("a", "GET", "/ready", "");
      assertThat(ready.statusCode()).isEqualTo(503);
      why = ready.body();
    }

    assertThat(attempt("a", "POST", "/v1/nodes/a/force-vote", "").statusCode()).isEqualTo(200);
    assertThat(save("b", "+2,3000,1").get("first").asLong()).isGreaterThan(used + 1);
    awaitAlert("+2");
    JsonNode log = call("z", "GET", "/v1/alerts", "");
    assertThat(log.findValuesAsText("type")).containsExactly("alert", "gap", "alert");
    assertThat(log.at("/records/1/site").asText()).isEqualTo("s0");
  }

  @Test
  void aCoordinatorsForcedVoteEntersTheAuditTrail() throws Exception {
    save("a", "+1,3000,1");
    awaitAlert("+1");
    NAMES.subList(3, 6).forEach(name -> nodes.remove(name).close());
    Folders.delete(folder.data("y"));
    start("y");
    start("z");
    List<String> forced = new ArrayList<>();
    for (; attempt("y", "GET", "/ready", "").statusCode() != 200; Thread.sleep(50)) {
      for (String name : List.of("y", "z")) {
        String path = "/v1/nodes/" + name + "/force-vote";
        if (!forced.contains(name) && attempt(name, "POST", path, "").statusCode() == 200) {
          forced.add(name);
        }
      }
    }

    JsonNode trail;
    do {
      Thread.sleep(50);
      trail = call("z", "GET", "/v1/audit?kind=cluster", "");
    } while (trail.findValuesAsText("name").size() < forced.size());
    assertThat(trail.findValuesAsText("name")).containsExactlyInAnyOrderElementsOf(forced);
    assertThat(trail.findValuesAsText("action")).containsOnly("force-vote");
  }

  @Test
  void aCoordinatorWhoseStoreRotsOrFailsRebuildsItAndRejoins() throws Exception {
    save("a", "+1,3000,1");
    JsonNode alert = awaitAlert("+1");
    Path store = folder.data("z").resolve("alerts");
    NodeRuntime rotten = nodes.get("z").runtime().orElseThrow();
    awaitSnapshot("z");
    try (FileChannel table = FileChannel.open(tableFileIn(store.resolve("live")), WRITE)) {
      table.write(ByteBuffer.wrap("rot".getBytes(UTF_8)), 9);
    }
    NodeRuntime rebuilt = awaitNewRun("z", rotten);
    assertThat(awaitAlert("+1")).isEqualTo(alert);

    // The flush can then write no file, as on a full disk.
    Files.move(store.resolve("live"), store.resolve("gone"));
    while (rebuilt.diskFailure().isEmpty()) {
      rebuilt.log().snapshot();
      Thread.sleep(50);
    }
    assertThat(rebuilt.whyNotReady().orElseThrow()).contains("make room");
    awaitNewRun("z", rebuilt);
    save("a", "+2,3000,1");
    awaitAlert("+2");
    assertThat(call("z", "GET", "/v1/alerts", "").findValuesAsText("key"))
        .containsExactly("+1", "+2");
  }

  /** Only a file that says how the folder is to be read may keep the node from starting. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "z"})
  @Timeout(400)
  void aFlippedBitInAnyKindOfFileChangesNoAnswer(String name) throws Exception {
    putAndAwait(
        "x",
        "slow",
        "CREATE RULE slow ON calls PARTITION BY caller WITHIN 12 HOURS HAVING COUNT(*) >= 900;");
    save("a", "+1,3000,1");
    awaitAlert("+1");
    String path = name.equals("a") ? EVENTS : "/v1/alerts?rule=long_talk";
    JsonNode answer = call(name, "GET", path, "");
    awaitSnapshot(name);
    nodes.remove(name).close();
    Set<String> kinds = filesByKind(name).keySet();
    start(name);
    for (String kind : kinds) {
      awaitSnapshot(name);
      nodes.remove(name).close();
      Path file = filesByKind(name).get(kind);
      // Working files go when their node is closed.
      byte[] sound = file == null ? new byte[0] : Files.readAllBytes(file);
      if (sound.length > 0) {
        byte[] rotten = sound.clone();
        rotten[Math.min(100, sound.length / 2)] ^= 0x40;
        Files.write(file, rotten);
      }
      try {
        start(name);
      } catch (IOException refusal) {
        assertThat(kind).as(refusal.getMessage()).isIn("format", "beat", "shares", "sharding");
        assertThat(refusal).hasMessageContaining(folder.data(name).toString());
        Files.write(file, sound);
        start(name);
      }
      call(name, "GET", "/ready", "");
      assertThat(call(name, "GET", path, "")).as(kind).isEqualTo(answer);
    }
  }

  private void awaitSnapshot(String name) throws Exception {
    NodeRuntime runtime = nodes.get(name).runtime().orElseThrow();
    while (Folders.list(folder.data(name).resolve("log/raft/snapshots")).stream()
        .noneMatch(it -> it.toString().matches(".*snapshot_\\d+"))) {
      if (runtime.config().isCoordinator()) {
        runtime.log().snapshot();
      } else {
        // The first entry is Raft's own, so a site can do without it.
        runtime.log().trimBefore(2);
      }
      Thread.sleep(50);
    }
  }

  /** One file for each path that differs in more than its numbers. */
  private Map<String, Path> filesByKind(String name) {
    Map<String, Path> files = new TreeMap<>();
    Path data = folder.data(name);
    for (File file : FileUtils.listFiles(data.toFile(), null, true)) {
      files.put(data.relativize(file.toPath()).toString().replaceAll("\\d+", ""), file.toPath());
    }
    return files;
  }

  @Test
  void emptiedCoordinatorsThatReachNoSiteUseNoCaseIdAgain() throws Exception {
    long lostId = openCase("+1");
    NAMES.forEach(name -> nodes.remove(name).close());
    for (String name : NAMES.subList(3, 6)) {
      Folders.delete(folder.data(name));
    }
    startAll(NAMES.subList(3, 6));

    assertThat(openCase("+2")).isGreaterThan(lostId);
  }

  private long openCase(String key) throws Exception {
    JsonNode opened = call("x", "POST", "/v1/cases", "{\"key\": \"%s\"}".formatted(key));
    assertThat(opened.has("id")).as("%s", opened).isTrue();
    return opened.get("id").asLong();
  }

  /** All that is left of the vote is the term that the others learned from the forced voter. */
  @Test
  void aForcedVoteLeavesAGapThatNeedsNothingOfTheForcedVoter() throws Exception {
    List<String> coordinators = NAMES.subList(3, 6);
    coordinators.forEach(name -> nodes.remove(name).close());
    Folders.delete(folder.data("z"));
    for (String name : List.of("x", "y")) {
      LogFolder files = new LogFolder(folder.data(name).resolve("log"));
      try (LogStore store = new LogStore(files, LogPosition.NONE, true, true, failure -> {})) {
        store.saveTerm(LogPosition.nextGeneration(store.term()), "");
      }
    }
    startAll(coordinators);
    save("a", "+1,3000,1");
    awaitAlert("+1");
    assertThat(call("z", "GET", "/v1/alerts", "").findValuesAsText("type"))
        .containsExactly("gap", "alert");
  }

  @Test
  void aRollbackInPlaceOfAllVotersIsNoticedByASiteThatHasRestartedToo() throws Exception {
    assertRollbackIsNoticedBy(NAMES.subList(0, 3));
  }

  /** As when one voter is rolled back, a second has lagged, and the third's entries are cut off. */
  @Test
  void aLossThatNoSiteWasToldOfIsNoticedByACoordinatorThatHasShownTheRecord() throws Exception {
    assertRollbackIsNoticedBy(List.of("z"));
  }

  @Test
  void aRollbackThatNoNodeOutlivesIsNoticedByAReader() throws Exception {
    assertRollbackIsNoticedBy(List.of());
  }

  @Test
  void aRollbackOfAllVotersThatNoNodeOrReaderShowsLeavesAGapAheadOfEveryOffset() throws Exception {
    List<String> coordinators = NAMES.subList(3, 6);
    Map<Path, byte[]> snapshot = stopAndSnapshot(coordinators);
    startAll(coordinators);
    save("a", "+1,3000,1");
    long next = awaitAlert("+1").get("offset").asLong() + 1;
    for (String name : NAMES) {
      nodes.remove(name).close();
      Files.deleteIfExists(folder.data(name).resolve("witness"));
    }
    rollBackDisks(coordinators, snapshot);

    startAll(NAMES);
    awaitAlert("+1");
    assertThat(call("z", "GET", "/v1/alerts?from=" + next, "").findValuesAsText("type"))
        .containsExactly("gap", "alert");
  }

  @Test
  void aRebootOfAllVotersThatASiteOutlivesLeavesNoGap() throws Exception {
    List<String> coordinators = NAMES.subList(3, 6);
    save("a", "+1,3000,1");
    awaitAlert("+1");
    coordinators.forEach(name -> nodes.remove(name).close());

    reboot(coordinators);
    save("a", "+2,3000,1");

    assertThat(awaitAlert("+2").get("offset").asLong()).isEqualTo(1);
    assertThat(call("z", "GET", "/v1/alerts?from=2&wait=6000", "").get("records")).isEmpty();
  }

  /** The log has no record, so only the members' notes show that it was longer. */
  @Test
  void aStartFromSnapshotsLeavesOne() throws Exception {
    List<String> coordinators = NAMES.subList(3, 6);
    Map<Path, byte[]> snapshot = stopAndSnapshot(coordinators);
    startAll(coordinators);
    assertThat(call("z", "GET", "/v1/alerts?wait=3000", "").get("records")).isEmpty();
    coordinators.forEach(name -> nodes.remove(name).close());
    rollBack(coordinators, snapshot);

    reboot(coordinators);

    assertThat(call("z", "GET", "/v1/alerts?wait=20000", "").findValuesAsText("type"))
        .containsExactly("gap");
  }

  @Test
  void soDoesARebootThatNoSiteOutlives() throws Exception {
    NAMES.forEach(name -> nodes.remove(name).close());

    reboot(NAMES);

    assertThat(call("z", "GET", "/v1/alerts?wait=20000", "").findValuesAsText("type"))
        .containsExactly("gap");
  }

  /** Starts stopped nodes as if their files had been written in an earlier boot. */
  private void reboot(List<String> group) throws Exception {
    String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
    for (String name : group) {
      Path intact = folder.data(name).resolve("log/raft/intact");
      Files.writeString(intact, Files.readString(intact).replace(bootId, "an earlier boot"));
      Files.write(intact.resolveSibling("mark"), new byte[0]);
    }
    startAll(group);
  }

  @Test
  void aSiteThatIsRolledBackWhileCutOffSavesNothingUntilTheLossIsAccepted() throws Exception {
    List<String> members = NAMES.subList(0, 3);
    NAMES.subList(3, 6).forEach(name -> nodes.remove(name).close());
    Map<Path, byte[]> snapshot = stopAndSnapshot(members);
    startAll(members);
    save("a", "+2,1,1");
    members.forEach(name -> nodes.remove(name).close());
    rollBackDisks(members, snapshot);

    for (String name : members) {
      start(name);
    }
    for (String reason = ""; !reason.contains("force-vote"); Thread.sleep(50)) {
      HttpResponse<String> answer = attempt("a", "GET", "/ready", "");
      assertThat(answer.statusCode()).isEqualTo(503);
      reason = answer.body();
    }
  }

  @Test
  void aSitesForcedVoteEntersTheAuditTrailThoughItWasCutOffAndRestarted() throws Exception {
    save("a", "+1,1,1");
    NAMES.forEach(name -> nodes.remove(name).close());
    Folders.delete(folder.data("b"));
    start("a");
    start("b");
    while (attempt("b", "POST", "/v1/nodes/b/force-vote", "").statusCode() != 200) {
      Thread.sleep(50);
    }
    nodes.remove("b").close();
    startAll(NAMES.subList(3, 6));
    start("b");

    JsonNode trail;
    do {
      Thread.sleep(50);
      trail = call("z", "GET", "/v1/audit?kind=cluster", "");
    } while (trail.findValuesAsText("name").isEmpty());
    assertThat(trail.findValuesAsText("action")).containsExactly("force-vote");
    assertThat(trail.findValuesAsText("detail")).containsExactly("as reported by b");
    while (Folders.list(folder.data("b")).toString().contains("forced-vote")) {
      Thread.sleep(50);
    }
  }

  @Test
  void aRollbackOfASiteThatNoCoordinatorHasHeardIsNoticedByASender() throws Exception {
    List<String> members = NAMES.subList(0, 3);
    String kept = seenAfterSaving("a", "+1,1,1");
    NAMES.subList(3, 6).forEach(name -> nodes.remove(name).close());
    Map<Path, byte[]> snapshot = stopAndSnapshot(members);
    startAll(members);
    String lost = seenAfterSaving("a", "+2,1,1");
    members.forEach(name -> nodes.remove(name).close());
    rollBack(members, snapshot);
    startAll(members);
    assertThat(call("a", "GET", EVENTS, "").findValuesAsText("caller")).containsExactly("+1");
    String header = "caller,duration,premium\n";
    String forged = lost.substring(0, lost.lastIndexOf('.')) + ".0";
    for (String seen : List.of(kept, forged)) {
      call("b", "POST", EVENTS, header + seen + ",1,1", "Last-Seen", seen);
    }

    String refusal = "";
    while (!refusal.contains("force-vote")) {
      HttpResponse<String> answer =
          attempt("b", "POST", EVENTS, header + "+3,1,1", "Last-Seen", lost);
      assertThat(answer.statusCode()).isEqualTo(503);
      refusal = answer.body();
      Thread.sleep(50);
    }
  }

  private Map<Path, byte[]> stopAndSnapshot(List<String> group) throws IOException {
    Map<Path, byte[]> snapshot = new HashMap<>();
    group.forEach(name -> nodes.remove(name).close());
    for (String name : group) {
      for (Path file : Folders.list(folder.data(name).resolve("log/raft"))) {
        if (file.getFileName().toString().matches("term|mark|end|segment-.*")) {
          snapshot.put(file, Files.readAllBytes(file));
        }
      }
    }
    return snapshot;
  }

  private void rollBackDisks(List<String> group, Map<Path, byte[]> snapshot) throws IOException {
    for (Map.Entry<Path, byte[]> file : snapshot.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
    for (String name : group) {
      matchTimeIn(folder.data(name).resolve("log/raft/mark"));
    }
  }

  /** The machines' memory shows nothing either, as in new containers. */
  private void rollBack(List<String> group, Map<Path, byte[]> snapshot) throws IOException {
    rollBackDisks(group, snapshot);
    for (String name : group) {
      Files.deleteIfExists(MemoryMark.fileOf(new LogFolder(folder.data(name).resolve("log"))));
    }
  }

  /** The reader is a witness only if no node is. */
  private void assertRollbackIsNoticedBy(List<String> witnesses) throws Exception {
    List<String> coordinators = NAMES.subList(3, 6);
    Map<Path, byte[]> snapshot = stopAndSnapshot(coordinators);
    startAll(coordinators);
    save("a", "+1,3000,1");
    awaitAlert("+1");
    String seen =
        witnesses.isEmpty() ? call("z", "GET", "/v1/alerts", "").get("seen").asText() : "";
    Path witness = folder.data("b").resolve("witness");
    for (int tries = 0; tries < 600 && Files.notExists(witness); tries++) {
      Thread.sleep(50);
    }
    nodes.values().forEach(Node::close);
    for (String name : NAMES) {
      if (!witnesses.contains(name)) {
        Files.deleteIfExists(folder.data(name).resolve("witness"));
      }
    }
    rollBack(coordinators, snapshot);

    startAll(NAMES);
    awaitAlert("+1");
    assertThat(
            call("z", "GET", "/v1/alerts?from=1&wait=30000", "", "Last-Seen", seen)
                .findValuesAsText("type"))
        .startsWith("gap");
  }

  /** A true rollback keeps the change times, so the time in the mark matches that of its file. */
  private static void matchTimeIn(Path mark) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(mark));
    long nowMs;
    do {
      nowMs = System.currentTimeMillis();
      Files.write(mark, bytes.putLong(bytes.limit() - Long.BYTES, nowMs).array());
    } while (Math.abs(Files.getLastModifiedTime(mark).toMillis() - nowMs) >= 15);
  }

  private NodeRuntime awaitNewRun(String name, NodeRuntime old) throws InterruptedException {
    while (nodes.get(name).runtime().orElse(old) == old) {
      assertThat(nodes.get(name).end()).isNotDone();
      Thread.sleep(50);
    }
    return nodes.get(name).runtime().orElseThrow();
  }

  private static Path tableFileIn(Path store) throws IOException {
    return Folders.list(store).stream()
        .filter(file -> file.toString().endsWith(".sst"))
        .findFirst()
        .orElseThrow();
  }

  /** A gap passes every filter, so it may end the first wait. */
  private JsonNode awaitAlert(String key) throws Exception {
    for (long from = 0; ; ) {
      JsonNode page = call("z", "GET", "/v1/alerts?wait=60000&key=" + key + "&from=" + from, "");
      for (JsonNode record : page.get("records")) {
        if (record.has("key")) {
          return record;
        }
      }
      from = page.get("next").asLong();
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  private void awaitMetric(String node, String start) throws Exception {
    while (!attempt(node, "GET", "/metrics", "").body().contains(start)) {
      Thread.sleep(50);
    }
  }

  private void startAll(List<String> names) throws Exception {
    for (String name : names) {
      start(name);
    }
    for (String name : names) {
      call(name, "GET", "/ready", "");
    }
  }

  @Test
  void aRestartedMemberDoesNotTakeItsOwnDelayForASendersClock() throws Exception {
    save("a", "+1,1,0.5");
    nodes.remove("a").close();
    start("a");
    call("a", "GET", "/ready", "");
    assertThat(saveAfterDelay(350).statusCode()).isEqualTo(503);
    while (saveAfterDelay(0).statusCode() != 200) {
      Thread.sleep(50);
    }
  }

  private HttpResponse<String> saveAfterDelay(long delayMs) throws Exception {
    String sentAt = Long.toString(System.currentTimeMillis() - delayMs);
    String batch = "caller,duration,premium\n+2,1,0.5";
    return attempt("a", "POST", EVENTS, batch, "Source", "switch", "Sent-At", sentAt);
  }

  private void start(String name) throws IOException {
    nodes.put(name, Node.start(NodeConfig.read(folder.nodeFile(name))));
  }

  private JsonNode save(String node, String row) throws Exception {
    return call(node, "POST", EVENTS, "caller,duration,premium\n" + row);
  }

  private String seenAfterSaving(String node, String row) throws Exception {
    return insist(node, "POST", EVENTS, "caller,duration,premium\n" + row)
        .headers()
        .firstValue("Seen")
        .orElseThrow();
  }

  private JsonNode call(String node, String method, String path, String body, String... headers)
      throws Exception {
    return new ObjectMapper().readTree(insist(node, method, path, body, headers).body());
  }

  /** Repeats the call for as long as the node answers 503. A batch is its own idempotency key. */
  private HttpResponse<String> insist(
      String node, String method, String path, String body, String... headers) throws Exception {
    while (true) {
      HttpResponse<String> response = attempt(node, method, path, body, headers);
      if (response.statusCode() != 503) {
        return response;
      }
      Thread.sleep(50);
    }
  }

  private HttpResponse<String> attempt(
      String node, String method, String path, String body, String... headers) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                URI.create("http://" + deployment.addresses().get(node).http() + path))
            .header("Authorization", "Bearer " + deployment.tokens().main())
            .header("Content-Type", body.startsWith("{") ? "application/json" : "text/csv")
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (method.equals("POST")) {
      request.header("Idempotency-Key", Integer.toString(body.hashCode()));
    }
    return http.send(
        (headers.length == 0 ? request : request.headers(headers)).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static Map<String, Endpoints> freeAddresses() throws IOException {
    Map<String, Endpoints> addresses = new HashMap<>();
    for (String name : NAMES) {
      addresses.put(name, PortBlocks.nextEndpoints());
    }
    return addresses;
  }
}
