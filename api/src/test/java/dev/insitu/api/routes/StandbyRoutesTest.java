package dev.insitu.api.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.coordinator.liveness.StandbyStatus;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StandbyRoutesTest {
  private final FakeAudit audit = new FakeAudit();
  private final FakeCoordinator coordinator =
      new FakeCoordinator() {
        @Override
        public AuditApi audit() {
          return audit;
        }
      };
  private final HttpServer server;
  private final TestClient client;

  StandbyRoutesTest() throws IOException {
    server = Api.forCoordinator(TestClient.settings(HttpLimits.DEFAULT), coordinator);
    client = new TestClient(server);
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void aHandoverIsRecordedAndARepeatedOneHandsNothingBack() {
    for (int call = 0; call < 2; call++) {
      assertThat(handOver("west").json().get("active").asText()).isEqualTo("north");
    }
    assertThat(audit.acts)
        .map(act -> act.name() + " " + act.action() + " " + act.detail())
        .containsExactly("west hand-over north");
  }

  @Test
  void aHandoverToAColdStandbyIsRefusedWithTheReason() {
    coordinator.standby.status =
        new StandbyStatus(StandbyStatus.State.COPYING, "west", "north", 21, 500, List.of());
    TestClient.Answer answer = handOver("west");

    assertThat(answer.status()).isEqualTo(409);
    assertThat(answer.json().get("detail").asText()).contains("copied 21 of 64 shards");
    assertThat(client.get("/v1/standby").json().get("active").asText()).isEqualTo("west");
    assertThat(audit.acts).isEmpty();
  }

  @Test
  void aMisspeltTeamIsNotTakenForOneThatHasHandedOver() {
    TestClient.Answer answer = handOver("wets");
    assertThat(answer.status()).isEqualTo(404);
    assertThat(answer.json().get("detail").asText()).contains("[west, north]");
  }

  @Test
  void nothingIsAnsweredWhileNoTeamIsActive() {
    coordinator.standby.status =
        new StandbyStatus(StandbyStatus.State.WARM, "", "north", 64, 500, List.of());
    assertThat(handOver("west").status()).isEqualTo(503);
    assertThat(client.get("/v1/standby").status()).isEqualTo(503);
  }

  private TestClient.Answer handOver(String team) {
    return client.call("POST", "/v1/teams/" + team + "/hand-over", "");
  }
}
