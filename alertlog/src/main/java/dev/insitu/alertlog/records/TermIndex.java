package dev.insitu.alertlog.records;

import static dev.insitu.alertlog.store.KeyValueStore.Table.TERM_INDEX;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.KeyedHash;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The offsets of the {@link RecordLog} by rule and by key. It is cut into segments of offsets, so
 * that retention is one range deletion, and a search seeks once in each.
 */
public final class TermIndex {
  static final int SEGMENT_RECORDS = 1 << 18;

  /** The term under which gaps are indexed. No rule or key has it. */
  static final long GAP_TERM = Long.MAX_VALUE;

  private TermIndex() {}

  static void add(Batch batch, long offset, Command.Published record) {
    if (record instanceof Command.Alert alert) {
      byte[] end = Rows.of(alert.endMs());
      batch.put(TERM_INDEX, termRow(ruleTerm(alert.rule()), offset, offset), end);
      batch.put(TERM_INDEX, termRow(keyTerm(alert.key()), offset, offset), end);
    } else {
      batch.put(TERM_INDEX, termRow(GAP_TERM, offset, offset), new byte[0]);
    }
  }

  static NavigableMap<Long, List<Long>> offsetsByEnd(
      KeyValueStore store, RecordLog.Bounds bounds, String key, long fromMs, long untilMs) {
    NavigableMap<Long, List<Long>> offsets = new TreeMap<>();
    for (long from = bounds.skipped().firstUsedFrom(bounds.first()); from < bounds.next(); ) {
      long until = (from / SEGMENT_RECORDS + 1) * SEGMENT_RECORDS;
      store.scan(
          TERM_INDEX,
          termRow(keyTerm(key), from, from),
          termRow(keyTerm(key), from, until),
          (row, end) -> {
            long endMs = Rows.number(end, 1);
            if (fromMs <= endMs && endMs <= untilMs) {
              offsets.computeIfAbsent(endMs, unseen -> new ArrayList<>()).add(Rows.number(row, 1));
            }
            return true;
          });
      from = bounds.skipped().firstUsedFrom(until);
    }
    return offsets;
  }

  // A term is a hash, so that long keys cost no more than short ones. A search checks each record.

  static long ruleTerm(String rule) {
    return 2 * KeyedHash.shared(rule);
  }

  public static long keyTerm(String key) {
    return 2 * KeyedHash.shared(key) + 1;
  }

  /** The row for an offset under a term, in the segment that holds another offset. */
  static byte[] termRow(long term, long inSegmentOf, long offset) {
    return Rows.of(inSegmentOf / SEGMENT_RECORDS, term, offset);
  }
}
