package dev.insitu.server.runtime;

import dev.insitu.api.health.NodeHealth;
import dev.insitu.protocol.codec.link.KindBytes;
import dev.insitu.protocol.codec.link.RuleBytes;
import dev.insitu.protocol.codec.link.RuleNames;
import dev.insitu.protocol.message.Message;
import dev.insitu.replication.ReplicatedLog;
import dev.insitu.transport.LinkCounters;
import dev.insitu.transport.Links;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A node's metrics. Figures of the core are copied out on its own thread, and scraped from there.
 */
public final class NodeMetrics {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final List<Runnable> copies = new ArrayList<>();

  public PrometheusRegistry registry() {
    return registry;
  }

  void describe(NodeHealth health, Supplier<Instant> certificateExpiry) {
    gauge(
        "insitu_ready", "1 while /ready answers 200", () -> health.whyNotReady().isEmpty() ? 1 : 0);
    gauge(
        "insitu_certificate_expiry_timestamp_seconds",
        "When the first of this node's certificates, for links and for HTTPS, expires",
        () -> certificateExpiry.get().getEpochSecond());
  }

  void describe(String self, Links links, ReplicatedLog log) {
    for (LinkCounters.Count count : LinkCounters.Count.values()) {
      String name = count.name().toLowerCase(Locale.ROOT);
      CounterWithCallback.builder()
          .name("insitu_link_" + name + "_total")
          .help(
              "Of links within this location, to others, or of the alert log: "
                  + name.replace('_', ' '))
          .labelNames("reach")
          .callback(
              totals -> {
                totals.call(links.near().get(count), "near");
                totals.call(links.distant().get(count), "distant");
                totals.call(log.counters().get(count), "log");
              })
          .register(registry);
    }
    CounterWithCallback.builder()
        .name("insitu_link_payload_bytes_total")
        .help("Bytes that this node sent to other locations, without headers")
        .labelNames("kind")
        .callback(
            series -> {
              links
                  .distant()
                  .byKind()
                  .totals("")
                  .forEach((kind, bytes) -> series.call(bytes.doubleValue(), kind));
              log.counters()
                  .byKind()
                  .totals(KindBytes.OF_LOG)
                  .forEach((kind, bytes) -> series.call(bytes.doubleValue(), kind));
            })
        .register(registry);
    gauge(
        "insitu_log_leading",
        "1 while this node leads its group's log",
        () -> log.leader().filter(self::equals).isPresent() ? 1 : 0);
    gauge("insitu_log_term", "Rises with every election in this node's group", log::term);
    gauge("insitu_log_format", "The newest format that all members of the log have", log::format);
    gauge("insitu_log_caught_up", "1 once the log has caught up", () -> log.isCaughtUp() ? 1 : 0);
    gauge(
        "insitu_log_failed",
        "1 while the log can't be used",
        () -> log.failure().isPresent() ? 1 : 0);
    Runtime runtime = Runtime.getRuntime();
    gauge(
        "insitu_heap_used_bytes",
        "Heap in use",
        () -> runtime.totalMemory() - runtime.freeMemory());
    gauge("insitu_heap_limit_bytes", "The most that the heap may grow to", runtime::maxMemory);
  }

  /** Names are looked up when the metrics are read, as that parses the rules. */
  void describe(RuleBytes sent, Supplier<Message.Catalog> catalog) {
    RuleNames names = new RuleNames();
    Map<String, Double> totals = new TreeMap<>();
    CounterWithCallback.builder()
        .name("insitu_rule_record_bytes_total")
        .help(
            "Bytes of the statements and requests that this node sent to other locations for a rule")
        .labelNames("rule")
        .callback(
            series -> {
              synchronized (totals) {
                Message.Catalog latest = catalog.get();
                names.learn(latest);
                names
                    .apportion(sent.drain())
                    .forEach((rule, bytes) -> totals.merge(rule, bytes, Double::sum));
                totals.keySet().retainAll(names.retain(latest));
                totals.forEach((rule, bytes) -> series.call(bytes, rule));
              }
            })
        .register(registry);
  }

  /** A figure that any thread may read. */
  public void gauge(String name, String help, DoubleSupplier figure) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .callback(value -> value.call(figure.getAsDouble()))
        .register(registry);
  }

  /** A figure that only the core thread may read. */
  public void coreGauge(String name, String help, LongSupplier figure) {
    Gauge gauge = Gauge.builder().name(name).help(help).withoutExemplars().register(registry);
    copies.add(() -> gauge.set(figure.getAsLong()));
  }

  /** A total that only the core thread may read. */
  public void coreCounter(String name, String help, LongSupplier total) {
    AtomicLong copy = new AtomicLong();
    CounterWithCallback.builder()
        .name(name)
        .help(help)
        .callback(value -> value.call(copy.get()))
        .register(registry);
    copies.add(() -> copy.set(total.getAsLong()));
  }

  /** Runs a task on the core thread whenever its figures are copied. */
  public void onCopy(Runnable task) {
    copies.add(task);
  }

  void copyFromCore() {
    copies.forEach(Runnable::run);
  }
}
