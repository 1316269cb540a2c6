package dev.insitu.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WarmupClusterTest {
  @Test
  void itReachesTheCodeThatRaisesAlerts() {
    assertThat(WarmupCluster.run(WarmupCluster.BEATS)).isGreaterThan(1_000);
  }
}
