package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.assertions.LocatorAssertions;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import dev.insitu.host.Folders;
import dev.insitu.lab.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

/** Lists on real processes, as a desk uses them. The cases build on each other. */
@Tag("slow")
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ListsTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, callee TEXT);
      CREATE LIST hot; CREATE LIST trusted;
      CREATE RULE hot_calls ON calls PARTITION BY caller WITHIN 1 HOUR
      WHERE callee STARTS WITH LIST hot AND caller NOT IN LIST trusted HAVING COUNT(*) >= 2 QUIET 1 HOUR;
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
  void earlierEventsUseTheFirstVersionAndLaterOnesThatOfTheirSaving() throws Exception {
    call("s0", "early", "+8821");
    call("s1", "early", "+8822");
    call("s0", "kept", "+8823");
    call("s0", "missed", "+9991");
    cluster.run(
        "lists", "put", "hot", cluster.file("hot.txt", "\ufeff+882\r\n\r\n+883\r\n+882\r\n"));
    cluster.awaitAlerts("hot_calls", "early");

    cluster.run("lists", "remove", "hot", "+882");
    cluster.run("lists", "add", "hot", "+999", "--reason", "seen in a report");
    awaitSites("hot");
    call("s1", "missed", "+9992");
    call("s1", "kept", "+9993");
    cluster.awaitAlerts("hot_calls", "early", "kept");

    assertThat(cluster.alerts("hot_calls").get(1).at("/events/0").fieldNames())
        .toIterable()
        .containsExactly("site", "seq", "time", "caller", "callee");
    JsonNode atSite = cluster.run("lists", "show", "hot", "--site", "s0", "--json").json();
    assertThat(
            List.of(
                atSite.at("/versions/0/seq").asInt(),
                atSite.get("version").asInt(),
                atSite.get("seq").asInt()))
        .containsExactly(0, 3, 3);
    assertThat(cluster.run("lists", "show", "hot").out())
        .contains("hot_calls", "+883", "seen in a report");
    assertThat(cluster.run("rules", "list", "--json").json().at("/rules/0/version").asInt())
        .isOne();
    assertThat(cluster.run("streams", "list").out().strip())
        .isEqualTo("CREATE STREAM calls (caller TEXT, callee TEXT);");
  }

  @Test
  @Order(2)
  void anEntryExpires() throws Exception {
    cluster.run("lists", "add", "trusted", "missed", "--for", "1d");
    cluster.run("lists", "add", "trusted", "guest", "--for", "1s");
    TestCluster.await(
        () ->
            entries("trusted", "--site", "s1").equals(List.of("missed"))
                && entries("trusted").size() == 1);
    assertThat(entries("trusted")).containsExactly("missed");
    assertThat(cluster.run("lists", "show", "trusted", "missed", "--json").json().has("expires_at"))
        .isTrue();
  }

  @Test
  @Order(3)
  void aFutureRuleSeesEachEventUnderItsOwnVersion() throws Exception {
    cluster.run(
        "rules",
        "put",
        cluster.file(
            "later.sql",
            """
        CREATE STREAM calls (caller TEXT, callee TEXT); CREATE LIST hot; CREATE LIST fresh;
        CREATE RULE later ON calls PARTITION BY caller WITHIN 1 HOUR WHERE caller NOT IN LIST fresh
        HAVING SUM(CASE WHEN LEFT(callee, 4) IN LIST hot THEN 10 ELSE LENGTH(callee) END) > 20;
        """));
    call("s0", "missed", "+1");
    call("s0", "kept", "+1");
    TestCluster.await(() -> !cluster.alerts("later").isEmpty());
    assertThat(cluster.alerts("later"))
        .extracting(alert -> alert.get("key").asText())
        .containsExactly("kept");
    assertThat(entries("hot")).containsExactly("+883", "+999");
  }

  @Test
  @Order(4)
  void badInputIsRefusedAndChangesNothing() throws Exception {
    cluster.assertRefused("PUT", "/v1/lists/hot", "+1\n+2\t+3\n", 400, "line 2");
    cluster.assertRefused("PUT", "/v1/lists/9lives", "+1", 400, "name");
    cluster.assertRefused("PUT", "/v1/lists/hot/", "", 400, "empty");
    cluster.assertRefused("PUT", "/v1/lists/hott/+1", "", 404, "no list named hott");
    cluster.assertRefused(
        "PUT", "/v1/lists/hot/+1", "{\"expires_at\": 1799000000}", 400, "in the past");
    cluster.assertRefused("PUT", "/v1/lists/hot/+1", "{\"expiry\": 5}", 400, "no field 'expiry'");
    cluster.assertRefused("PUT", "/v1/lists/hot/+1", "because", 400, "JSON object");
    cluster.assertRefused("DELETE", "/v1/lists/hot/+1", "", 404, "no such entry");
    cluster.assertRefused(
        "PUT",
        "/v1/rules/r",
        "CREATE RULE r ON calls WITHIN 1 HOUR WHERE callee IN LIST hott HAVING COUNT(*) > 1",
        400,
        "column 59: there is no list hott");
    assertThat(entries("hot")).containsExactly("+883", "+999");
  }

  @Test
  @Order(5)
  void aLargeListOutlastsACutAFailoverAndARestart() throws Exception {
    List<String> many =
        IntStream.range(0, 400_000)
            .mapToObj(i -> "+7" + (1_000_000_000L + i * 7919L % 1_000_003))
            .sorted()
            .toList();
    cluster.processes().cut("s1");
    cluster.run("lists", "put", "hot", cluster.file("many.txt", String.join("\n", many)));
    String coordinator = cluster.nodes(null).get(0).name();
    cluster.processes().kill(coordinator);
    cluster.run("lists", "add", "hot", "+8");
    TestCluster.await(() -> lacking("hot").equals(List.of("s1")));
    assertThat(lacking("hot")).containsExactly("s1");

    call("s1", "away", many.get(7));
    call("s1", "away", "+8");
    for (LocalNode member : cluster.nodes("s0")) {
      cluster.processes().kill(member.name());
    }
    for (LocalNode member : cluster.nodes("s0")) {
      cluster.processes().start(member.name());
    }
    cluster.processes().start(coordinator);
    cluster.processes().heal("s1");
    awaitSites("hot");
    call("s0", "back", many.get(399_999) + "12");
    call("s1", "back", "+8");

    cluster.awaitAlerts("hot_calls", "early", "kept", "back");
    assertThat(entries("hot", "--site", "s0")).hasSize(many.size() + 1).isEqualTo(entries("hot"));
  }

  @Test
  @Order(6)
  void theConsoleShowsAndChangesLists() throws Exception {
    String markup = "<img src=x onerror=alert(1)>/?#";
    try (Browser browser =
        Browser.signedIn(cluster.nodes(null).get(1).url(), cluster.processes().token())) {
      Page page = browser.page;
      page.click("nav >> text=Lists");
      page.click("#list-names >> text=hot");
      expect(page.locator("#list-title")).containsText("tested by hot_calls");
      expect(page.locator("#list-entries tbody tr")).hasCount(50);

      page.fill("#list-add [name=entry]", markup);
      page.fill("#list-add [name=reason]", "reported by the roaming partner " + markup);
      page.selectOption("#list-add [name=life]", "86400000");
      page.click("#list-add button");
      expect(page.locator("#list-outcome")).containsText("has " + markup);
      page.fill("#list-find input", markup);
      page.click("#list-find button");
      expect(page.locator("#list-entries tbody tr"))
          .containsText(new String[] {"roaming partner " + markup});
      browser.photograph("lists-entry");
      browser.beNarrow();
      browser.photograph("lists-narrow");
      browser.beWide();
      page.click("#list-entries button");
      expect(page.locator("#list-entries")).containsText("No entry begins with");

      browser.open("lists?list=hot&from=+71000001");
      page.click("#list-entries >> text=Next");
      expect(page.locator("#list-entries")).containsText("First");
      browser.photograph("lists");

      page.fill("#list-create input", "watched");
      page.click("#list-create button");
      expect(page.locator("#list-title")).containsText("watched");
      page.setInputFiles("#list-file input", cluster.file("table.csv", "+1;\n"));
      page.click("#list-file button");
      expect(page.locator("#list-outcome"))
          .containsText("line 1: the line looks like a row of a table");
      page.setInputFiles("#list-file input", cluster.file("watched.txt", "\ufeff+1\r\n+2\r\n"));
      page.click("#list-file button");
      expect(page.locator("#list-entries tbody tr")).hasCount(2);
      expect(page.locator("#list-names [aria-current]")).containsText("At all sites");
    }
    assertThat(entries("watched", "--site", "s1")).containsExactly("+1", "+2");
  }

  private static LocatorAssertions expect(Locator part) {
    return PlaywrightAssertions.assertThat(part);
  }

  @Test
  @Order(7)
  void aListThatAllCoordinatorsHaveLostComesBackFromTheSitesWithItsExpiries() throws Exception {
    cluster.run("lists", "add", "trusted", "guest", "--for", "1h");
    awaitSites("trusted");
    long expiresAt = expiryOf("guest");
    List<LocalNode> coordinators = cluster.nodes(null);
    for (LocalNode node : coordinators) {
      cluster.processes().kill(node.name());
      Folders.delete(Path.of(node.data()));
    }
    for (LocalNode node : coordinators) {
      cluster.processes().start(node.name());
    }
    // It is asked for at once, and must not be confirmed until the list is back. Starting the
    // nodes can take longer than one run of the command waits.
    TestCluster.await(() -> cluster.attempt("lists", "add", "trusted", "friend").exitCode() == 0);
    call("s0", "restored", "+8");
    call("s1", "restored", "+8");
    TestCluster.await(() -> cluster.alertedKeys("hot_calls").contains("restored"));
    assertThat(cluster.alertedKeys("hot_calls"))
        .contains("restored")
        .doesNotContain("away", "missed");

    awaitSites("trusted");
    assertThat(entries("trusted")).containsExactly("friend", "guest", "missed");
    assertThat(entries("trusted", "--site", "s1"))
        .containsExactly(
            "friend",
            "guest\t{\"expires_at\":" + expiresAt + "}",
            "missed\t{\"expires_at\":" + expiryOf("missed") + "}");
    assertThat(expiryOf("guest")).isEqualTo(expiresAt);
  }

  /** The copies know that s1 has the list, so it does not matter which site they hear first. */
  @Test
  @Order(8)
  void aLostChangeThatOnlyOneSiteHoldsStaysThereUntilTheListIsPutAgain() throws Exception {
    long expiresAt = expiryOf("guest");
    for (LocalNode node : killCoordinators()) {
      assertThat(
              new ProcessBuilder("cp", "-a", node.data(), node.data() + ".copy").start().waitFor())
          .isZero();
    }
    cluster.run("cluster", "cut", "s1");
    startCoordinators();
    TestCluster.await(() -> cluster.attempt("lists", "add", "trusted", "late").exitCode() == 0);
    TestCluster.await(() -> entries("trusted", "--site", "s0").contains("late"));
    for (LocalNode node : killCoordinators()) {
      Folders.delete(Path.of(node.data()));
      Files.move(Path.of(node.data() + ".copy"), Path.of(node.data()));
    }
    cluster.run("cluster", "heal", "s1");
    startCoordinators();

    String holders = "\"holding_lost_changes\":[\"s0\"]";
    TestCluster.await(
        () -> cluster.attempt("lists", "show", "trusted", "--json").out().contains(holders));
    assertThat(cluster.run("lists", "show", "trusted", "--json").out()).contains(holders);
    assertThat(cluster.attempt("lists", "add", "trusted", "next").err())
        .contains("has lost changes", "--site s0 --entries");

    String saved = String.join("\n", entries("trusted", "--site", "s0"));
    cluster.run("lists", "put", "trusted", cluster.file("saved.txt", saved));
    cluster.run("lists", "add", "trusted", "next");
    awaitSites("trusted");
    assertThat(entries("trusted", "--site", "s1")).contains("late", "next");
    assertThat(expiryOf("guest")).isEqualTo(expiresAt);
  }

  private static List<LocalNode> killCoordinators() throws Exception {
    for (LocalNode node : cluster.nodes(null)) {
      cluster.processes().kill(node.name());
    }
    return cluster.nodes(null);
  }

  private static void startCoordinators() throws Exception {
    for (LocalNode node : cluster.nodes(null)) {
      cluster.processes().start(node.name());
    }
    for (LocalNode node : cluster.nodes(null)) {
      cluster.processes().awaitReady(node.name());
    }
  }

  private static long expiryOf(String entry) throws Exception {
    String shown = cluster.run("lists", "show", "trusted", entry, "--json").out();
    return new ObjectMapper().readTree(shown).required("expires_at").asLong();
  }

  private static void call(String site, String caller, String callee) throws Exception {
    new Caller(
            cluster.processes().token(), cluster.nodes(site).stream().map(LocalNode::url).toList())
        .save("{\"caller\": \"%s\", \"callee\": \"%s\"}".formatted(caller, callee));
  }

  /** The members of a site, or for null the coordinators. */
  private static List<String> entries(String... listAndOptions) {
    return cluster
        .run(
            Stream.concat(Stream.of("lists", "show", "--entries"), Stream.of(listAndOptions))
                .toArray())
        .out()
        .lines()
        .toList();
  }

  private static List<String> lacking(String list) throws IOException {
    return cluster
        .run("lists", "show", list, "--json")
        .json()
        .get("lacking")
        .valueStream()
        .map(JsonNode::asText)
        .toList();
  }

  private static void awaitSites(String list) throws Exception {
    TestCluster.await(() -> lacking(list).isEmpty());
    assertThat(lacking(list)).isEmpty();
  }
}
