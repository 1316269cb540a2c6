package dev.insitu.api.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.api.routes.TestClient.Answer;
import dev.insitu.host.config.Right;
import dev.insitu.host.config.Tokens;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The sender's clock is right, so each of its batches must be saved with no shift, or refused. */
class ClockCorrectionsTest {
  private static final String BATCH = "caller,premium\n+1,0.25\n";
  private static final long FAR_AHEAD_MS = 50 * 60_000;

  private final FakeSite site = new FakeSite();
  private final List<HttpServer> servers = new ArrayList<>();
  private final TestClient member = serve(site);

  ClockCorrectionsTest() throws IOException {}

  @AfterEach
  void stop() {
    servers.forEach(HttpServer::close);
  }

  @Test
  void anotherTokenCannotShiftASender() {
    assertUnshifted(post(member, "secret", BATCH, 0));
    assertThat(post(member, "other", BATCH, FAR_AHEAD_MS).status()).isEqualTo(200);
    assertUnshifted(post(member, "secret", BATCH, 0));
  }

  @Test
  void aRequestThatIsRefusedShiftsNothing() {
    assertUnshifted(post(member, "secret", BATCH, 0));
    assertThat(post(member, "secret", "caller\n+1\n", FAR_AHEAD_MS).status()).isEqualTo(400);
    assertUnshifted(post(member, "secret", BATCH, 0));
  }

  @Test
  void aDelayedRequestAtAMemberThatHasNeverSeenItsSourceMustBeSentAgain() throws IOException {
    assertUnshifted(post(member, "secret", BATCH, 0));
    FakeSite follower = new FakeSite();
    follower.shifts.putAll(site.shifts);
    TestClient other = serve(follower);
    assertThat(post(other, "secret", BATCH, -3_000).status()).isEqualTo(503);
    assertUnshifted(post(other, "secret", BATCH, 0));
  }

  private TestClient serve(FakeSite served) throws IOException {
    HttpServer server =
        Api.forSite(
            new HttpServer.Settings(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                Tokens.of("secret").with(Right.INGEST, "other"),
                Optional.empty(),
                HttpLimits.DEFAULT),
            served);
    servers.add(server);
    return new TestClient(server);
  }

  private Answer post(TestClient client, String token, String body, long aheadMs) {
    String[] headers = {
      "Authorization",
      "Bearer " + token,
      "Content-Type",
      "text/csv",
      "Source",
      "switch",
      "Sent-At",
      Long.toString(FakeSite.START_MS + aheadMs)
    };
    return client.call("POST", "/v1/streams/calls/events", body, headers);
  }

  private static void assertUnshifted(Answer answer) {
    assertThat(answer.body()).contains("\"shift\":0");
  }
}
