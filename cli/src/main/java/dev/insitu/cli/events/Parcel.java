package dev.insitu.cli.events;

import java.util.List;

/**
 * What was read from a followed file in one go.
 *
 * @param id is in the idempotency keys of its batches
 * @param readMs by the wall clock
 * @param rows in time order, after those without a time
 * @param bookmark where the file goes on
 */
record Parcel(
    String id,
    long readMs,
    String header,
    List<Row> rows,
    List<Reject> rejects,
    Bookmark bookmark) {}
