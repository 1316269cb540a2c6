package dev.insitu.api.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Rule;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The thread that completes a read of the log serves all its readers. */
class OldAlertTest {
  private static final Command.Alert ALERT =
      new Command.Alert(false, "r", 1, "calls", "+1", 100, 1, 350, 520, List.of(), List.of());

  @ParameterizedTest
  @CsvSource({"0, one-alert", "0/rise, rise"})
  void anAlertsRuleIsParsedOnASideThread(String path, String thread) throws IOException {
    List<String> parsers = new CopyOnWriteArrayList<>();
    FakeCoordinator coordinator =
        new FakeCoordinator() {
          @Override
          public synchronized CompletableFuture<AlertPage> records(
              AlertFilter filter, long offset, int limit, long waitMs) {
            return CompletableFuture.completedFuture(
                new AlertPage(List.of(new AlertPage.Item(0, ALERT)), 1));
          }

          @Override
          public Optional<Rule> ruleOf(long offset, Command.Alert alert) {
            parsers.add(Thread.currentThread().getName());
            return super.ruleOf(offset, alert);
          }
        };
    try (HttpServer server =
        Api.forCoordinator(TestClient.settings(HttpLimits.DEFAULT), coordinator)) {
      assertThat(new TestClient(server).get("/v1/alerts/" + path).response().statusCode())
          .isEqualTo(200);
    }
    assertThat(parsers).singleElement().asString().startsWith(thread);
  }
}
