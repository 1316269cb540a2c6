package dev.insitu.api.routes;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.protocol.message.Command;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SearchRoutesTest {
  private final FakeCoordinator coordinator = new FakeCoordinator();
  private final HttpServer server;
  private final TestClient client;

  SearchRoutesTest() throws IOException {
    server = Api.forCoordinator(TestClient.settings(HttpLimits.DEFAULT), coordinator);
    client = new TestClient(server);
    coordinator.publish(
        List.of(
            record(false, "+385911", 0.6, "s1"),
            record(false, "=1+1", 0.95),
            record(true, "+385911", 0.9),
            record(false, "say \"a,b\"", 1),
            record(false, "Mar1;=2", 1)));
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void pagesGoBackThroughTheRecordsOfAProbability() {
    String search = "/v1/alerts/search?min_probability=0.9&max_probability=.95&limit=1";
    JsonNode first = client.get(search).json();
    JsonNode second = client.get(search + "&before=" + first.get("next")).json();

    assertThat(first.at("/records/0/offset").asInt()).isEqualTo(2);
    assertThat(second.at("/records/0/offset").asInt()).isEqualTo(1);
    assertThat(second.has("next")).isFalse();
  }

  /** A control character takes six times its stored size, as a column's name does many times. */
  @Test
  void aPageEndsByTheSizeOfItsJsonAndTheNextGoesOn() {
    coordinator.publish(Collections.nCopies(400, record(false, "\1".repeat(1_000), 0.1)));
    String search = "/v1/alerts/search?max_probability=0.2&limit=1000";
    List<String> offsets = new ArrayList<>();

    for (String before = "&before=9999"; !before.isEmpty(); ) {
      TestClient.Answer page = client.get(search + before);
      assertThat(page.body().length()).isLessThan(1_100_000);
      offsets.addAll(page.json().findValuesAsText("offset"));
      before = page.json().has("next") ? "&before=" + page.json().get("next") : "";
    }

    assertThat(offsets).hasSize(400).doesNotHaveDuplicates();
  }

  @Test
  void aProbabilityThatCanMatchNothingIsRefused() {
    for (String bad : List.of("90", "NaN", "-1", "0,9", "0.9&max_probability=0.5")) {
      assertThat(client.get("/v1/alerts/search?min_probability=" + bad).status()).isEqualTo(400);
    }
  }

  @Test
  void anAlertAndItsRevisionEachListBoth() {
    for (int offset : List.of(0, 2)) {
      JsonNode answer = client.get("/v1/alerts/" + offset).json();
      assertThat(answer.get("history").findValuesAsText("offset")).containsExactly("0", "2");
      assertThat(answer.get("window").toString())
          .isEqualTo(
              "{\"stream\":\"calls\",\"column\":\"caller\",\"since\":40001,\"until\":100000}");
    }
  }

  @Test
  void anExportKeepsWhatASpreadsheetWouldConvertAsText() {
    TestClient.Answer page =
        client.call("GET", "/v1/alerts/search?limit=4", "", "Accept", "text/csv");

    assertThat(page.header("Next")).isEqualTo("1");
    assertThat(page.body().lines())
        .satisfiesExactly(
            line -> assertThat(line).startsWith("\uFEFF\"offset\",\"type\""),
            line -> assertThat(line).contains(",\"'Mar1;'=2\","),
            line -> assertThat(line).contains(",\"say \"\"a,b\"\"\","),
            line -> assertThat(line).contains(",\"'+385911\",1970-01-01T00:01:40.000Z,0.9,"),
            line -> assertThat(line).contains(",\"'=1+1\","));
  }

  private static Command.Alert record(
      boolean revision, String key, double chance, String... sites) {
    return new Command.Alert(
        revision, "two", 1, "calls", key, 100_000, chance, 1, 2, List.of(sites), List.of());
  }
}
