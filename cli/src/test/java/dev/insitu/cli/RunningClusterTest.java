package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.insitu.cli.client.Nodes;
import dev.insitu.lab.bench.Bench;
import dev.insitu.lab.bench.BenchReport;
import dev.insitu.lab.bench.FaultPlan;
import dev.insitu.lab.bench.FaultPlan.Aim;
import dev.insitu.lab.bench.FaultPlan.Harm;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.lab.history.Violation.Kind;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.clock.Time;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real processes under faults, and in the hands of analysts. They start slowly, so these share
 * them.
 */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("slow")
@Tag("deadline")
class RunningClusterTest {
  /**
   * A machine that is slow enough breaks these without any bug. The lab's {@code KillAndCutTest}
   * demands them too.
   */
  private static final Set<Kind> MATTERS_OF_SPEED = Set.of(Kind.LATE, Kind.UNHEARD, Kind.STATUS);

  private static TestCluster cluster;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    cluster = TestCluster.up(folder);
  }

  @AfterEach
  void heal() throws Exception {
    cluster.processes().heal("s2");
    TestCluster.await(() -> cluster.attempt("status").exitCode() == 0);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.processes().down();
  }

  /** Comes first, as its check must know every event that the cluster has saved. */
  @Test
  @Order(1)
  void nothingIsLostAndEachMatchIsAlertedOnceThroughAKillAndACut() throws Exception {
    TrafficSpec traffic =
        TrafficSpec.of(Scenario.ORDINARY, 1, TestCluster.SITES, 2_000, Time.MAX_TIME)
            .withFraudsPerMinute(60, 1_000);
    FaultPlan faults = new FaultPlan(List.of(Harm.KILL, Harm.CUT), Aim.SITE_LEADER, 2, 4_000);

    BenchReport report =
        Bench.run(
            cluster.processes(),
            new Bench.Spec(traffic, 20_000, 2_000, 0, faults),
            System.err::println);

    assertThat(report.violations()).allMatch(it -> MATTERS_OF_SPEED.contains(it.kind()));
    assertThat(report.checkedAlerts()).isPositive();
    assertThat(report.perThousandEvents().records()).isPositive();
  }

  @Test
  void aRuleReplacedDuringACutGivesTheReferencesAlertsForEachVersion() throws Exception {
    new RuleReplacement(cluster).run();
  }

  @Test
  void statusHasEverySitesVitals() throws Exception {
    TestCluster.await(
        () ->
            cluster.attempt("status", "--json").json().findValues("clock_offset_ms").size()
                == TestCluster.SITES);
    JsonNode status = cluster.attempt("status", "--json").json();

    assertThat(status.findValues("bytes_per_minute"))
        .hasSize(TestCluster.SITES)
        .allMatch(bytes -> bytes.asLong() > 0);
    assertThat(cluster.attempt("status").out()).contains("s2", "premium_roaming");
  }

  @Test
  void statusNamesTheNodesThatAreDead() throws Exception {
    List<String> victims = List.of("s1b", "c2");
    for (String victim : victims) {
      cluster.processes().kill(victim);
    }
    Run status = cluster.attempt("status");
    for (String victim : victims) {
      cluster.processes().start(victim);
    }
    assertThat(status.exitCode()).isEqualTo(Failures.FOUND_WANTING);
    assertThat(status.out()).contains("Bring back s1b.", "Bring back c2.");
  }

  @Test
  void aHandoverMovesTheWorkToTheStandbyOnceAndIsRecorded() throws Exception {
    JsonNode before = cluster.run("standby", "--wait", 60, "--json").json();
    String from = before.get("active").asText();
    String to = before.get("team").asText();
    assertThat(cluster.run("status").out()).contains("The standby at " + to + " is warm");

    for (int call = 0; call < 2; call++) {
      assertThat(cluster.run("hand-over", from).out()).contains(to + " are active");
    }
    assertThat(cluster.run("standby", "--wait", 60).out()).contains("standby at " + from);
    assertThat(cluster.run("audit", "--kind", "cluster").out()).containsOnlyOnce("hand-over");
    TestCluster.await(() -> coordinatorsWith("insitu_detection_share 0.0") == 2);
    assertThat(coordinatorsWith("insitu_detection_share 0.0")).isEqualTo(2);
    assertThat(coordinatorsWith("insitu_coordinator_standby 1.0")).isEqualTo(1);
  }

  private static long coordinatorsWith(String sample) throws IOException {
    return cluster.coordinators().textFromEach("/metrics").stream()
        .flatMap(String::lines)
        .filter(sample::equals)
        .count();
  }

  @Test
  void aCoordinatorThatIsStoppedHandsOverFirst() throws Exception {
    String from = cluster.run("standby", "--wait", 60, "--json").json().get("active").asText();
    LocalNode owner =
        cluster.processes().nodes().stream()
            .filter(node -> node.place().equals(from))
            .findFirst()
            .orElseThrow();
    Path log = cluster.folder().resolve("nodes/" + owner.name() + "/node.log");
    int earlier = Files.readString(log).length();
    ProcessHandle process = ProcessHandle.of(owner.pid()).orElseThrow();
    process.destroy();
    process.onExit().join();
    String lastWords = Files.readString(log).substring(earlier);
    cluster.processes().start(owner.name());

    assertThat(lastWords).contains("This coordinator stops, and has handed its work over");
  }

  @Test
  void alertsRefusesAMisspeltRuleButReadsADeletedOnes() throws Exception {
    String rule =
        "CREATE RULE brief ON calls PARTITION BY caller WITHIN 1 MINUTES WHERE callee = 'brief'"
            + " HAVING COUNT(*) >= 1 WITH PROBABILITY >= 0.5";
    cluster.run("rules", "put", cluster.file("brief.sql", rule));
    Path call =
        cluster.file("brief.csv", "caller,callee,duration,premium,abroad\n+1,brief,1,0,0\n");
    // A site's clock may be a little behind the rule's start, and an earlier call is no match.
    TestCluster.await(
        () ->
            cluster.run("send", "--site", "s0", call) != null
                && !cluster.alerts("brief").isEmpty());
    cluster.run("rules", "delete", "brief");

    assertThat(cluster.run("alerts", "--rule", "brief", "--key", "+1").out()).contains("brief");
    assertThat(cluster.run("alerts", "--rule", "brief", "--key", "1").out())
        .doesNotContain("brief");
    Run misspelt = cluster.attempt("alerts", "--rule", "breif");
    assertThat(misspelt.exitCode()).isEqualTo(Failures.BAD_INPUT);
    assertThat(misspelt.err()).contains("breif");
    assertThat(cluster.attempt("alerts", "--until", 1799000000).err()).contains("epoch seconds");
  }

  @Test
  void aFileOfRulesCanBePutAgainButNotOnAnotherStream() {
    assertThat(cluster.run("rules", "put", TestCluster.RULES).out())
        .contains("version 1 of hot_number applies from the start");
    assertThat(cluster.attempt("rules", "put", "../examples/wangiri.sql").err())
        .contains("no stream border_calls");
  }

  @Test
  void sendNamesTheLineOfABadEvent() throws IOException {
    Path file =
        cluster.file(
            "bad.csv",
            """
            site,caller,callee,duration,premium,abroad,remark
            s0,a,b,1,0.5,false,"a column that
            the stream lacks"
            s1,a,b,1,0.5,false,
            s1,a,b,1,1.5,false,
            """);

    Run run = cluster.attempt("send", file);

    assertThat(run.exitCode()).isEqualTo(Failures.BAD_INPUT);
    assertThat(run.err()).contains("bad.csv, line 5: premium", "1 events were saved");
  }

  @Test
  void sendSavesNoRowAtAnotherSiteOrAtAGuessedTime() throws IOException {
    String header = "site,caller,callee,duration,premium,abroad";
    Path both = cluster.file("both.csv", header + "\ns1,a,b,1,0,0\ns0,a,b,1,0,0\n");
    Path timed = cluster.file("timed.csv", "timestamp," + header + "\n5,s0,a,b,1,0,0\n");
    Path seconds = cluster.file("seconds.csv", "time," + header + "\n1799000000,s0,a,b,1,0,0\n");

    assertThat(sendToS0(both).err()).contains("of s1 and of s0", "0 events were saved");
    assertThat(sendToS0(both, "--only-site", "s1").err()).contains("this node is of s0");
    assertThat(sendToS0(both, "--site", "s1").exitCode()).isEqualTo(Failures.BAD_INPUT);
    assertThat(sendToS0(both, "--only-site", "s7").err()).contains("no events of the site s7");
    assertThat(sendToS0(timed).err()).contains("'timestamp' but no 'time'");
    assertThat(sendToS0(seconds, "--end-now").err()).contains("epoch seconds");
    assertThat(sendToS0(both, "--only-site", "s0", "--json").json().at("/saved/s0").asInt())
        .isOne();
  }

  @Test
  void aFileWithTimesIsSavedOnceHoweverOftenItIsSent() throws Exception {
    String header = "time,site,caller,callee,duration,premium,abroad\n";
    String row = System.currentTimeMillis() + ",%s,again,b,1,%s,0\n";
    String twins = row.formatted("s0", 0).repeat(2);
    cluster.attempt("send", cluster.file("again.csv", header + twins + row.formatted("s1", 7)));
    Path mended = cluster.file("again.csv", header + twins + row.formatted("s1", 0));
    cluster.run("send", mended);
    cluster.run("send", mended);
    assertThat(savedAtS0("again")).isEqualTo(2);

    Path grown = cluster.file("again.csv", header + twins + row.formatted("s0", 0));
    cluster.run("send", grown);
    cluster.run("send", grown);
    assertThat(savedAtS0("again")).isEqualTo(3);

    Path other =
        cluster.file("again.csv", header + row.formatted("s0", 0) + row.formatted("s0", 1));
    cluster.run("send", other);
    cluster.run("send", other);
    assertThat(savedAtS0("again")).isEqualTo(4);
  }

  @Test
  void eventsWithoutTimesAreNewInEveryRunAndAreNotDatedByMistake() throws Exception {
    String header = "site,caller,callee,duration,premium,abroad";
    Path untimed = cluster.file("untimed.csv", header + "\ns0,untimed,b,1,0,0\n");
    Path begun =
        cluster.file("begun.csv", header + ",begun\ns0,untimed,b,1,0,0,2027-01-04 09:00:00\n");

    assertThat(cluster.run("send", untimed).err()).contains("dated by its arrival");
    cluster.run("send", untimed);
    assertThat(cluster.attempt("send", begun).err()).contains("'begun' but no 'time'");
    assertThat(savedAtS0("untimed")).isEqualTo(2);
  }

  @Test
  void aFollowedFolderIsSavedOnceThoughItsSenderAndTheSitesMembersAreKilled() throws Exception {
    new KilledWatcher(cluster).run();
  }

  private static long savedAtS0(String caller) throws Exception {
    Nodes site =
        new Nodes(
            List.of(cluster.processes().node("s0a").url()), cluster.processes().token(), null);
    long count = 0;
    for (long from = 0; ; ) {
      JsonNode page = site.get("/v1/streams/calls/events?limit=5000&from=" + from);
      if (page.get("events").isEmpty()) {
        return count;
      }
      count += page.findValuesAsText("caller").stream().filter(caller::equals).count();
      from = page.get("next").asLong();
    }
  }

  private static Run sendToS0(Object... arguments) throws IOException {
    Path token = cluster.file("token", cluster.processes().token());
    String url = cluster.processes().node("s0a").url();
    return Run.insitu(
        Stream.concat(Stream.of("send", "--url", url, "--token-file", token), Stream.of(arguments))
            .toArray());
  }

  @Test
  void theExampleAlertingRulesNameMetricsThatExist() throws IOException {
    JsonNode rules =
        new YAMLMapper().readTree(Path.of("../examples/prometheus-alerts.yaml").toFile());
    List<String> names =
        Pattern.compile("insitu_\\w+")
            .matcher(String.join(" ", rules.findValuesAsText("expr")))
            .results()
            .map(MatchResult::group)
            // This cluster has no connectors. ConnectorsTest reads their lag.
            .filter(name -> !name.startsWith("insitu_connector_"))
            .toList();

    assertThat(names).isNotEmpty();
    assertThat(metricsOf("s0a") + metricsOf("c0") + metricsOf("c1") + metricsOf("c2"))
        .contains(names);
  }

  private static String metricsOf(String node) throws IOException {
    URLConnection call =
        new URL(cluster.processes().node(node).url() + "/metrics").openConnection();
    call.setRequestProperty("Authorization", "Bearer " + cluster.processes().token());
    try (InputStream text = call.getInputStream()) {
      return new String(text.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  @Test
  void aTryOfAChangeThatAProxyDeliversAgainIsAnsweredAlikeAndUndoesNothing() throws Exception {
    Path file =
        cluster.file(
            "held.sql",
            "CREATE RULE held ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) > 50;");
    String coordinator =
        cluster.processes().nodes().stream()
            .filter(node -> node.site() == null)
            .findFirst()
            .orElseThrow()
            .url();
    cluster.run("rules", "put", "--no-wait", file);
    try (LossyProxy proxy = new LossyProxy(coordinator)) {
      Path token = cluster.file("held.token", cluster.processes().token());
      Run deletion =
          Run.insitu("rules", "delete", "held", "--url", proxy.url(), "--token-file", token);
      assertThat(deletion.exitCode()).as(deletion.err()).isZero();
      assertThat(deletion.out()).startsWith("version 1 of held");
      assertThat(
              Run.insitu("rules", "delete", "held", "--url", proxy.url(), "--token-file", token)
                  .exitCode())
          .isEqualTo(2);

      // The coordinators' clocks may differ by half a second.
      Thread.sleep(1000);
      cluster.run("rules", "put", "--no-wait", file);
      assertThat(proxy.deliverLostTryAgain()).isEqualTo(409);
    }
    cluster.run("rules", "delete", "held");
  }
}
