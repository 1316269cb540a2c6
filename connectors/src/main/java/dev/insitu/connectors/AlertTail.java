package dev.insitu.connectors;

import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.api.routes.CoordinatorApi;
import dev.insitu.host.config.AlertChoice;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the alert log for a connector. Retention does not wait for one that has fallen behind. */
public final class AlertTail {
  private static final Logger LOG = LoggerFactory.getLogger(AlertTail.class);

  private AlertTail() {}

  /**
   * A gap is chosen unless it names a rule that is not, since it may hide an alert of any severity.
   * No record of a backup is, since it has had its effect once.
   */
  static boolean isChosen(AlertPage.Item item, AlertChoice choice, CoordinatorApi coordinator) {
    if (coordinator.isRestored(item.offset())) {
      return false;
    }
    Command.Published record = item.record();
    return record instanceof Command.Alert alert
        ? choice.admitsRule(alert.rule())
            && choice.admitsSeverity(coordinator.severityOf(item.offset(), alert))
        : record.rule().isEmpty() || choice.admitsRule(record.rule());
  }

  /**
   * Where a connector must go on that knows only its position and a time. That is the position
   * itself, unless the log has gone back in time. Its new records may then begin at lower offsets,
   * if it did not notice that at once. They were raised after all that the connector has delivered.
   * The coordinator must have applied the whole log.
   */
  public static long resumeAt(CoordinatorApi coordinator, long position, long newestDeliveredMs)
      throws ExecutionException, InterruptedException {
    long offset = firstRaisedAfter(coordinator, newestDeliveredMs, position);
    if (offset < position) {
      LOG.error(
          "The alert log has gone back in time, so a connector goes back from offset {} to {}",
          position,
          offset);
    }
    return offset;
  }

  /** The offset of the first such record, but at most the position. */
  static long firstRaisedAfter(CoordinatorApi coordinator, long timeMs, long position)
      throws ExecutionException, InterruptedException {
    long low = Math.min(position, coordinator.firstOffset());
    long high = Math.min(position, coordinator.nextOffset());
    for (long probe = high - 1; low < high; probe = (low + high) >>> 1) {
      List<AlertPage.Item> found = coordinator.records(AlertFilter.ALL, probe, 1, 0).get().items();
      if (found.isEmpty() || found.get(0).record().raisedAtMs() > timeMs) {
        high = probe;
      } else {
        low = probe + 1;
      }
    }
    return low;
  }

  /**
   * The next records from an offset on, or from the oldest that is left.
   *
   * @param waitingSinceMs when the oldest undelivered record before the offset was raised, or
   *     {@link Time#MAX_TIME}
   */
  static AlertPage read(
      CoordinatorApi coordinator,
      Connector.Assignment assignment,
      long offset,
      int limit,
      long waitingSinceMs)
      throws ExecutionException, InterruptedException {
    long first = coordinator.firstOffset();
    if (offset < first) {
      assignment.warn(
          "missed the records from offset %d to %d, which retention removed before it delivered them"
              .formatted(offset, first - 1));
    }
    AlertPage page =
        coordinator
            .records(AlertFilter.ALL, Math.max(offset, first), limit, Connector.POLL_MS)
            .get();
    long oldestMs =
        page.items().isEmpty()
            ? waitingSinceMs
            : Math.min(waitingSinceMs, page.items().get(0).record().raisedAtMs());
    if (oldestMs == Time.MAX_TIME) {
      assignment.caughtUp();
    } else {
      assignment.reached(oldestMs);
    }
    return page;
  }
}
