package dev.insitu.api.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.testing.KnownBug;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnauditedCallsTest {
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aReadOfAKeysStatusIsRecorded() throws IOException {
    FakeAudit audit = new FakeAudit();
    FakeCoordinator coordinator =
        new FakeCoordinator() {
          @Override
          public AuditApi audit() {
            return audit;
          }
        };
    try (HttpServer server =
        Api.forCoordinator(TestClient.settings(HttpLimits.DEFAULT), coordinator)) {
      assertThat(new TestClient(server).get("/v1/rules/busy/keys/ana").response().statusCode())
          .isEqualTo(200);
    }

    KnownBug.breaks(() -> assertThat(audit.acts).map(Act::name).containsExactly("ana"));
  }
}
