package dev.insitu.alertlog.records;

import static dev.insitu.alertlog.store.KeyValueStore.Table.ALERTED_ENDS;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.Rows;
import org.jspecify.annotations.Nullable;

/**
 * The window ends at which one key has an alert of one rule. It holds at least every alert that was
 * applied before it was fetched. Fetch it for one evaluation and don't keep it.
 *
 * <p>Only the latest end is on the heap. A question about earlier ones reads the store.
 */
public final class AlertedEnds {
  private final KeyValueStore store;
  final byte[] prefix;
  final long count;
  final long latestMs;

  /** The count includes the ends that have expired since the key last had none. */
  AlertedEnds(KeyValueStore store, byte[] prefix, long count, long latestMs) {
    this.store = store;
    this.prefix = prefix;
    this.count = count;
    this.latestMs = latestMs;
  }

  public boolean isEmpty() {
    return count == 0;
  }

  public boolean contains(long endMs) {
    Long next = higher(endMs - 1);
    return next != null && next == endMs;
  }

  /** The first end after this instant, if there is one. */
  public @Nullable Long higher(long timeMs) {
    if (isEmpty() || timeMs >= latestMs) {
      return null;
    }
    long[] next = {latestMs};
    if (count > 1) {
      store.scan(
          ALERTED_ENDS,
          Rows.of(prefix, timeMs + 1),
          Rows.of(prefix, latestMs),
          (key, value) -> {
            next[0] = Rows.number(key, 1);
            return false;
          });
    }
    return next[0];
  }
}
