package dev.insitu.api.routes;

import dev.insitu.rules.Schema;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Optional;

/** A node whose monotonic clock moves only when a test moves it. */
public class FakeNode implements NodeApi {
  static final Schema CALLS =
      new Schema(
          "calls",
          List.of(
              new Schema.Column("caller", Schema.Type.TEXT),
              new Schema.Column("premium", Schema.Type.UNCERTAIN_BOOLEAN)));

  volatile Optional<String> hindrance = Optional.empty();
  public volatile long monotonicMs;
  private final PrometheusRegistry metrics = new PrometheusRegistry();

  @Override
  public Optional<String> hindrance() {
    return hindrance;
  }

  @Override
  public List<Schema> streams() {
    return List.of(CALLS);
  }

  @Override
  public void forceVote(String node) {}

  @Override
  public long monotonicMs() {
    return monotonicMs;
  }

  @Override
  public PrometheusRegistry metrics() {
    return metrics;
  }
}
