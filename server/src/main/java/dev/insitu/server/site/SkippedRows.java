package dev.insitu.server.site;

import dev.insitu.rules.Schema;
import dev.insitu.site.log.Receipt;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** Counts the rows that were left out of the saved batches which this member took. */
final class SkippedRows {
  private final Counter rows;

  SkippedRows(PrometheusRegistry registry) {
    rows =
        Counter.builder()
            .name("insitu_site_skipped_rows_total")
            .help("Rows that were left out of saved batches, as repeats or as rejected")
            .labelNames("stream", "reason")
            .withoutExemplars()
            .register(registry);
  }

  /** Passes the receipt on. */
  Receipt count(Schema stream, Receipt receipt) {
    if (receipt instanceof Receipt.Saved saved && !saved.skipped().equals(Receipt.Skipped.NONE)) {
      rows.labelValues(stream.name(), "repeat").inc(saved.skipped().repeats());
      rows.labelValues(stream.name(), "rejected").inc(saved.skipped().rejected().count());
    }
    return receipt;
  }
}
