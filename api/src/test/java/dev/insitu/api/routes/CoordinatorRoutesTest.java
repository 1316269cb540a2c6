package dev.insitu.api.routes;

import static dev.insitu.api.routes.TestClient.AUTHORIZATION;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.TestClient.Answer;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CoordinatorRoutesTest {
  private static final String FOLLOW =
      "GET /v1/alerts?from=0 HTTP/1.1\r\nHost: node\r\n"
          + AUTHORIZATION
          + "Accept: text/event-stream\r\n";
  private static final Command.Gap GAP = new Command.Gap("s3", 1, 2, 3);

  private final FakeCoordinator coordinator = new FakeCoordinator();
  private final HttpServer server;
  private final TestClient client;

  CoordinatorRoutesTest() throws IOException {
    server = Api.forCoordinator(TestClient.settings(HttpLimits.DEFAULT), coordinator);
    client = new TestClient(server);
  }

  @AfterEach
  void stop() {
    server.close();
  }

  private static Command.Alert alert(int exhibits) {
    Event event = new Event(100, "s0", List.of(new Value.Text("+1"), new Value.Chance(0.875)));
    List<Command.Exhibit> evidence = Collections.nCopies(exhibits, new Command.Exhibit(121, event));
    return new Command.Alert(
        false, "r", 1, "calls", "+1", 100, 0.875, 350, 520, List.of("s2"), evidence);
  }

  @Test
  void aKeyIsNeverMisreadAndCalledClear() throws IOException {
    String keys = "/v1/rules/two/keys/";
    String typed = "GET " + keys + "\u010cakovec HTTP/1.0\r\n" + TestClient.AUTHORIZATION + "\r\n";
    assertThat(client.converse(typed)).contains("\"\u010cakovec\"");
    assertThat(client.get(keys + "%C8akovec").status()).isEqualTo(400);
    assertThat(client.get(keys).json().at("/unheard/0").textValue()).isEmpty();
    assertThat(client.get("/v1/alerts?until=1799000000").body()).contains("epoch seconds");
  }

  @Test
  void servesTheLogInTheDocumentedForm() {
    coordinator.publish(List.of(alert(1), GAP));
    assertThat(client.get("/v1/alerts").body())
        .isEqualTo(
            """
            {"records":[{"offset":0,"type":"alert","id":"r/1/+1/100","rule":"r","version":1,\
            "key":"+1","end":100,"probability":0.875,"as_of":350,"raised_at":520,"unheard":["s2"],\
            "events":[{"site":"s0","seq":121,"time":100,"caller":"+1","premium":0.875}]},\
            {"offset":1,"type":"gap","site":"s3","from":1,"until":2,"raised_at":3}],"next":2}""");
  }

  @Test
  void aLongPollEndsWithARecordOrItsWait() {
    assertThat(client.get("/v1/alerts?from=5&wait=10").body())
        .isEqualTo("{\"records\":[],\"next\":5}");
    CompletableFuture<Answer> poll = client.start("GET", "/v1/alerts?from=0&wait=60000", "");
    coordinator.publish(List.of(GAP));
    assertThat(poll.join().json().get("next").asInt()).isEqualTo(1);
  }

  @Test
  void anEventStreamResumesAfterTheLastIdAndFollows() throws IOException {
    coordinator.publish(List.of(GAP, GAP));
    try (Socket socket = client.open(FOLLOW + "Last-Event-ID: 0\r\n\r\n")) {
      assertThat(TestClient.readThrough(socket, "}\n\n"))
          .contains("text/event-stream", "id: 1\ndata: {\"offset\":1,")
          .doesNotContain("id: 0");
      coordinator.publish(List.of(alert(1)));
      assertThat(TestClient.readThrough(socket, "}\n\n")).contains("id: 2\n");
    }
  }

  @Test
  void pagesAndStreamsNameWhatTheyShowedAndTakeItBack() throws IOException {
    List<Seen> witnessed = new CopyOnWriteArrayList<>();
    FakeCoordinator sealing =
        new FakeCoordinator() {
          @Override
          public Optional<Seen> seenBefore(long offset) {
            return Optional.of(new Seen(offset - 1, 5, -1));
          }

          @Override
          public CompletableFuture<?> witness(Seen seen) {
            return CompletableFuture.completedFuture(witnessed.add(seen));
          }
        };
    sealing.publish(List.of(GAP, GAP));
    try (HttpServer own = Api.forCoordinator(TestClient.settings(HttpLimits.DEFAULT), sealing)) {
      TestClient reader = new TestClient(own);
      String first = reader.get("/v1/alerts?limit=1").json().get("seen").asText();
      try (Socket socket = reader.open(FOLLOW + "Last-Seen: " + first + "\r\n\r\n")) {
        TestClient.readThrough(socket, "\n\n: seen " + new Seen(1, 5, -1).text() + "\n\n");
      }

      assertThat(witnessed).containsExactly(new Seen(0, 5, -1));
      assertThat(reader.get("/v1/alerts", "Last-Seen", "7").status()).isEqualTo(400);
    }
  }

  @Test
  void withoutAnOffsetEachLogIsReadFromItsOwnBeginning() throws IOException {
    FakeCoordinator trimmed =
        new FakeCoordinator() {
          @Override
          public long firstOffset() {
            return 393;
          }

          @Override
          public long firstShadowOffset() {
            return 7;
          }
        };
    try (HttpServer other = Api.forCoordinator(TestClient.settings(HttpLimits.DEFAULT), trimmed)) {
      new TestClient(other).get("/v1/alerts");
      new TestClient(other).get("/v1/alerts?shadow=true");
    }

    assertThat(trimmed.readOffsets).containsExactly(393L, 7L);
  }

  @Test
  void anEventStreamThatCannotGoOnSaysWhy() throws IOException {
    FakeCoordinator trimming =
        new FakeCoordinator() {
          @Override
          public CompletableFuture<AlertPage> records(
              AlertFilter filter, long offset, int limit, long waitMs) {
            return offset == 0
                ? super.records(filter, offset, limit, waitMs)
                : CompletableFuture.failedFuture(new Problem(410, "removed").with("first", 7));
          }
        };
    trimming.publish(List.of(GAP));
    try (HttpServer other = Api.forCoordinator(TestClient.settings(HttpLimits.DEFAULT), trimming)) {
      assertThat(new TestClient(other).converse(FOLLOW + "\r\n"))
          .containsSubsequence("id: 0\n", "event: error\ndata: {", "\"status\":410", "\"first\":7");
    }
  }

  @Test
  void anEventStreamThatAnotherCoordinatorCanGoOnWithHoldsOnlyRecords() throws IOException {
    FakeCoordinator leaderless =
        new FakeCoordinator() {
          @Override
          public CompletableFuture<AlertPage> records(
              AlertFilter filter, long offset, int limit, long waitMs) {
            return offset == 0
                ? super.records(filter, offset, limit, waitMs)
                : CompletableFuture.failedFuture(Problem.unavailable("no leader"));
          }
        };
    leaderless.publish(List.of(GAP));
    try (HttpServer other =
        Api.forCoordinator(TestClient.settings(HttpLimits.DEFAULT), leaderless)) {
      assertThat(new TestClient(other).converse(FOLLOW + "\r\n"))
          .contains("id: 0\n")
          .containsOnlyOnce("data: ");
    }
  }

  @Test
  void anEventStreamIsRefusedWhileTheCoordinatorCannotServe() {
    coordinator.hindrance = Optional.of("catching up");
    assertThat(client.get("/v1/alerts", "Accept", "text/event-stream").status()).isEqualTo(503);
  }

  @Test
  void aStalledReaderHoldsNobodyUpAndIsNotReadFor() throws IOException {
    int records = 1000;
    coordinator.publish(Collections.nCopies(records, alert(1000)));
    try (Socket stalled = client.open(FOLLOW + "\r\n")) {
      TestClient.readThrough(stalled, "id: 0\n");
      for (int offset = 0; offset < records; ) {
        offset = client.get("/v1/alerts?from=" + offset).json().get("next").asInt();
      }
      coordinator.readOffsets.clear();
      coordinator.publish(List.of(GAP));
      client.get("/ready");
      assertThat(coordinator.readOffsets).allMatch(offset -> offset < records);
    }
  }

  @Test
  void keysAreDecodedWithAPlusLeftAsItIs() {
    for (String written : List.of("+38%2F5%20%C5%BE", "%2B38%2f5%20%c5%be")) {
      assertThat(client.get("/v1/rules/a/keys/" + written).body())
          .isEqualTo(
              "{\"status\":\"pending\",\"end\":9000,\"probability\":0.5,\"unheard\":[\"+38/5 ž\"]}");
    }
    assertThat(client.get("/metrics").body())
        .contains("route=\"GET /v1/rules/{name}/keys/{key}\",status=\"200\"} 2")
        .doesNotContain("+38");
  }

  @Test
  void pendingWindowsArePaged() {
    for (int end = 0; end < 5; end++) {
      coordinator.windows.add(new PendingWindow("r", "+1/2", end, 0.5, List.of("s3")));
    }
    coordinator.windows.add(new PendingWindow("r", "+2", 9, 0.5, List.of("s3")));
    List<Integer> ends = new ArrayList<>();
    for (String after = ""; after != null; ) {
      JsonNode page = client.get("/v1/pending?key=%2B1/2&limit=2" + after).json();
      page.get("windows").forEach(window -> ends.add(window.get("end").asInt()));
      after = page.has("next") ? "&after=" + page.get("next").asText() : null;
    }
    assertThat(ends).containsExactly(0, 1, 2, 3, 4);
    assertThat(client.get("/v1/pending?key=+2").body())
        .isEqualTo(
            """
            {"windows":[{"rule":"r","key":"+2","end":9,"at_least":0.5,"waiting_for":["s3"]}]}""");
    assertThat(client.get("/v1/pending?after=nonsense").status()).isEqualTo(400);
  }

  @Test
  void aPageThatMayLackAMatchSaysSo() {
    coordinator.hasAllWindows = false;

    assertThat(client.get("/v1/pending").body()).isEqualTo("{\"windows\":[],\"complete\":false}");
  }

  @Test
  void aPageCanEndOnTheLongestKey() {
    Random random = new Random(1);
    String escapes =
        random.ints(4 * 1_024, 0, 32).mapToObj("\\u%04x"::formatted).collect(Collectors.joining());
    coordinator.windows.add(new PendingWindow("r", escapes, 1, 0.5, List.of("s3")));
    coordinator.windows.add(new PendingWindow("r", "fraud", 2, 0.5, List.of("s3")));
    String next = client.get("/v1/pending?limit=1").json().get("next").asText();

    assertThat(client.get("/v1/pending?after=" + next).body()).contains("fraud");
  }

  @Test
  void aKeyOfFourFullTextsCanBeAskedFor() {
    assertThat(client.get("/v1/pending?key=" + "%D0%B6".repeat(2_048)).status()).isEqualTo(200);
  }

  @Test
  void rulesAreListedWithTheirStatus() {
    assertThat(client.get("/v1/rules").body())
        .contains("\"name\":\"a\",\"status\":\"live\",\"unreachable\":[]")
        .contains("\"name\":\"b\",\"status\":\"pending\",\"unreachable\":[\"s3\"]");
    JsonNode rules = client.get("/v1/rules").json().get("rules");
    assertThat(rules.findValuesAsText("status"))
        .containsExactly("live", "pending", "refused", "lagging");
    assertThat(rules.findValuesAsText("live_from")).containsExactly("0", "null", "5000", "5000");
    assertThat(rules.at("/0/events_per_second").asDouble()).isEqualTo(12.5);
    assertThat(rules.at("/1/preparing/percent").asInt()).isEqualTo(40);
    assertThat(rules.at("/2/version").asInt()).isOne();
    assertThat(rules.at("/2/refused/version").asInt()).isEqualTo(2);
    assertThat(rules.at("/2/reason").asText()).isEqualTo("too costly");
    assertThat(rules.at("/3/lag_ms").asInt()).isEqualTo(3000);
  }

  @Test
  void rulesAreCheckedBeforeTheyAreChanged() {
    String rule =
        "CREATE RULE busy ON calls PARTITION BY caller WITHIN 1 MINUTES\n"
            + "WHERE premium HAVING COUNT(*) >= 3 WITH PROBABILITY >= 0.5;";
    assertThat(client.call("PUT", "/v1/rules/busy", rule).body())
        .isEqualTo("{\"name\":\"busy\",\"version\":3,\"etag\":\"\\\"3-4a0cdf25\\\"\"}");
    assertThat(client.call("PUT", "/v1/rules/idle", rule).status()).isEqualTo(400);
    JsonNode mistake = client.call("PUT", "/v1/rules/busy", rule.replace("premium", "x")).json();
    assertThat(List.of(mistake.get("line").asInt(), mistake.get("column").asInt()))
        .containsExactly(2, 7);
    String costly = rule.replace("COUNT(*) >= 3", "COUNT(*) > 4000000000");
    assertThat(client.call("PUT", "/v1/rules/busy", costly).status()).isEqualTo(422);
    assertThat(client.call("DELETE", "/v1/rules/idle", "").status()).isEqualTo(404);
  }
}
