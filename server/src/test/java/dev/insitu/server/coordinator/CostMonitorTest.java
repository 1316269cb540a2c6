package dev.insitu.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.protocol.message.Overview;
import dev.insitu.rules.WorkBudget;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CostMonitorTest {
  private final List<String> warnings = new ArrayList<>();
  private final CostMonitor monitor =
      new CostMonitor("c0", new PrometheusRegistry(), warnings::add);

  @Test
  void aRulesWorkOnlyRisesAsShardsComeAndGo() {
    monitor.sample(0b11, List.of(shard(10, 0), shard(20, 0)), 0);
    monitor.sample(0b10, List.of(shard(25, 0)), 0);
    monitor.sample(0b11, List.of(shard(1, 0), shard(25, 0)), 0);
    assertThat(monitor.costs().rules()).containsExactly(new Overview.RuleCost("busy", 36, 0));
    assertThat(warnings).isEmpty();
  }

  @Test
  void aLateKeysRuleIsNamedSeldomAndTheKeyNever() {
    ShardStats stats = shard(10, 0, new ShardStats.CostlyKey("busy", "alice", 18_000, 0));
    monitor.sample(1, List.of(stats), 1_000);
    assertThat(monitor.costs().keys()).extracting(Overview.CostlyKey::key).containsExactly("alice");
    assertThat(warnings).isEmpty();
    for (int i = 0; i <= CostMonitor.QUIET_SAMPLES; i++) {
      monitor.sample(1, List.of(stats), 3_000);
    }
    assertThat(warnings)
        .hasSize(2)
        .allMatch(line -> line.contains("busy") && !line.contains("alice"));
  }

  @Test
  void aLongQueueNamesTheRuleWithTheMostWork() {
    monitor.sample(1, List.of(shard(900, 1_500)), 0);
    assertThat(warnings).singleElement().asString().contains("busy");
  }

  private static ShardStats shard(long workMs, long delayMs, ShardStats.CostlyKey... keys) {
    Map<String, Long> work = Map.of("busy", workMs * WorkBudget.UNITS_PER_MILLISECOND);
    return new ShardStats(0, 0, 0, new long[0], Map.of(), work, List.of(keys), delayMs, Map.of());
  }

  @Test
  void aRuleThatHasExpiredIsForgotten() {
    monitor.sample(1, List.of(shard(10, 0)), 0);
    monitor.retainRules(Set.of());
    monitor.sample(1, List.of(shard(10, 0)), 0);

    assertThat(monitor.costs().rules()).isEmpty();
  }
}
