package dev.insitu.server.coordinator;

import dev.insitu.api.health.LagText;
import dev.insitu.coordinator.dispatch.Progress;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.coordinator.work.Wait;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Measures how late alerts are, and how far each site and rule lags, from what this coordinator
 * knows anyway. It sends nothing. One thread calls its methods, and any thread may scrape.
 */
final class LagMonitor {
  private static final int MOST_NAMES = 3;

  private final long limitMs;
  private final Histogram latency;

  /** The last instants that were known. One that never was counts from when it was first missed. */
  private final Map<String, Long> closedMs = new HashMap<>();

  private final Map<String, Long> watermarkMs = new HashMap<>();
  private volatile Map<String, Long> sites = Map.of();
  private volatile Map<String, Wait> rules = Map.of();

  LagMonitor(int beatMs, PrometheusRegistry registry) {
    limitMs = Timeouts.ALERT_DEADLINE_MS + Math.max(0, beatMs - Topology.DEFAULT_BEAT_MS);
    latency =
        Histogram.builder()
            .name("insitu_alert_latency_seconds")
            .help("From the start of the beat that saved an alert's last event, to the alert log")
            .classicOnly()
            .classicUpperBounds(0.5, 0.75, 1, 1.25, 1.5, 2, 2.5, 5, 10, 30, 60, 300, 3600)
            .withoutExemplars()
            .register(registry);
    GaugeWithCallback.builder()
        .name("insitu_site_lag_seconds")
        .help("The age of the last beat of which this coordinator has read a site's report")
        .labelNames("site")
        .callback(series -> sites.forEach((site, ms) -> series.call(ms / 1e3, site)))
        .register(registry);
    GaugeWithCallback.builder()
        .name("insitu_rule_lag_seconds")
        .help("The longest that a verdict of a rule now waits, other than for an unheard site")
        .labelNames("rule")
        .callback(series -> rules.forEach((rule, wait) -> series.call(wait.ms() / 1e3, rule)))
        .register(registry);
  }

  void onAlert(long latencyMs) {
    latency.observe(latencyMs / 1e3);
  }

  /** Only the named rules are reported, and not those that were deleted. */
  void sample(Progress progress, List<ShardStats> stats, Collection<String> names, long nowMs) {
    follow(closedMs, progress.closedMsBySite(), nowMs);
    Map<String, Long> siteLags = new TreeMap<>();
    closedMs.forEach((site, ms) -> siteLags.put(site, Math.max(0, nowMs - ms)));
    sites = siteLags;

    follow(watermarkMs, progress.watermarkMsByRule(), nowMs);
    Map<String, Wait> ruleLags = new TreeMap<>();
    for (String rule : names) {
      Long lastMs = watermarkMs.get(rule);
      if (lastMs == null) {
        continue;
      }
      boolean known = lastMs.equals(progress.watermarkMsByRule().get(rule));
      Wait.Cause cause =
          progress.lagging().contains(rule)
              ? Wait.Cause.BACKLOG
              : known ? Wait.Cause.WATERMARK : Wait.Cause.NO_WATERMARK;
      Wait wait =
          new Wait(cause, nowMs - lastMs).longer(new Wait(Wait.Cause.TURN, progress.delayMs()));
      for (ShardStats shard : stats) {
        wait = wait.longer(shard.waitOf(rule));
      }
      ruleLags.put(rule, wait);
    }
    rules = ruleLags;
  }

  private static void follow(Map<String, Long> last, Map<String, Long> latest, long nowMs) {
    last.keySet().retainAll(latest.keySet());
    latest.forEach(
        (name, ms) -> last.put(name, ms == Time.MIN_TIME ? last.getOrDefault(name, nowMs) : ms));
  }

  /** What lags by more than an alert's deadline, and why. */
  Optional<String> warning() {
    List<String> parts = new ArrayList<>();
    Map<Wait.Cause, Map<String, Long>> byCause = new EnumMap<>(Wait.Cause.class);
    rules.forEach(
        (rule, wait) ->
            byCause.computeIfAbsent(wait.cause(), unused -> new TreeMap<>()).put(rule, wait.ms()));
    byCause.forEach(
        (cause, lags) ->
            describe("rule", lags).ifPresent(text -> parts.add(text + ", as " + explain(cause))));
    describe("site", sites).ifPresent(parts::add);
    return parts.isEmpty() ? Optional.empty() : Optional.of(String.join("; ", parts));
  }

  private Optional<String> describe(String kind, Map<String, Long> lags) {
    List<Map.Entry<String, Long>> late =
        lags.entrySet().stream().filter(lag -> lag.getValue() > limitMs).toList();
    if (late.isEmpty()) {
      return Optional.empty();
    }
    String names =
        String.join(", ", late.stream().limit(MOST_NAMES).map(Map.Entry::getKey).toList())
            + (late.size() > MOST_NAMES ? " and " + (late.size() - MOST_NAMES) + " more" : "");
    String lag = LagText.over(late.stream().mapToLong(Map.Entry::getValue).max().orElseThrow());
    return Optional.of(
        late.size() == 1
            ? "the %s %s lags by %s".formatted(kind, names, lag)
            : "the %ss %s lag by %s".formatted(kind, names, lag));
  }

  private static String explain(Wait.Cause cause) {
    return switch (cause) {
      case WATERMARK -> "a site's reports are late";
      case NO_WATERMARK -> "a site has yet to open a new rule, or to repeat missed reports";
      case BACKLOG -> "it costs too much, and the sites are catching up on it";
      case TURN -> "keys wait for processor time (see 'insitu costs')";
      case COSTLY_KEY -> "a key is costly (see 'insitu costs')";
      case ANSWERS -> "a key waits for answers from sites";
      case OVERDUE_KEYS -> "the coordinators are working off a backlog of keys";
      case ALERT_LOG -> "alerts wait for the alert log";
    };
  }
}
