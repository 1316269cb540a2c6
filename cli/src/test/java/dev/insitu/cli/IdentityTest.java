package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.cli.client.Nodes;
import dev.insitu.host.Folders;
import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.host.config.Right;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.protocol.catalog.Plan;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Users, their tokens, the audit trail, certificates and monitoring, on one cluster of real
 * processes.
 */
@Tag("slow")
@Tag("deadline")
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class IdentityTest {
  private static final String STOPPED = "InsituDetectionStopped";
  private static final List<String> COORDINATORS = List.of("c0", "c1", "c2");
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path root;

  private static SignInTour signIn;
  private static LocalCluster processes;
  private static TestCluster cluster;
  private static Optional<Prometheus> monitor = Optional.empty();

  @BeforeAll
  static void start() throws IOException {
    signIn = new SignInTour();
    processes =
        LocalCluster.prepare(
            root, new ClusterSpec(2, TestCluster.RULES, Plan.ADAPTIVE), System.err::println);
    cluster = new TestCluster(root, processes);
    File file = new DeploymentFolder(root).nodeFile("c0").toFile();
    Output.JSON.writeValue(
        file, ((ObjectNode) Output.JSON.readTree(file)).set("oidc", signIn.settings()));
    processes.startAll(System.err::println);
    if (Prometheus.isInstalled()) {
      monitor =
          Optional.of(
              new Prometheus(
                  root.resolve("prometheus"), processes.nodes(), add("prometheus", "metrics")));
    }
  }

  @AfterAll
  static void stop() throws IOException {
    monitor.ifPresent(Prometheus::close);
    processes.close();
    signIn.close();
  }

  @Test
  @Order(1)
  void noPromiseBreaksWhileTokensAreRevokedAndCertificatesRenewed() throws Exception {
    Map<String, Double> expiries = new HashMap<>();
    for (LocalNode node : processes.nodes()) {
      expiries.put(node.name(), expiryAt(node));
    }
    CompletableFuture<Run> bench =
        CompletableFuture.supplyAsync(
            () ->
                cluster.attempt(
                    "bench", "--rate", 200, "--warm-up", 10, "--seconds", 15, "--frauds", 180),
            task -> new Thread(task).start());
    while (!bench.isDone()) {
      String token = add("ana", "read");
      awaitEverywhere(token, 200);
      long startNanos = System.nanoTime();
      cluster.run("token", "revoke", "ana");
      awaitEverywhere(token, 401);
      System.err.printf(
          "Revoked at every node within %d ms%n", (System.nanoTime() - startNanos) / 1_000_000);
      cluster.run("certs", "renew");
    }

    assertThat(bench.get().exitCode()).as(bench.get().out() + bench.get().err()).isZero();
    for (LocalNode node : processes.nodes()) {
      TestCluster.await(() -> expiryAt(node) > expiries.get(node.name()));
      assertThat(expiryAt(node)).isGreaterThan(expiries.get(node.name()));
    }
  }

  @Test
  @Order(2)
  void theDashboardShowsTheLoadAndCountsEachAlert() throws Exception {
    Prometheus prometheus = prometheus();
    prometheus.awaitAlarm(STOPPED, "inactive");
    assertThat(prometheus.alarms()).allMatch(alarm -> alarm.get("health").asText().equals("ok"));
    for (String query : Prometheus.queriesOfTheDashboard()) {
      TestCluster.await(() -> !prometheus.values(query).isEmpty());
      assertThat(prometheus.values(query)).as(query).anyMatch(Double::isFinite);
    }
    for (String rule : List.of("premium_roaming", "hot_number", "probe_then_pump")) {
      double alerts =
          (double)
              cluster.alerts(rule).stream()
                  .filter(it -> it.get("type").asText().equals("alert"))
                  .count();
      String counts = "insitu_rule_alerts_total{rule='" + rule + "'}";
      TestCluster.await(() -> prometheus.values(counts).equals(List.of(alerts, alerts, alerts)));
      assertThat(prometheus.values(counts)).containsExactly(alerts, alerts, alerts);
    }
    assertThat(prometheus.values("insitu_rule_alerts_total > 0")).isNotEmpty();
  }

  @Test
  @Order(3)
  void eachRoleDoesOnlyItsWorkAndTheTrailSaysWhoDidWhat() throws Exception {
    String secret = add("bo", "rules");
    Nodes bo = new Nodes(List.of(processes.node("c1").url()), secret, null);
    Nodes cy = new Nodes(List.of(processes.node("c1").url()), add("cy", "read"), null);
    String rule =
        "CREATE RULE mine ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= 500 WITH PROBABILITY >= 1;";
    String stream = "CREATE STREAM logins (account TEXT);";
    bo.call("PUT", "/v1/rules/mine", rule);
    bo.call("DELETE", "/v1/rules/mine", "");
    bo.call("PUT", "/v1/lists/vip", "+1\n+2\n");
    bo.call("DELETE", "/v1/lists/vip/+1", "");
    cy.get("/v1/streams/calls/events?column=caller&value=+385");
    new Nodes(List.of(processes.node("c1").url()), processes.token(), null)
        .call("PUT", "/v1/streams/logins", stream);
    assertThatThrownBy(() -> cy.call("PUT", "/v1/rules/mine", rule))
        .hasMessageContaining("'rules', which cy lacks");
    assertThatThrownBy(() -> bo.call("PUT", "/v1/streams/logins", stream))
        .hasMessageContaining("administer");
    assertThatThrownBy(() -> bo.get("/v1/audit")).hasMessageContaining("administer");
    assertThatThrownBy(() -> bo.call("POST", "/v1/tokens", "{}"))
        .hasMessageContaining("administer");

    assertThat(trail("--limit", 8))
        .containsExactly(
            "deployment:administer put stream logins",
            "cy investigate key +385",
            "bo remove list vip",
            "bo put list vip",
            "bo delete rule mine",
            "bo put rule mine",
            "deployment:administer add token cy",
            "deployment:administer add token bo");
    String place =
        cluster.run("audit", "--user", "bo", "--limit", 3).err().replaceAll(".* ", "").strip();
    assertThat(trail("--user", "bo", "--after", place)).containsExactly("bo put rule mine");
    assertThat(trail("--kind", "key", "--name", "+385")).hasSize(1);
    JsonNode put = cluster.run("audit", "--name", "mine", "--json").lines().get(1);
    assertThat(put.get("detail").asText()).contains("COUNT(*) >= 500");
    assertThat(trail("--since", put.get("at"), "--until", put.get("at")))
        .containsExactly("bo put rule mine");
    assertThat(cluster.attempt("audit", "--kind", "rules").err()).contains("one of rule, list");

    assertThat(status("c0", "/v1/alerts", add("grafana", "metrics"))).isEqualTo(403);
    String local =
        cluster.run("token", "add", "switch", "--role", "read", "--site", "s1").out().strip();
    for (LocalNode node : processes.nodes()) {
      awaitAt(node.name(), local, "s1".equals(node.site()) ? 200 : 401);
    }
    assertThat(cluster.attempt("token", "add", "x", "--role", "read", "--site", "").err())
        .contains("empty");
    assertThat(cluster.attempt("token", "revoke", "deployment:administer").err())
        .contains("first add another");
    assertThat(cluster.run("token", "list").out())
        .contains("bo ", "deployment:s1:ingest")
        .doesNotContain(secret);
  }

  @Test
  @Order(4)
  void peopleSignInAtTheirProvider() throws Exception {
    signIn.useTheApi(processes.node("c0").url());
    signIn.useTheConsoleAndTheCommandLine(processes.node("c0").url(), root.resolve("home"));
  }

  @Test
  @Order(5)
  void theAlarmSoundsIfNoSiteIsHeardAndASiteLearnsOfARevocationWhenItReturns() throws Exception {
    Prometheus prometheus = prometheus();
    String token = add("di", "read");
    awaitEverywhere(token, 200);
    InputStream alerts =
        HTTP.send(
                request("c2", "/v1/alerts", token).header("Accept", "text/event-stream").build(),
                HttpResponse.BodyHandlers.ofInputStream())
            .body();
    prometheus.awaitAlarm(STOPPED, "inactive");
    processes.cut("s0");
    processes.cut("s1");
    cluster.run("token", "revoke", "di");
    prometheus.awaitAlarm(STOPPED, "firing");
    assertThat(new String(alerts.readAllBytes(), UTF_8))
        .as("a stream ends with its token")
        .contains("data:");
    assertThat(status("s0a", "/metrics", token)).isEqualTo(200);

    processes.heal("s0");
    processes.heal("s1");
    long startNanos = System.nanoTime();
    awaitEverywhere(token, 401);
    System.err.printf(
        "Revoked %d ms after the sites' return%n", (System.nanoTime() - startNanos) / 1_000_000);
    prometheus.awaitAlarm(STOPPED, "inactive");
  }

  @Test
  @Order(6)
  void noOldOrEmptyDiskBringsARevokedTokenBack() throws Exception {
    String named = add("ed", "read");
    String deployed =
        Files.readString(new DeploymentFolder(root).vault().tokenFile(Right.READ)).strip();
    awaitEverywhere(named, 200);
    awaitEverywhere(deployed, 200);
    List<String> restored = List.of("c0", "c1", "c2", "s0a");
    for (String node : restored) {
      processes.pause(node);
    }
    for (String node : restored) {
      Folders.copy(dataOf(node), root.resolve(node + ".copy"));
    }
    for (String node : restored) {
      processes.resume(node);
    }
    cluster.run("token", "revoke", "ed");
    cluster.run("token", "revoke", "deployment:read");
    String later = add("flo", "read");
    awaitEverywhere(later, 200);

    for (boolean emptied : new boolean[] {false, true}) {
      List<String> harmed = emptied ? COORDINATORS : restored;
      for (String node : harmed) {
        processes.kill(node);
      }
      for (String node : harmed) {
        Folders.delete(dataOf(node));
        if (!emptied) {
          Folders.copy(root.resolve(node + ".copy"), dataOf(node));
        }
        processes.start(node);
      }
      Caller.await(
          () -> {
            boolean allServe = true;
            for (String node : harmed) {
              assertThat(status(node, "/metrics", named)).as(node).isIn(0, 401, 503);
              assertThat(status(node, emptied ? "/v1/alerts" : "/metrics", deployed))
                  .as(node)
                  .isIn(0, 401, 503);
              allServe &= status(node, "/metrics", later) == 200;
            }
            return allServe;
          });
      awaitEverywhere(later, 200);
      awaitEverywhere(named, 401);
      awaitEverywhere(deployed, 401);
    }
  }

  private static Prometheus prometheus() {
    assumeTrue(monitor.isPresent(), "Put prometheus on the PATH.");
    return monitor.get();
  }

  private static Path dataOf(String node) throws IOException {
    return Path.of(processes.node(node).data());
  }

  private static String add(String user, String role) {
    return cluster.run("token", "add", user, "--role", role).out().strip();
  }

  private static List<String> trail(Object... options) throws IOException {
    return cluster
        .run(Stream.concat(Stream.of("audit", "--json"), Stream.of(options)).toArray())
        .lines()
        .stream()
        .map(
            record ->
                Stream.of("user", "action", "kind", "name")
                    .map(field -> record.get(field).asText())
                    .collect(Collectors.joining(" ")))
        .toList();
  }

  private static double expiryAt(LocalNode node) throws Exception {
    String name = "insitu_certificate_expiry_timestamp_seconds ";
    return new Caller(processes.token(), List.of(node.url()))
        .get("/metrics")
        .lines()
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .sum();
  }

  private static void awaitEverywhere(String token, int status) throws Exception {
    for (LocalNode node : processes.nodes()) {
      awaitAt(node.name(), token, status);
    }
  }

  private static void awaitAt(String node, String token, int status) throws Exception {
    TestCluster.await(() -> status(node, "/metrics", token) == status);
    assertThat(status(node, "/metrics", token)).as(node).isEqualTo(status);
  }

  /** It is 0 for a node that is down. */
  private static int status(String node, String path, String token) throws InterruptedException {
    try {
      return HTTP.send(request(node, path, token).build(), HttpResponse.BodyHandlers.discarding())
          .statusCode();
    } catch (IOException down) {
      return 0;
    }
  }

  private static HttpRequest.Builder request(String node, String path, String token)
      throws IOException {
    return HttpRequest.newBuilder(URI.create(processes.node(node).url() + path))
        .header("Authorization", "Bearer " + token);
  }
}
