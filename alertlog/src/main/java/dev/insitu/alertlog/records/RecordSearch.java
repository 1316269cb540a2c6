package dev.insitu.alertlog.records;

import static dev.insitu.alertlog.records.RecordLog.BLOCK_RECORDS;
import static dev.insitu.alertlog.records.TermIndex.SEGMENT_RECORDS;
import static dev.insitu.alertlog.store.KeyValueStore.Table.RECORDS;
import static dev.insitu.alertlog.store.KeyValueStore.Table.TERM_INDEX;
import static dev.insitu.alertlog.store.KeyValueStore.Table.TIME_INDEX;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One read of the {@link RecordLog}, by the most selective index that its filter allows. */
final class RecordSearch {
  /** What one row or seek counts for, so that a search of the indexes alone is bounded too. */
  private static final int ROW_BYTES = 32;

  /** A block's columns take about as long to go through as so many bytes of records. */
  private static final int COLUMNS_BYTES = 2048;

  private final KeyValueStore store;
  private final AlertFilter filter;
  private final int limit;
  private final int mostBytes;
  private final List<AlertPage.Item> items = new ArrayList<>();
  private long bytesRead;
  private long next;

  RecordSearch(KeyValueStore store, AlertFilter filter, int limit, int mostBytes) {
    this.store = store;
    this.filter = filter;
    this.limit = limit;
    this.mostBytes = mostBytes;
  }

  AlertPage run(long from, long until) {
    boolean byTime = filter.sinceMs() > Time.MIN_TIME || filter.untilMs() < Time.MAX_TIME;
    next = from;
    while (next < until && hasRoom()) {
      if (filter.key() != null) {
        scanTerm(TermIndex.keyTerm(filter.key()), until);
        continue;
      }
      long stop = byTime ? Math.min(until, skipBlocks(until)) : until;
      if (filter.isByProbability()) {
        scanColumns(Math.min(stop, (next / BLOCK_RECORDS + 1) * BLOCK_RECORDS));
      } else if (filter.rule() != null) {
        scanTerm(TermIndex.ruleTerm(filter.rule()), stop);
      } else {
        scanRecords(stop);
      }
    }
    return new AlertPage(items, next);
  }

  /** Passes over the full blocks whose times can't match, and returns the end of the next block. */
  private long skipBlocks(long until) {
    store.scan(
        TIME_INDEX,
        Rows.of(next / BLOCK_RECORDS),
        Rows.of(until / BLOCK_RECORDS),
        (block, range) -> {
          if (filter.overlaps(Rows.number(range, 2), Rows.number(range, 1))) {
            return false;
          }
          next = (Rows.number(block, 1) + 1) * BLOCK_RECORDS;
          bytesRead += ROW_BYTES;
          return hasRoom();
        });
    return (next / BLOCK_RECORDS + 1) * BLOCK_RECORDS;
  }

  private void scanTerm(long term, long until) {
    long segmentEnd = Math.min(until, (next / SEGMENT_RECORDS + 1) * SEGMENT_RECORDS);
    long stop = filter.withGaps() ? nextUnder(TermIndex.GAP_TERM, segmentEnd) : segmentEnd;
    for (String spelling : filter.keys()) {
      stop = spelling.equals(filter.key()) ? stop : nextUnder(TermIndex.keyTerm(spelling), stop);
    }
    store.scan(
        TERM_INDEX,
        TermIndex.termRow(term, next, next),
        TermIndex.termRow(term, next, stop),
        (key, end) -> {
          long offset = Rows.number(key, 1);
          long endMs = Rows.number(end, 1);
          return take(
              offset, filter.overlaps(endMs, endMs) ? store.get(RECORDS, Rows.of(offset)) : null);
        });
    reach(stop);
    if (stop < segmentEnd && hasRoom()) {
      take(stop, store.get(RECORDS, Rows.of(stop)));
    }
  }

  /** The offset of the term's next record before this one, or else this one. */
  private long nextUnder(long term, long until) {
    long[] found = {until};
    store.scan(
        TERM_INDEX,
        TermIndex.termRow(term, next, next),
        TermIndex.termRow(term, next, until),
        (key, empty) -> {
          found[0] = Rows.number(key, 1);
          return false;
        });
    return found[0];
  }

  /** Reads on within one block. */
  private void scanColumns(long stop) {
    long start = next / BLOCK_RECORDS * BLOCK_RECORDS;
    RecordColumns columns = RecordColumns.stored(store, next / BLOCK_RECORDS);
    if (columns == null) {
      scanRecords(stop);
      return;
    }
    BitSet places = columns.select(filter);
    for (int place = places.nextSetBit((int) (next - start));
        place >= 0 && start + place < stop;
        place = places.nextSetBit(place + 1)) {
      if (!take(start + place, store.get(RECORDS, Rows.of(start + place)))) {
        return;
      }
    }
    reach(stop);
    bytesRead += COLUMNS_BYTES;
  }

  private void scanRecords(long stop) {
    store.scan(RECORDS, Rows.of(next), Rows.of(stop), (key, row) -> take(Rows.number(key, 1), row));
    reach(stop);
  }

  /** Passes one offset, and returns whether to go on. The row is null if it can't match. */
  private boolean take(long offset, byte @Nullable [] row) {
    next = offset + 1;
    bytesRead += ROW_BYTES;
    if (row != null) {
      bytesRead += row.length;
      Command.Published record = RecordLog.decode(row);
      if (filter.matches(record)) {
        items.add(new AlertPage.Item(offset, record));
      }
    }
    return hasRoom();
  }

  /** Moves to the end of a scan, unless it was cut short. */
  private void reach(long stop) {
    if (hasRoom()) {
      next = stop;
      bytesRead += ROW_BYTES;
    }
  }

  private boolean hasRoom() {
    return items.size() < limit && bytesRead < mostBytes;
  }
}
