package dev.insitu.site.log;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Schema;
import dev.insitu.site.store.EventStore;
import java.util.Collection;
import java.util.List;

/**
 * Dates events {@linkplain Schema#asUsualMs as if their lateness were the usual one}, by the first
 * lane in which they expire. That is how reports tell the coordinators whether a gap is due.
 */
public final class UsualDating implements EventStore.Dating {
  private final List<Schema> rowTypes;
  private final List<Schema> streams;

  /** Any rule that comes later is at least as late as its streams. */
  UsualDating(Collection<Lane> lanes, List<Schema> streams) {
    this.rowTypes =
        lanes.isEmpty() ? streams : lanes.stream().map(Lane::stream).distinct().toList();
    this.streams = streams;
  }

  /** An event that no lane reads has no window that could expire before the event itself. */
  @Override
  public long asUsualMs(String stream, long timeMs) {
    long leastMs = Long.MAX_VALUE;
    for (Schema rows : rowTypes) {
      leastMs = rows.reads(stream) ? Math.min(leastMs, rows.asUsualMs(timeMs)) : leastMs;
    }
    return leastMs < Long.MAX_VALUE
        ? leastMs
        : Schema.named(stream, streams)
            .map(own -> Math.max(own.asUsualMs(timeMs), leastMs(timeMs)))
            .orElse(timeMs);
  }

  /** For an event of any stream. A site that knows of no stream has none, and so owes the least. */
  long leastMs(long timeMs) {
    return rowTypes.stream()
        .mapToLong(rows -> rows.asUsualMs(timeMs))
        .min()
        .orElse(timeMs + Lateness.LONGEST_MS - Lateness.USUAL_MS);
  }
}
