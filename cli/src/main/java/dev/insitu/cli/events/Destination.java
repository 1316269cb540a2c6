package dev.insitu.cli.events;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The rows of a {@link Shipment} that wait for one site, and the batches that they may form.
 *
 * <p>Batches are aligned to powers of two. So a later run, for which the first keys have expired,
 * need try only 13 rows to find the start of the batch that holds a given one.
 */
final class Destination {
  /**
   * @param fingerprint by which {@link SentRows} knows it
   * @param index counts the rows, of all sites, that leave together
   * @param reach a batch that begins with this row ends before that index
   */
  record Held(Row row, long fingerprint, int index, int reach) {
    /** Whether its fingerprint has a time or a place in a parcel, and not only values. */
    boolean isTelling() {
      return row.timed() || fingerprint != row.fingerprint();
    }
  }

  final String site;
  final BatchColumns columns;
  final BatchKeys keys;
  final SentRows sent;
  final List<Held> rows = new ArrayList<>();

  /** The indexes of the waiting rows that the site has saved already. */
  private final BitSet saved = new BitSet();

  /** The most rows that the site takes at once. */
  int mostRows = Integer.MAX_VALUE;

  /** The site is known to refuse what is older. */
  long oldestMs = Long.MIN_VALUE;

  Destination(String site, BatchColumns columns, BatchKeys keys, SentRows sent) {
    this.site = site;
    this.columns = columns;
    this.keys = keys;
    this.sent = sent;
  }

  void add(Row row, long fingerprint, int index) {
    int reach = Integer.MAX_VALUE;
    if (!rows.isEmpty()) {
      int length = Integer.highestOneBit(index ^ rows.get(rows.size() - 1).index());
      reach = (index & -length) + length;
    }
    rows.add(new Held(row, fingerprint, index, reach));
  }

  Row row(int position) {
    return rows.get(position).row();
  }

  void markSaved(BitSet positions) {
    saved.clear();
    positions.stream().forEach(position -> saved.set(rows.get(position).index()));
  }

  boolean isSaved(int position) {
    return saved.get(rows.get(position).index());
  }

  /** Whether the site lacks the row, and knows all its columns. */
  boolean isWanted(int position) {
    return !isSaved(position) && columns.unknownIn(row(position).text()).isEmpty();
  }

  /** Whether an earlier run got beyond this row, and so has logged all its batches up to here. */
  boolean isBeforeSaved(int position) {
    return position < rows.size() && rows.get(position).index() < saved.length();
  }

  boolean isTooOld(int position) {
    return row(position).timeMs() < oldestMs;
  }

  boolean reaches(int first, int last) {
    return last < rows.size() && rows.get(last).index() < rows.get(first).reach();
  }

  /** The next batch, without the rows that are not wanted or lie before a time. */
  List<Held> pick(long fromMs, int most) {
    List<Held> batch = new ArrayList<>();
    for (int position = 0;
        batch.size() < most && (reaches(0, position) || isBeforeSaved(position));
        position++) {
      if (row(position).timeMs() >= fromMs && isWanted(position)) {
        batch.add(rows.get(position));
      }
    }
    return batch;
  }
}
