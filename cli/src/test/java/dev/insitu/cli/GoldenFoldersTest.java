package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.host.Build;
import dev.insitu.protocol.cluster.FeatureLevel;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The data of every format opens whole, and what was under way in it is finished. */
@Tag("slow")
class GoldenFoldersTest {
  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource
  void theDataOpensWholeAndItsLevelCanBeRaised(FeatureLevel level) throws Exception {
    try (GoldenCluster cluster = new GoldenCluster(level, folder)) {
      FeatureLevel reached = level.max(FeatureLevel.LOWEST);
      cluster.startAll();
      givesTheSameAnswers(cluster);
      if (level.allows(FeatureLevel.V15)) {
        knowsItsIds(cluster);
      }
      finishesWhatWasUnderWay(cluster);
      Caller.await(() -> cluster.formats().equals(Set.of(reached.number())));
      assertThat(cluster.formats()).containsExactly(reached.number());
      if (level == FeatureLevel.V14) {
        refusesTables(cluster);
      }
      if (level != FeatureLevel.NEWEST) {
        raisesTheLevelOnlyWithEveryNode(cluster, reached);
      }
      assertThat(cluster.run("upgrade").out()).contains("the newest");
      Caller.await(() -> cluster.formats().equals(Set.of(FeatureLevel.NEWEST.number())));
      assertThat(cluster.formats()).containsExactly(FeatureLevel.NEWEST.number());

      cluster.caller("s0a").save(call("+new"));
      cluster.caller("s1b").save(call("+new"));
      List<String> records = awaitRecords(cluster, 9);
      assertThat(records.subList(7, records.size()))
          .containsExactlyInAnyOrder("alert twice +new", "alert everywhere +new");
      if (level.allows(FeatureLevel.V9)) {
        cluster.caller("s1a").save(call("+gone") + call("+listed") + call("+added"));
        assertThat(awaitRecords(cluster, 11).stream().skip(9))
            .containsExactlyInAnyOrder("alert listed +listed", "alert listed +added");
      }
      if (level.allows(FeatureLevel.V10)) {
        cluster.caller("s1a").save("{\"caller\":\"+days\",\"duration\":77,\"premium\":0.01}\n");
        assertThat(awaitRecords(cluster, 13).stream().skip(11))
            .containsExactlyInAnyOrder("alert days +days", "alert settled +days");
        assertThat(readAlertsAs("kept", cluster).exitCode()).isZero();
        assertThat(readAlertsAs("revoked", cluster).err()).contains("token");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"15-2", "16-2", "17-2"})
  void lateStreamsFinerSumsActionsAndTablesGoOnWhereTheyWere(String format) throws Exception {
    try (GoldenCluster cluster = new GoldenCluster(format, folder)) {
      cluster.startAll();
      givesTheSameAnswers(cluster);
      knowsItsIds(cluster);
      int before = cluster.caller("c1").alerts().size();
      cluster.heal();
      assertThat(awaitRecords(cluster, before + 2).stream().skip(before))
          .containsExactlyInAnyOrder("revision twice +cut", "alert everywhere +cut");
      long oldMs = cluster.read("carrier.json").get(0).get("oldMs").asLong();
      long savedMs = cluster.read("carrier.json").get(0).get("nowMs").asLong();

      assertThat(saveCdr(cluster, "+barred," + oldMs + ",+barred,+9,1,6.00,10.00").get("repeats"))
          .hasToString("1");
      // The first has its other half at s1. The second's window ends before a person cleared it.
      // The third is the hour's fourth.
      saveCdr(cluster, "a," + (oldMs + 1) + ",+late,+9,1,6.00,10.00");
      awaitRecords(cluster, before + 3);
      saveCdr(cluster, "b," + (oldMs - 3_600_000) + ",+cleared,+9,1,11.00,10.00");
      saveCdr(cluster, "c," + oldMs + ",+fourth,+9,1,11.00,10.00");
      // Its first call keeps the price of 100 that it was saved with.
      saveCdr(cluster, "d," + (savedMs + 1) + ",+dear,+882160,2001,0.00,10.00");
      saveCdr(cluster, "e," + savedMs + ",+cheap,+882160,2031,0.00,10.00");
      saveCsv(
          cluster,
          "cdr",
          "plans",
          "id,caller,callee,seconds,charge,credit\nf,+gone,+9,101,0,1\ng,+over,+9,101,0,1\n");

      assertThat(awaitRecords(cluster, before + 7).stream().skip(before + 2))
          .containsExactlyInAnyOrder(
              "alert cdr_spend +late",
              "alert cdr_spend +cleared",
              "alert cdr_spend +fourth",
              "alert cdr_dear +dear",
              "alert cdr_over +over");
      assertThat(cluster.run("lists", "show", "barred", "--entries").out().lines())
          .containsExactly("+barred", "+late");
    }
  }

  private static JsonNode saveCdr(GoldenCluster cluster, String row) throws Exception {
    return saveCsv(
        cluster,
        "cdr",
        "row" + row.hashCode(),
        "id,time,caller,callee,seconds,charge,credit\n" + row);
  }

  @Test
  void listsTokensAndCasesCanBeChangedOnOldDataWithoutAnyCommandToUpgrade() throws Exception {
    try (GoldenCluster cluster = new GoldenCluster(FeatureLevel.V11, folder)) {
      cluster.startAll();
      cluster.heal();
      Caller.await(() -> cluster.run("upgrade", "--dry-run").exitCode() == 0);
      JsonNode id = cluster.run("cases", "open", "+k", "--json").json().get("id");
      Path entries = Files.writeString(folder.resolve("entries.txt"), "+1\n+2\n");

      assertThat(
              List.of(
                  cluster.run("lists", "put", "further", entries),
                  cluster.run("lists", "remove", "further", "+1"),
                  cluster.run("cases", "add-to-list", id, "further"),
                  cluster.run("cases", "close", id, "fraud"),
                  cluster.run("token", "add", "ana", "--role", "read")))
          .allMatch(run -> run.exitCode() == 0);

      assertThat(cluster.run("lists", "show", "further", "--entries").out().lines())
          .containsExactly("+2", "+k");
      assertThat(cluster.run("lists", "remove", "further", "+1").err()).contains("no such entry");
      assertThat(cluster.run("cases", "close", id, "false_alarm").err()).contains("overrule");
      assertThat(cluster.run("token", "revoke", "ana", "--json").out()).contains("revoked_at");
      String tagOfLevel11 = "\"0\"";
      assertThat(
              cluster
                  .caller("c0")
                  .call(
                      "/v1/cases/2",
                      request ->
                          request
                              .header("If-Match", tagOfLevel11)
                              .method("PATCH", BodyPublishers.ofString("{\"assignee\":\"eva\"}"))))
          .contains("eva");
      assertThat(cluster.formats()).containsExactly(FeatureLevel.LOWEST.number());
    }
  }

  private Run readAlertsAs(String user, GoldenCluster cluster) throws Exception {
    String token = cluster.read(user + ".json").get(0).get("token").asText();
    return Run.insitu(
        "alerts",
        "--url",
        cluster.url("c1"),
        "--token-file",
        Files.writeString(folder.resolve(user), token));
  }

  private static void givesTheSameAnswers(GoldenCluster cluster) throws Exception {
    // The answers were given while s0 was heard, and it may start later than the coordinators.
    Caller.await(() -> !cluster.caller("c0").get("/v1/pending").contains("\"s0\""));
    for (JsonNode earlier : cluster.read("answers.ndjson")) {
      String path = earlier.get("path").asText();
      Caller node = cluster.caller(earlier.get("node").asText());
      node.get("/ready");
      earlier.path("answer").path("cases").forEach(GoldenFoldersTest::countAlertsInTag);
      assertKeeps(path, earlier.get("answer"), Caller.JSON.readTree(node.get(path)));
    }
    String receipt =
        cluster
            .caller("s0b")
            .save("text/csv", "caller,duration,premium\n+whole,60,0.9\n", "+whole");
    assertThat(Caller.JSON.readTree(receipt)).isEqualTo(cluster.read("receipt.json").get(0));
  }

  private static void knowsItsIds(GoldenCluster cluster) throws Exception {
    assertThat(saveRecords(cluster, "skips", "id,n\na,1\na,1\na,2\n"))
        .isEqualTo(cluster.read("skips.json").get(0));
    String again = "@id,id,n\n000102030405060708090a0b0c0d0e0f,brought,1\n,a,1\n";
    assertThat(saveRecords(cluster, "again", again).get("repeats").asInt()).isEqualTo(2);
  }

  private static JsonNode saveRecords(GoldenCluster cluster, String key, String csv)
      throws Exception {
    return saveCsv(cluster, "records", key, csv);
  }

  private static JsonNode saveCsv(GoldenCluster cluster, String stream, String key, String csv)
      throws Exception {
    return Caller.JSON.readTree(
        cluster
            .caller("s0b")
            .call(
                "/v1/streams/" + stream + "/events?rejects=skip",
                request ->
                    request
                        .header("Content-Type", "text/csv")
                        .header("Idempotency-Key", key)
                        .POST(BodyPublishers.ofString(csv))));
  }

  /** Below level 12, a case's tag had only its version. */
  private static void countAlertsInTag(JsonNode one) {
    String tag = one.get("etag").asText();
    if (!tag.contains(".")) {
      ((ObjectNode) one)
          .put("etag", "\"%s.%s\"".formatted(tag.replace("\"", ""), one.get("alerts")));
    }
  }

  private static void finishesWhatWasUnderWay(GoldenCluster cluster) throws Exception {
    cluster.heal();
    assertThat(awaitRecords(cluster, 5).stream().skip(3))
        .containsExactlyInAnyOrder("revision twice +cut", "alert everywhere +cut");
    // The first is still within the quiet time of its alerts.
    cluster.caller("s0a").save(call("+whole") + call("+half"));
    assertThat(awaitRecords(cluster, 7).stream().skip(5))
        .containsExactlyInAnyOrder("alert twice +half", "alert everywhere +half");
  }

  private void refusesTables(GoldenCluster cluster) throws IOException {
    Path table =
        Files.writeString(folder.resolve("table.sql"), "CREATE TABLE t (k TEXT PRIMARY KEY)");
    Path rule =
        Files.writeString(
            folder.resolve("rule.sql"),
            "CREATE RULE r ON calls WITHIN 1 HOUR HAVING COUNT(*) FILTER (ON calls) > 1");

    assertThat(cluster.run("tables", "create", table).err())
        .contains("tables need feature level 15");
    assertThat(cluster.run("rules", "put", rule).err())
        .contains("FILTER (ON ...) need feature level 15");
  }

  private void raisesTheLevelOnlyWithEveryNode(GoldenCluster cluster, FeatureLevel level)
      throws Exception {
    Caller.await(() -> cluster.run("upgrade", "--dry-run").exitCode() == 0);
    assertThat(cluster.run("upgrade", "--dry-run").out()).contains(Build.VERSION, "and can go to");
    cluster.kill("s1c");
    Run refused = cluster.run("upgrade");
    assertThat(refused.exitCode()).isEqualTo(Failures.FOUND_WANTING);
    assertThat(refused.out()).contains("bring back s1c");
    assertThat(cluster.run("upgrade", "--without", "s9").err()).contains("no node or site 's9'");
    assertThat(cluster.formats()).containsExactly(level.number());

    assertThat(cluster.run("upgrade", "--without", "s1c").out())
        .contains("is now at feature level");
    cluster.start("s1c");
  }

  /** A later build may add fields, but may change none. */
  private static void assertKeeps(String place, JsonNode earlier, JsonNode later) {
    if (earlier.isObject()) {
      earlier
          .properties()
          .forEach(
              field ->
                  assertKeeps(
                      place + "." + field.getKey(), field.getValue(), later.path(field.getKey())));
    } else if (earlier.isArray()) {
      assertThat(later.size()).as("the size of %s: %s", place, later).isEqualTo(earlier.size());
      for (int i = 0; i < earlier.size(); i++) {
        assertKeeps(place + "[" + i + "]", earlier.get(i), later.get(i));
      }
    } else if (earlier.isNumber() && later.isNumber()) {
      // The recording has written 2.0 as 2.
      assertThat(later.decimalValue()).as(place).isEqualByComparingTo(earlier.decimalValue());
    } else {
      assertThat(later).as(place).isEqualTo(earlier);
    }
  }

  private static List<String> awaitRecords(GoldenCluster cluster, int count) throws Exception {
    Caller coordinator = cluster.caller("c1");
    Caller.await(() -> coordinator.alerts().size() >= count);
    return coordinator.alerts().stream()
        .map(
            record ->
                String.join(
                    " ",
                    record.get("type").asText(),
                    record.path("rule").asText(),
                    record.path("key").asText()))
        .toList();
  }

  private static String call(String caller) {
    return "{\"caller\":\"%s\",\"duration\":60,\"premium\":0.9}\n".formatted(caller);
  }
}
