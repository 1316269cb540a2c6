package dev.insitu.node.connect;

import dev.insitu.coordinator.alertlog.AlertFilter;
import dev.insitu.coordinator.alertlog.AlertPage;
import dev.insitu.node.api.CoordinatorApi;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the alert log for a connector. Retention does not wait for one that has fallen behind. */
final class AlertTail {
  private static final Logger LOG = LoggerFactory.getLogger(AlertTail.class);

  private AlertTail() {}

  /** The next records from an offset on, or from the oldest that is left. */
  static AlertPage read(CoordinatorApi coordinator, Connector connector, long offset, int limit)
      throws ExecutionException, InterruptedException {
    long first = coordinator.firstOffset();
    if (offset < first) {
      LOG.error(
          "Retention removed the records from offset {} to {} before {} had delivered them",
          offset,
          first - 1,
          connector.name());
    }
    return coordinator
        .records(AlertFilter.ALL, Math.max(offset, first), limit, Connector.POLL_MS)
        .get();
  }
}
