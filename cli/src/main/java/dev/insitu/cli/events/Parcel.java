package dev.insitu.cli.events;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What was read from a followed file in one go.
 *
 * @param readMs by the wall clock
 * @param rows in time order, after those without a time
 * @param repeats how many more rows were left out, as their site has them without ids
 * @param bookmark where the file goes on
 * @param keyedSites those that get {@link KeyedBatches}. It is null, for all, before 0.8.0.
 * @param retriedLines those that were set aside from another file, and so are not again
 */
record Parcel(
    String id,
    long readMs,
    String header,
    List<Row> rows,
    List<Reject> rejects,
    int repeats,
    Bookmark bookmark,
    @Nullable Set<String> keyedSites,
    @Nullable Set<Long> retriedLines) {

  boolean isNew(Reject reject) {
    return retriedLines == null || !retriedLines.contains(reject.line());
  }

  boolean isKeyed(Row row) {
    return keyedSites == null || keyedSites.contains(row.site());
  }
}
