package dev.insitu.api.http;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;

/** Counts requests by the pattern of their route, so that no label holds a key. */
final class HttpMetrics {
  private final Counter requests;
  private final Histogram durations;
  private final Counter evictions;

  HttpMetrics(PrometheusRegistry registry) {
    requests =
        Counter.builder()
            .name("insitu_http_requests_total")
            .help("Requests answered")
            .labelNames("route", "status")
            .withoutExemplars()
            .register(registry);
    durations =
        Histogram.builder()
            .name("insitu_http_request_duration_seconds")
            .help("Time from the start of a request to its answer")
            .unit(Unit.SECONDS)
            .labelNames("route")
            .classicOnly()
            .withoutExemplars()
            .register(registry);
    evictions =
        Counter.builder()
            .name("insitu_http_evictions_total")
            .help("Connections, uploads and replies that were dropped to make room for others")
            .labelNames("kind")
            .withoutExemplars()
            .register(registry);
  }

  Runnable evictionsOf(String kind) {
    return evictions.labelValues(kind)::inc;
  }

  void count(String route, int status, long tookMs) {
    requests.labelValues(route, Integer.toString(status)).inc();
    durations.labelValues(route).observe(Unit.millisToSeconds(tookMs));
  }
}
