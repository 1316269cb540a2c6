package dev.insitu.site.list;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.list.Change;
import dev.insitu.site.archive.SortedStore.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An instant and a mark for each of some entries. Beside those lies a count for each instant that
 * is still to come, which tells when entries fall due without reading them.
 */
final class ExpiryTable {
  static final long LASTING = Long.MAX_VALUE;

  /** The next instant at which entries expire is sought so far ahead. */
  private static final long AHEAD_MS = 60_000;

  final EntryTable table;

  private final ListSpace space;
  private final List<Change> unwritten = new ArrayList<>();
  private final Map<Long, Long> unwrittenCounts = new HashMap<>();

  // So many entries expire by passedMs, and none of those after lastDueMs. No other expires before
  // nextDueMs.
  private long due;
  private long passedMs = Time.MIN_TIME;
  private long lastDueMs = Time.MIN_TIME;
  private long nextDueMs = Time.MAX_TIME;

  ExpiryTable(ListSpace space) {
    this.space = space;
    table = new EntryTable(space);
  }

  static long timeOf(@Nullable Change row) {
    return row == null ? LASTING : ByteBuffer.wrap(row.values()).getLong();
  }

  /** The row's mark is {@link Change#present}. */
  @Nullable Change find(byte[] entry) {
    return table.find(entry, entry.length, EntryHash.of(entry, entry.length), table.writes());
  }

  /** It takes effect with the next {@link #write}, before which each entry is put at most once. */
  void put(byte[] entry, boolean mark, long atMs, long oldMs) {
    unwritten.add(new Change(entry, mark, bytesOf(atMs)));
    count(oldMs, -1);
    count(atMs, 1);
  }

  private void count(long atMs, long added) {
    if (atMs <= passedMs) {
      due += added;
      lastDueMs = due == 0 ? Time.MIN_TIME : Math.max(lastDueMs, atMs);
    } else if (atMs != LASTING) {
      unwrittenCounts.merge(atMs, added, Long::sum);
      nextDueMs = Math.min(nextDueMs, atMs);
    }
  }

  void write() {
    table.write(unwritten);
    List<Write> rows = new ArrayList<>();
    unwrittenCounts.forEach(
        (atMs, added) -> {
          byte[] key = table.ownersKey(atMs);
          byte[] old = space.store.get(key);
          long count = added + (old == null ? 0 : ByteBuffer.wrap(old).getLong());
          rows.add(count == 0 ? Write.delete(key) : Write.put(key, bytesOf(count)));
        });
    if (!rows.isEmpty()) {
      space.store.write(rows);
    }
    unwritten.clear();
    unwrittenCounts.clear();
  }

  /**
   * All entries that expire by an instant, which must not go back, do so by the one returned. It is
   * {@link Time#MIN_TIME} if none does.
   */
  long lastDueBy(long timeMs) {
    if (timeMs >= nextDueMs) {
      byte[] from = table.ownersKey(nextDueMs);
      nextDueMs = timeMs + AHEAD_MS;
      space.store.scan(
          from,
          table.ownersKey(nextDueMs),
          (key, count) -> {
            long atMs = EntryTable.numberInOwnersKey(key);
            if (atMs <= timeMs) {
              due += ByteBuffer.wrap(count).getLong();
              lastDueMs = atMs;
            } else {
              nextDueMs = atMs;
            }
            return atMs <= timeMs;
          });
    }
    passedMs = Math.max(passedMs, timeMs);
    return lastDueMs;
  }

  private static byte[] bytesOf(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }
}
