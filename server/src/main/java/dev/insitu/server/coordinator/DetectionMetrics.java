package dev.insitu.server.coordinator;

import dev.insitu.coordinator.dispatch.Progress;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Command;
import dev.insitu.server.runtime.NodeMetrics;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Whether detection runs, and what it finds. The core thread samples, and any thread may do the
 * rest.
 */
final class DetectionMetrics {
  /** Far longer than a takeover. Shorter delays show as the rules' lag. */
  static final long STALL_MS = 10_000;

  private record Sample(double share, long monotonicMs) {}

  private final LongSupplier monotonicMs;
  private final Map<String, LongAdder> alerts = new ConcurrentHashMap<>();
  private volatile Sample last = new Sample(0, 0);

  DetectionMetrics(NodeMetrics metrics, LongSupplier monotonicMs) {
    this.monotonicMs = monotonicMs;
    metrics.gauge(
        "insitu_detection_share",
        "The share of all keys that this coordinator judges now. The sum is 1 while detection runs",
        this::share);
    CounterWithCallback.builder()
        .name("insitu_rule_alerts_total")
        .help("Alerts of a rule that the log has taken while this coordinator followed it")
        .labelNames("rule")
        .callback(series -> alerts.forEach((rule, count) -> series.call(count.doubleValue(), rule)))
        .register(metrics.registry());
  }

  /** A sample expires, so a node that hangs does not go on showing its last good one. */
  double share() {
    Sample sample = last;
    return monotonicMs.getAsLong() - sample.monotonicMs() < STALL_MS ? sample.share() : 0;
  }

  /** A node is fit if it serves, can write to the log, and hears some site. */
  void sample(boolean fit, long shards, Progress progress, List<String> rules, long nowMs) {
    boolean advances =
        progress.delayMs() < STALL_MS
            && rules.stream()
                .anyMatch(
                    rule ->
                        progress.watermarkMsByRule().getOrDefault(rule, Time.MIN_TIME)
                            > nowMs - STALL_MS);
    last =
        new Sample(
            fit && advances ? Long.bitCount(shards) / (double) Shards.COUNT : 0,
            monotonicMs.getAsLong());
    // A series begins at 0, or Prometheus would not count its first alert.
    rules.forEach(rule -> alerts.computeIfAbsent(rule, unused -> new LongAdder()));
    alerts.keySet().retainAll(Set.copyOf(rules));
  }

  void count(Command.Published record) {
    LongAdder count = alerts.get(record.rule());
    if (count != null && record instanceof Command.Alert alert && !alert.revision()) {
      count.increment();
    }
  }
}
