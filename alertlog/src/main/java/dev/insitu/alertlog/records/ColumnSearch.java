package dev.insitu.alertlog.records;

import static dev.insitu.alertlog.records.RecordLog.BLOCK_RECORDS;
import static dev.insitu.alertlog.store.KeyValueStore.Table.RECORDS;
import static dev.insitu.alertlog.store.KeyValueStore.Table.TIME_INDEX;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Goes back through the {@link RecordLog} from its end, by the {@link RecordColumns} of each block
 * whose times may match. Its effort is not bounded, and is about the same for every filter.
 */
final class ColumnSearch {
  private static final int PAGE_BYTES = 1 << 20;

  private final KeyValueStore store;
  private final SkippedOffsets skipped;
  private final AlertFilter filter;

  ColumnSearch(KeyValueStore store, SkippedOffsets skipped, AlertFilter filter) {
    this.store = store;
    this.skipped = skipped;
    this.filter = filter;
  }

  private interface Visitor {
    /** Takes a block, and the range of its places to look at. Returns whether to go on. */
    boolean visit(long block, int fromPlace, int untilPlace);
  }

  /** The first matching records of these stretches, each of which is read from its end. */
  OlderPage newest(List<SearchOrder.Stretch> stretches, int limit) {
    List<AlertPage.Item> items = new ArrayList<>();
    long[] bytes = {0};
    Visitor collect =
        (block, fromPlace, untilPlace) -> {
          BitSet places = RecordColumns.of(store, block).select(filter);
          for (int place = places.previousSetBit(untilPlace - 1);
              place >= fromPlace;
              place = places.previousSetBit(place - 1)) {
            long offset = block * BLOCK_RECORDS + place;
            byte[] row = store.get(RECORDS, Rows.of(offset));
            Command.Published record = row == null ? null : RecordLog.decode(row);
            if (row != null && record != null && filter.matches(record)) {
              if (items.size() == limit || bytes[0] >= PAGE_BYTES) {
                return false;
              }
              items.add(new AlertPage.Item(offset, record));
              bytes[0] += row.length;
            }
          }
          return true;
        };
    boolean exhausted = stretches.stream().allMatch(stretch -> visitBackward(stretch, collect));
    return new OlderPage(items, !exhausted);
  }

  AlertCounts count(SearchOrder.Stretch stretch) {
    AlertCounts counts = new AlertCounts();
    visitBackward(
        stretch,
        (block, fromPlace, untilPlace) -> {
          RecordColumns.of(store, block).count(filter, fromPlace, untilPlace, counts);
          return true;
        });
    return counts;
  }

  /** Returns whether it has reached the start of the stretch. */
  private boolean visitBackward(SearchOrder.Stretch stretch, Visitor visitor) {
    long first = stretch.from();
    for (long last = skipped.lastUsedBefore(stretch.until()); last >= first; ) {
      long block = last / BLOCK_RECORDS;
      long start = block * BLOCK_RECORDS;
      byte[] times = store.get(TIME_INDEX, Rows.of(block));
      if ((times == null || filter.overlaps(Rows.number(times, 2), Rows.number(times, 1)))
          && !visitor.visit(block, (int) Math.max(0, first - start), (int) (last - start + 1))) {
        return false;
      }
      last = skipped.lastUsedBefore(start);
    }
    return true;
  }
}
