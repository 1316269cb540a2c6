package dev.insitu.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.liveness.Assignment;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ConnectorRunnerTest implements Connector {
  private final CountDownLatch tries = new CountDownLatch(2);
  private boolean refusesRecords;

  @Test
  void aFailingConnectorLagsForAsLongAsItsNodeIsOnDuty() throws InterruptedException {
    AtomicBoolean onDuty = new AtomicBoolean(true);
    AtomicLong nowMs = new AtomicLong();
    try (var runner =
        new ConnectorRunner(List.of(this), onDuty::get, nowMs::get, new PrometheusRegistry())) {
      tries.await();
      assertThat(runner.warning()).isEmpty();

      nowMs.set(61_000);
      assertThat(runner.warning().orElseThrow())
          .contains("dead lags by over 1 min", "keeps failing")
          .doesNotContain("secret");

      onDuty.set(false);
      assertThat(runner.warning()).isEmpty();
    }
  }

  @Test
  void deadLettersAndLossesShowForTenMinutes() throws InterruptedException {
    AtomicLong nowMs = new AtomicLong();
    AtomicBoolean onDuty = new AtomicBoolean(true);
    refusesRecords = true;
    try (var runner =
        new ConnectorRunner(List.of(this), onDuty::get, nowMs::get, new PrometheusRegistry())) {
      tries.await();
      onDuty.set(false);
      assertThat(runner.warning().orElseThrow())
          .contains("dead has lately refused 10 or more records", "topic letters", "dead missed 3");

      runner.follow(List.of("other settings"), settings -> this);
      assertThat(runner.warning().orElseThrow()).contains("lately refused", "missed 3");

      nowMs.set(600_000);
      assertThat(runner.warning()).isEmpty();
    }
  }

  @Override
  public String name() {
    return "dead";
  }

  @Override
  public void work(Assignment assignment) throws IOException {
    if (refusesRecords && tries.getCount() == 2) {
      assignment.refused(20, "letters");
      assignment.warn("missed 3");
    }
    tries.countDown();
    throw new IOException("secret");
  }
}
