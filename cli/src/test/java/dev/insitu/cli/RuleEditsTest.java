package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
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
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Several people change the rules of a real cluster, one at a time and whole files at once. */
@Timeout(180)
class RuleEditsTest {
  private static final String STREAM = "CREATE STREAM payments (card TEXT, amount INT);\n";
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  private static TestCluster cluster;
  private static List<String> coordinators;
  private static String token;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    String first = STREAM + rule("raced", 2) + rule("edited", 2) + rule("kept", 2);
    Path rules = Files.writeString(folder.resolve("first.sql"), first);
    Path own = folder.resolve("cluster");
    ClusterSpec shape = new ClusterSpec(1, rules, Plan.ADAPTIVE);
    cluster = new TestCluster(own, LocalCluster.up(own, shape, System.err::println));
    token = cluster.processes().token();
    coordinators =
        cluster.processes().nodes().stream()
            .filter(node -> node.site() == null)
            .map(LocalNode::url)
            .toList();
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.processes().down();
  }

  @Test
  void ofThreeSavesAtOnceOnlyOneHolds() {
    String tag = call(0, "GET", "raced", "").join().headers().firstValue("ETag").orElseThrow();
    List<CompletableFuture<HttpResponse<String>>> saves =
        IntStream.range(0, 3)
            .mapToObj(i -> call(i, "PUT", "raced", rule("raced", 5 + i), "If-Match", tag))
            .toList();
    List<Integer> statuses = saves.stream().map(save -> save.join().statusCode()).toList();

    assertThat(statuses).containsExactlyInAnyOrder(200, 412, 412);
    String winner = rule("raced", 5 + statuses.indexOf(200));
    assertThat(status("PUT", "raced", winner, "If-Match", tag)).as("a repeat").isEqualTo(200);
    assertThat(status("DELETE", "raced", "", "If-Match", tag)).isEqualTo(412);
    assertThat(status("PUT", "raced", rule("raced", 9), "If-None-Match", "*")).isEqualTo(412);
    assertThat(cluster.run("rules", "get", "raced").out()).contains(winner.strip());
  }

  @Test
  void aFileThatIsOlderThanItsRuleIsRefused() throws IOException {
    String read = cluster.run("rules", "get", "edited").out();
    Path one = cluster.file("one.sql", read.replace(">= 2", ">= 3"));
    Path other = cluster.file("other.sql", read.replace(">= 2", ">= 4"));
    cluster.run("rules", "check", one);
    assertThat(cluster.attempt("rules", "put", cluster.file("two.sql", read + read)).err())
        .contains("must declare their streams");
    cluster.run("rules", "put", one);

    assertThat(cluster.attempt("rules", "put", other).err()).contains("has changed since");
    assertThat(cluster.run("rules", "put", one).out()).contains("version 2 of edited");
  }

  @Test
  void aFileWithOneRuleThatCannotBePutChangesNothing() throws IOException {
    String elsewhere = rule("last", 2).replace("PARTITION", "AT SITES (nowhere) PARTITION");
    Path file = cluster.file("bad.sql", STREAM + rule("kept", 7) + rule("added", 2) + elsewhere);

    assertThat(cluster.attempt("rules", "put", file).err()).contains("no rule is changed");
    JsonNode kept = Output.JSON.readTree(call(1, "GET", "kept", "").join().body());
    assertThat(kept.get("version").asInt()).isOne();
    assertThat(kept.has("preparing")).isFalse();
    assertThat(status("GET", "added", "")).isEqualTo(404);
  }

  @Test
  @Tag("slow")
  void theRulesOfALargeFileBecomeLiveAtOneInstant() throws IOException {
    String many =
        IntStream.range(0, 60).mapToObj(i -> rule("many" + i, 2 + i)).collect(Collectors.joining());
    String out =
        cluster.run("rules", "put", "--json", cluster.file("many.sql", STREAM + many)).out();

    List<JsonNode> live = Output.JSON.readerFor(JsonNode.class).<JsonNode>readValues(out).readAll();
    assertThat(live).hasSize(60);
    assertThat(live.stream().map(rule -> rule.get("live_from").asLong()).distinct()).hasSize(1);
  }

  @Test
  void checkAndPutBothRefuseAStatementThatIsTooLong() throws IOException {
    String cards =
        IntStream.range(0, 10_000)
            .mapToObj(i -> "'card" + i + "'")
            .collect(Collectors.joining(","));
    String text = rule("lengthy", 2).replace("HAVING", "WHERE card IN (" + cards + ") HAVING");
    Path file = cluster.file("long.sql", STREAM + text);

    assertThat(Run.insitu("rules", "check", file).err()).contains("at most 65,536");
    assertThat(cluster.attempt("rules", "put", file).err()).contains("at most 65,536");
  }

  private static String rule(String name, int count) {
    return "CREATE RULE %s ON payments PARTITION BY card WITHIN 1 MINUTE HAVING COUNT(*) >= %d;\n"
        .formatted(name, count);
  }

  private static int status(String method, String name, String body, String... headers) {
    return call(0, method, name, body, headers).join().statusCode();
  }

  private static CompletableFuture<HttpResponse<String>> call(
      int coordinator, String method, String name, String body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(coordinators.get(coordinator) + "/v1/rules/" + name))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    return HTTP.sendAsync(
        (headers.length == 0 ? request : request.headers(headers)).build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
