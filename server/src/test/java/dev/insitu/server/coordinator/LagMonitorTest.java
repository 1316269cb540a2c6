package dev.insitu.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.dispatch.Progress;
import dev.insitu.coordinator.work.OwedWork;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.coordinator.work.Wait;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LagMonitorTest {
  private final LagMonitor monitor =
      new LagMonitor(Topology.DEFAULT_BEAT_MS, new PrometheusRegistry());

  @Test
  void aStalledWatermarkIsBlamedOnItsSite() {
    sample(1_000, 1_000, Map.of(), 3_000);
    assertThat(monitor.warning()).isEmpty();

    sample(1_000, 1_000, Map.of(), 75_000);
    assertThat(monitor.warning())
        .contains(
            "the rule busy lags by over 1 min, as a site's reports are late; the site s0 lags by over 1 min");
  }

  @Test
  void aRuleWithoutAWatermarkLagsFromItsLastOneWhileItsSitesKeepUp() {
    sample(1_000, 1_000, Map.of(), 1_000);
    sample(12_000, Time.MIN_TIME, Map.of(), 12_000);
    assertThat(monitor.warning().orElseThrow())
        .contains("busy lags by over 10 s", "yet to open")
        .doesNotContain("s0");

    sample(13_000, 13_000, Map.of(), 13_000);
    assertThat(monitor.warning()).isEmpty();
  }

  @Test
  void aNewOwnerCountsFromItsTakeover() {
    sample(1_000, 1_000, Map.of(), 1_000);
    monitor.sample(Progress.NONE, List.of(), List.of("busy"), 50_000);
    assertThat(monitor.warning()).isEmpty();

    sample(Time.MIN_TIME, Time.MIN_TIME, Map.of(), 60_000);
    assertThat(monitor.warning()).isEmpty();
    sample(Time.MIN_TIME, Time.MIN_TIME, Map.of(), 63_000);
    assertThat(monitor.warning().orElseThrow()).contains("busy lags by over 2 s", "s0");
  }

  @Test
  void aWaitInAShardCountsUnlessItsRuleIsDeleted() {
    Wait costly = new Wait(Wait.Cause.COSTLY_KEY, 5_000);
    sample(1_000, 1_000, Map.of("deleted", costly), 1_000);
    assertThat(monitor.warning()).isEmpty();

    sample(1_000, 1_000, Map.of("busy", costly), 1_000);
    assertThat(monitor.warning().orElseThrow()).contains("busy", "a key is costly");
  }

  private void sample(long closedMs, long watermarkMs, Map<String, Wait> waits, long nowMs) {
    Map<String, OwedWork> owed = new HashMap<>();
    waits.forEach((rule, wait) -> owed.put(rule, new OwedWork(0, 0, 0, 0, wait)));
    monitor.sample(
        new Progress(
            Map.of("s0", closedMs),
            Map.of("busy", watermarkMs, "deleted", watermarkMs),
            Set.of(),
            0),
        List.of(new ShardStats(0, 0, 0, new long[0], Map.of(), Map.of(), List.of(), 0, owed)),
        List.of("busy"),
        nowMs);
  }
}
