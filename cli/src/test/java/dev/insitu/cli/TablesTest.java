package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.host.Folders;
import dev.insitu.lab.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tables on real processes, as a desk uses them. The cases build on each other. */
@Tag("slow")
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TablesTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, callee TEXT, charge DECIMAL(8, 2));
      CREATE TABLE subs (msisdn TEXT PRIMARY KEY, cap DECIMAL(10, 2), segment TEXT NULL);
      CREATE RULE over ON calls PARTITION BY caller WITHIN 1 HOUR
      HAVING SUM(charge) > MAX(LOOKUP(subs.cap, caller)) SETTLE 500 MILLISECONDS QUIET 1 HOUR;
      """;

  @TempDir static Path root;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.up(root, 2, RULES);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.processes().close();
  }

  @Test
  @Order(1)
  void eachPhoneIsHeldToItsOwnLimitWhichTheEvidenceShows() throws Exception {
    Path sheet =
        cluster.file(
            "subs.csv",
            "\ufeffPhone;Cap;Segment;Since\r\n+1;100,50;gold;2020-01-01 10:00:00\r\n+2;1000;;\r\n+3;100;\"\";\r\n");
    assertThat(cluster.run("tables", "put", "subs", sheet, "--rename", "Phone=msisdn").err())
        .contains("no such columns: Since");
    cluster.run("tables", "set", "subs", "+3", "cap=500");
    awaitSites("subs");
    for (String site : List.of("s0", "s1")) {
      for (String caller : List.of("+2", "+3", "unknown", "+1")) {
        call(site, caller, "+881", 60);
      }
    }

    cluster.awaitAlerts("over", "+1");
    assertThat(
            cluster
                .alerts("over")
                .get(0)
                .at("/events/0")
                .get("LOOKUP(subs.cap, caller)")
                .asDouble())
        .isEqualTo(100.5);
    assertThat(rows("subs", "--site", "s1")).isEqualTo(rows("subs")).hasSize(3);
    assertThat(cluster.run("tables", "show", "subs", "+1").out()).contains("100.5", "gold");
    assertThat(cluster.run("lists", "show").out()).doesNotContain("subs");
    assertThat(cluster.run("explain", "over").out()).contains("Every site gets the whole of subs");
  }

  @Test
  @Order(2)
  void aLaterRuleDeclaresItsTableAndSeesEarlierEventsUnderTheFirstRows() throws Exception {
    Run put =
        cluster.run(
            "rules",
            "put",
            cluster.file(
                "later.sql",
                """
            CREATE STREAM calls (caller TEXT, callee TEXT, charge DECIMAL(8, 2));
            CREATE TABLE subs (msisdn TEXT PRIMARY KEY, cap DECIMAL(10, 2), segment TEXT NULL, vip BOOLEAN DEFAULT FALSE);
            CREATE TABLE rates (prefix TEXT PRIMARY KEY, price INT);
            CREATE RULE dear ON calls PARTITION BY LOOKUP_PREFIX(rates.prefix, callee) WITHIN 1 HOUR
            WHERE NOT LOOKUP(subs.vip, caller) HAVING SUM(LOOKUP_PREFIX(rates.price, callee)) >= 70 QUIET 1 HOUR;
            """));
    assertThat(put.err()).contains("rates has never been filled").doesNotContain("subs has");
    call("s0", "+2", "+882", 1);
    cluster.run(
        "tables",
        "put",
        "rates",
        cluster.file(
            "rates.ndjson",
            "{\"prefix\": \"+8\", \"price\": 99}\n{\"prefix\": \"+88\", \"price\": 10}\n"));

    cluster.awaitAlerts("dear", "+88");
    assertThat(cluster.alerts("dear").get(0).get("events")).hasSize(7);
  }

  @Test
  @Order(3)
  void aBacktestUsesTheRowsOfEachEventsTimeOrElseTodays() throws Exception {
    Path rule =
        cluster.file(
            "tried.sql",
            "CREATE RULE tried ON calls PARTITION BY caller WITHIN 1 HOUR HAVING SUM(charge - LOOKUP(subs.cap, caller)) > 0 SETTLE 0 SECONDS QUIET 1 HOUR");
    cluster.run("tables", "set", "subs", "+3", "cap=5");

    assertThat(cluster.run("rules", "backtest", rule, "--json").json().findValuesAsText("key"))
        .doesNotContain("+3");
    assertThat(
            cluster
                .run("rules", "backtest", rule, "--json", "--current-lists")
                .json()
                .findValuesAsText("key"))
        .containsOnly("+3");
  }

  @Test
  @Order(3)
  void badInputIsRefusedAndChangesNothing() throws Exception {
    List<String> before = rows("subs");
    String many =
        IntStream.range(0, 200_000).mapToObj(i -> "+7" + i + ",5\n").collect(Collectors.joining());

    cluster.assertRefused(
        "PUT", "/v1/tables/subs", "msisdn,cap\n+1,5\n+2,much\n", 400, "line 3: cap must be");
    cluster.assertRefused(
        "PUT", "/v1/tables/subs", "msisdn,cap\n+1,5\n+2,6\n+1,5\n", 400, "line 4: an earlier row");
    cluster.assertRefused(
        "PUT",
        "/v1/tables/subs",
        "msisdn,cap\n" + many + "+75,6\n",
        400,
        "line 200002: an earlier row");
    cluster.assertRefused(
        "PUT", "/v1/tables/subs", "msisdn,cap\n3.85911E+11,5\n", 400, "has rounded");
    cluster.assertRefused("PUT", "/v1/tables/subs", "msisdn,limit\n+1,5\n", 400, "no column 'cap'");
    cluster.assertRefused("PUT", "/v1/tables/subs", "msisdn,cap\n", 400, "tables put --empty");
    cluster.assertRefused("PUT", "/v1/tables/sub", "msisdn,cap\n+1,5\n", 404, "only rates, subs");
    cluster.assertRefused(
        "PUT",
        "/v1/tables/subs",
        "CREATE TABLE subs (msisdn TEXT PRIMARY KEY)",
        409,
        "can only gain");
    cluster.assertRefused(
        "PUT", "/v1/tables/subs/+1", "{\"cap\": 1, \"segmnt\": \"a\"}", 400, "only the columns");
    cluster.assertRefused(
        "PUT", "/v1/tables/subs/+1", "{\"cap\": 1,\n \"msisdn\": \"+2\"}", 400, "another key");
    cluster.assertRefused("PUT", "/v1/tables/subs/+1", "segment\ngold\n", 400, "no column 'cap'");
    cluster.assertRefused("DELETE", "/v1/tables/subs/+9", "", 404, "no such entry");
    cluster.assertRefused("PUT", "/v1/lists/subs", "+1\n", 409, "is a table");
    cluster.assertRefused("PUT", "/v1/lists/subs/+1", "", 409, "is a table");
    cluster.assertRefused("DELETE", "/v1/lists/subs/+1", "", 409, "is a table");
    assertThatThrownBy(
            () -> cluster.coordinators().change("PUT", "/v1/lists/subs", "", "If-None-Match", "*"))
        .hasMessageContaining("is a table");

    assertThat(rows("subs")).isEqualTo(before);
  }

  @Test
  @Order(4)
  void aBackupBringsRowsBackAndWhatIsShownCanBePut() throws Exception {
    cluster.run("tables", "set", "subs", "+4", "cap=12345678.90", "segment=", "vip=true");
    List<String> before = rows("subs");
    Path backup = root.resolve("backup");
    cluster.assertRefused(
        "PUT", "/v1/tables/subs", "msisdn,cap\n+1,5\n", 400, "the rule dear reads");
    cluster.run("backup", backup);
    cluster.run("tables", "remove", "subs", "+1");
    cluster.run("tables", "set", "subs", "+2", "cap=1");

    cluster.run("restore", backup, "--overwrite");
    assertThat(rows("subs")).isEqualTo(before);

    cluster.run("tables", "put", "subs", cluster.file("shown", String.join("\n", before)));
    assertThat(rows("subs")).isEqualTo(before);
  }

  @Test
  @Order(5)
  void aTableThatAllCoordinatorsHaveLostComesBackFromTheSites() throws Exception {
    awaitSites("subs");
    awaitSites("rates");
    List<String> before = rows("rates");
    for (LocalNode node : cluster.nodes(null)) {
      cluster.processes().kill(node.name());
      Folders.delete(Path.of(node.data()));
    }
    for (LocalNode node : cluster.nodes(null)) {
      cluster.processes().start(node.name());
    }
    TestCluster.await(
        () -> cluster.attempt("tables", "set", "rates", "+9", "price=70").exitCode() == 0);
    awaitSites("rates");
    call("s0", "+2", "+91", 1);

    TestCluster.await(() -> cluster.alertedKeys("dear").contains("+9"));
    assertThat(cluster.alertedKeys("dear")).contains("+9");
    assertThat(rows("rates")).containsAll(before).hasSize(3);
  }

  private static void call(String site, String caller, String callee, int charge) throws Exception {
    new Caller(
            cluster.processes().token(), cluster.nodes(site).stream().map(LocalNode::url).toList())
        .save(
            "{\"caller\": \"%s\", \"callee\": \"%s\", \"charge\": %d}"
                .formatted(caller, callee, charge));
  }

  /** The members of a site, or for null the coordinators. */
  private static List<String> rows(String... tableAndOptions) {
    return cluster
        .run(
            Stream.concat(Stream.of("tables", "show", "--rows"), Stream.of(tableAndOptions))
                .toArray())
        .out()
        .lines()
        .toList();
  }

  private static void awaitSites(String table) throws Exception {
    TestCluster.await(
        () -> cluster.run("tables", "show", table, "--json").json().get("lacking").isEmpty());
  }
}
