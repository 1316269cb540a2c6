package dev.insitu.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.dispatch.Progress;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.server.runtime.NodeMetrics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DetectionMetricsTest {
  private static final long NOW_MS = 1_000_000;
  private static final long HALF_OF_THE_SHARDS = (1L << (Shards.COUNT / 2)) - 1;

  private long monotonicMs;
  private final DetectionMetrics metrics =
      new DetectionMetrics(new NodeMetrics(), () -> monotonicMs);

  @Test
  void onlyShardsThatAdvanceAtANodeThatRunsAreCounted() {
    assertThat(share(false, NOW_MS, 0)).isZero();
    assertThat(share(true, NOW_MS - DetectionMetrics.STALL_MS, 0)).isZero();
    assertThat(share(true, NOW_MS, DetectionMetrics.STALL_MS)).isZero();
    assertThat(share(true, NOW_MS, 0)).isEqualTo(0.5);
    monotonicMs += DetectionMetrics.STALL_MS;
    assertThat(metrics.share()).isZero();
  }

  private double share(boolean fit, long watermarkMs, long delayMs) {
    metrics.sample(
        fit,
        HALF_OF_THE_SHARDS,
        new Progress(Map.of(), Map.of("quick", watermarkMs, "slow", 0L), Set.of(), delayMs),
        List.of("quick", "slow"),
        NOW_MS);
    return metrics.share();
  }
}
