package dev.insitu.api.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.protocol.message.Command;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A read of the log passes over the offsets that a loss has left unused. */
class UnusedOffsetTest {
  private static final Command.Alert ALERT =
      new Command.Alert(false, "r", 1, "calls", "+1", 100, 1, 350, 520, List.of(), List.of());

  @ParameterizedTest
  @CsvSource({"0, 404", "0/rise, 404", "7, 200"})
  void anAlertIsFoundOnlyAtItsOwnOffset(String path, int status) throws IOException {
    FakeCoordinator coordinator =
        new FakeCoordinator() {
          @Override
          public synchronized CompletableFuture<AlertPage> records(
              AlertFilter filter, long offset, int limit, long waitMs) {
            return CompletableFuture.completedFuture(
                new AlertPage(offset <= 7 ? List.of(new AlertPage.Item(7, ALERT)) : List.of(), 8));
          }
        };
    try (HttpServer server =
        Api.forCoordinator(TestClient.settings(HttpLimits.DEFAULT), coordinator)) {
      assertThat(new TestClient(server).get("/v1/alerts/" + path).response().statusCode())
          .isEqualTo(status);
    }
  }
}
