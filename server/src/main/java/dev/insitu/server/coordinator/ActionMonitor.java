package dev.insitu.server.coordinator;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.protocol.list.ActionResults;
import dev.insitu.protocol.proto.ActionTally;
import dev.insitu.rules.Shadow;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/** Tells operators of the alerts that could not act. It reads only the log's state. */
final class ActionMonitor {
  private static final long WARN_FOR_MS = 3_600_000;

  private final AlertLogStateMachine state;

  ActionMonitor(AlertLogStateMachine state, PrometheusRegistry registry) {
    this.state = state;
    CounterWithCallback.builder()
        .name("insitu_rule_added_entries_total")
        .help("New entries that the THEN of a rule has added to its list")
        .labelNames("rule")
        .callback(
            series -> tallies().forEach(it -> series.call((double) it.getNext(), it.getRule())))
        .register(registry);
    GaugeWithCallback.builder()
        .name("insitu_rule_hindered_timestamp_seconds")
        .help(
            "When an alert of a rule last could not act, unless a person had removed its key, or 0")
        .labelNames("rule")
        .callback(
            series ->
                tallies()
                    .forEach(
                        it -> series.call(it.getLastHindered().getAtMs() / 1000.0, it.getRule())))
        .register(registry);
  }

  Optional<String> warning(long nowMs) {
    return tallies()
        .filter(it -> it.hasLastHindered() && nowMs - it.getLastHindered().getAtMs() < WARN_FOR_MS)
        .max(Comparator.comparingLong(it -> it.getLastHindered().getAtMs()))
        .map(
            it ->
                "in the last hour, alerts of the rule %s have not added their keys to the list %s, as %s"
                    .formatted(
                        it.getRule(),
                        it.getLastHindered().getOutcome().getList(),
                        ActionResults.whyNot(it.getLastHindered().getOutcome()).orElseThrow()));
  }

  private Stream<ActionTally> tallies() {
    return state.rules().stream()
        .map(version -> version.rule().name())
        .filter(rule -> !Shadow.isShadow(rule))
        .map(state.actionTallies()::of);
  }
}
