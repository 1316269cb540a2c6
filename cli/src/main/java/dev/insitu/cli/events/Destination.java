package dev.insitu.cli.events;

import java.util.ArrayList;
import java.util.List;

/**
 * The rows of a {@link Shipment} that wait for one site, and the batches that they may form.
 *
 * <p>Batches are aligned to powers of two. So a later run, for which the first keys have expired,
 * need try only 13 rows to find the start of the batch that holds a given one.
 */
final class Destination {
  /**
   * @param index counts the rows, of all sites, that leave together
   * @param reach a batch that begins with this row ends before that index
   */
  record Held(Row row, int index, int reach) {}

  final String site;
  final BatchKeys keys;
  final List<Held> rows = new ArrayList<>();

  /** The most rows that the site takes at once. */
  int mostRows = Integer.MAX_VALUE;

  /** The site is known to refuse what is older. */
  long oldestMs = Long.MIN_VALUE;

  Destination(String site, BatchKeys keys) {
    this.site = site;
    this.keys = keys;
  }

  void add(Row row, int index) {
    int reach = Integer.MAX_VALUE;
    if (!rows.isEmpty()) {
      int length = Integer.highestOneBit(index ^ rows.get(rows.size() - 1).index());
      reach = (index & -length) + length;
    }
    rows.add(new Held(row, index, reach));
  }

  Row row(int position) {
    return rows.get(position).row();
  }

  boolean isTooOld(int position) {
    return row(position).timeMs() < oldestMs;
  }

  boolean reaches(int first, int last) {
    return last < rows.size() && rows.get(last).index() < rows.get(first).reach();
  }

  /** The next batch, without the rows before a time. */
  List<Held> pick(long fromMs, int most) {
    List<Held> batch = new ArrayList<>();
    for (int position = 0; batch.size() < most && reaches(0, position); position++) {
      if (row(position).timeMs() >= fromMs) {
        batch.add(rows.get(position));
      }
    }
    return batch;
  }
}
