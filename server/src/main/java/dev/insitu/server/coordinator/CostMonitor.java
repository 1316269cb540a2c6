package dev.insitu.server.coordinator;

import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Overview;
import dev.insitu.rules.WorkBudget;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Turns the shards' statistics into metrics by rule, and warns of a rule that makes verdicts late.
 * A key may identify a person, so keys go only to an administrator who asks, and never to the log.
 * One thread calls {@link #sample}, and any thread may read.
 */
final class CostMonitor {
  /** After a warning, that rule is not named again for so many samples. */
  static final int QUIET_SAMPLES = 120;

  private final String node;
  private final Consumer<String> warn;
  private final Map<String, Long> unitsByRule = new TreeMap<>();
  private final Map<String, Long> warnedAt = new HashMap<>();

  /** By shard. A shard counts from nothing whenever it is taken over. */
  private Map<Integer, ShardStats> last = Map.of();

  private long samples;
  private volatile Overview.Costs costs = Overview.Costs.NONE;
  private volatile long delayMs;

  CostMonitor(String node, PrometheusRegistry registry, Consumer<String> warn) {
    this.node = node;
    this.warn = warn;
    CounterWithCallback.builder()
        .name("insitu_rule_work_seconds_total")
        .help("Processor time for evaluating a rule, estimated from the steps that it took")
        .labelNames("rule")
        .callback(series -> costs.rules().forEach(it -> series.call(it.workMs() / 1e3, it.rule())))
        .register(registry);
    GaugeWithCallback.builder()
        .name("insitu_rule_background_keys")
        .help("Keys whose verdict under a rule waits for the background, or for a flood of events")
        .labelNames("rule")
        .callback(
            series -> costs.rules().forEach(it -> series.call(it.backgroundKeys(), it.rule())))
        .register(registry);
    GaugeWithCallback.builder()
        .name("insitu_coordinator_queue_delay_seconds")
        .help("The longest that any key has now been waiting for its turn")
        .callback(value -> value.call(delayMs / 1e3))
        .register(registry);
  }

  Overview.Costs costs() {
    return costs;
  }

  /** Drops the figures of all other rules, which have been deleted and have expired. */
  void retainRules(Set<String> held) {
    unitsByRule.keySet().retainAll(held);
  }

  /** Takes the statistics of the owned shards, in the order of their numbers. */
  void sample(long owned, List<ShardStats> stats, long nowMs) {
    samples++;
    Map<Integer, ShardStats> byShard = new HashMap<>();
    Shards.forEach(owned, shard -> byShard.put(shard, stats.get(byShard.size())));
    Map<String, Long> recent = workSinceLast(byShard);
    last = byShard;
    recent.forEach(
        (rule, units) -> {
          if (units > 0) {
            unitsByRule.merge(rule, units, Long::sum);
          }
        });

    List<Overview.RuleCost> rules = new ArrayList<>();
    unitsByRule.forEach(
        (rule, units) ->
            rules.add(new Overview.RuleCost(rule, units / WorkBudget.UNITS_PER_MILLISECOND, 0)));
    List<Overview.CostlyKey> keys = new ArrayList<>();
    for (ShardStats shard : stats) {
      for (ShardStats.CostlyKey key : shard.costlyKeys()) {
        rules.add(new Overview.RuleCost(key.rule(), 0, 1));
        keys.add(new Overview.CostlyKey(key.rule(), key.key(), key.events(), key.sinceMs(), node));
      }
    }
    costs = Overview.Costs.of(rules, keys);
    delayMs = stats.stream().mapToLong(ShardStats::delayMs).max().orElse(0);
    warnIfLate(recent, nowMs);
  }

  private Map<String, Long> workSinceLast(Map<Integer, ShardStats> byShard) {
    Map<String, Long> recent = new HashMap<>();
    byShard.forEach(
        (shard, stats) -> {
          Map<String, Long> before = last.getOrDefault(shard, ShardStats.NONE).workByRule();
          stats
              .workByRule()
              .forEach(
                  (rule, units) ->
                      recent.merge(
                          rule, Math.max(0, units - before.getOrDefault(rule, 0L)), Long::sum));
        });
    return recent;
  }

  private void warnIfLate(Map<String, Long> recent, long nowMs) {
    for (Overview.CostlyKey key : costs.keys()) {
      if (nowMs - key.sinceMs() > Timeouts.ALERT_DEADLINE_MS && mayName(key.rule())) {
        warn.accept(
            "The rule %s is costly: one key of %,d events has been evaluated for %,d ms, and its verdict is pending. 'insitu costs' lists such keys"
                .formatted(key.rule(), key.events(), nowMs - key.sinceMs()));
      }
    }
    if (delayMs > Timeouts.ALERT_DEADLINE_MS / 2) {
      recent.entrySet().stream()
          .max(Map.Entry.comparingByValue())
          .filter(most -> most.getValue() > 0 && mayName(most.getKey()))
          .ifPresent(
              most ->
                  warn.accept(
                      "Keys wait %,d ms for their turn, and the rule %s takes the most work"
                          .formatted(delayMs, most.getKey())));
    }
  }

  private boolean mayName(String rule) {
    warnedAt.values().removeIf(sample -> samples - sample >= QUIET_SAMPLES);
    return warnedAt.putIfAbsent(rule, samples) == null;
  }
}
