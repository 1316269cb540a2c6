package dev.insitu.site.index;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.protocol.clock.Time;
import dev.insitu.site.store.PagedLog;
import dev.insitu.site.store.SavedBlock;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Finds a lane's events by key, in five bytes an event and nothing for a key. It holds no keys, so
 * its answers err toward too much: some events of other keys, and some of their weight.
 *
 * <p>It is a row of hash tables, each for one stretch of event numbers. A table is never resized,
 * and expires as a whole, so there is no pause to rehash and nothing for the collector to trace.
 * Tables that only late events and pulls will look at are moved to the tape.
 */
public final class KeyIndex {
  private static final int FEWEST_EVENTS = 64;
  private static final int MOST_GROWTH = 16;
  private static final int PREFETCHED_CHAINS = 8;
  private static final int PREFETCHED_LINKS = 256;

  private final List<KeyTable> tables = new ArrayList<>();
  private final PagedLog tape;

  /** The pages of shelved tables, for the next. New ones would each be copied by the collector. */
  private final ArrayDeque<int[]> spare = new ArrayDeque<>(0);

  private long spanMs;
  private long mostTableBytes = Long.MAX_VALUE;
  private boolean tableEnded;

  /** Nobody reads these weights. Adding them up brings their buckets into the cache together. */
  private final double[] fetched = new double[MOST_ROWS];

  /** Each table is sized to fill in about {@code spanMs}, going by the one before. */
  KeyIndex(PagedLog tape, long spanMs) {
    this.tape = tape;
    this.spanMs = spanMs;
  }

  void setSpan(long laterSpanMs) {
    spanMs = laterSpanMs;
  }

  /** No table that is begun from now on grows much larger. */
  void limitTables(long bytes) {
    mostTableBytes = bytes;
  }

  /** Makes the next event begin a table. */
  void endTable() {
    tableEnded = true;
  }

  /** The first number of the table that covers this one, or the number itself if none does. */
  long tableStartAt(long seq) {
    return tables.stream()
        .filter(table -> table.firstSeq <= seq && seq <= table.lastSeq)
        .mapToLong(table -> table.firstSeq)
        .findFirst()
        .orElse(seq);
  }

  /** Takes another index's tables for a range of numbers. No table may reach across its bounds. */
  void replace(long fromSeq, long untilSeq, KeyIndex stretch) {
    tables.removeIf(table -> table.firstSeq >= fromSeq && table.firstSeq < untilSeq);
    tables.addAll(stretch.tables);
    tables.sort(Comparator.comparingLong(table -> table.firstSeq));
    for (int i = 1; i < tables.size(); i++) {
      tables.get(i).newestMs = Math.max(tables.get(i).newestMs, tables.get(i - 1).newestMs);
    }
    // The last table may now be one that lies on the tape, or one whose events were not weighed.
    tableEnded |= tables.isEmpty() || tables.get(tables.size() - 1).firstSeq < untilSeq;
  }

  long heldBytes() {
    return tables.stream().mapToLong(KeyTable::heldBytes).sum()
        + (long) KeyTable.PAGE_BYTES * spare.size();
  }

  /** Events must come in the order of their numbers. */
  void add(SavedBlock block, BlockKeys keys, long rows, double[] weights) {
    KeyTable table = tables.isEmpty() || tableEnded ? null : tables.get(tables.size() - 1);
    if (table != null) {
      table.addWeights(keys, rows, fetched);
    }
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      long seq = block.seq(row);
      if (table == null
          || seq - table.firstSeq >= table.capacity
          || table.ageMs(block.savedAtMs(row)) >= 2 * spanMs) {
        table = open(seq, block.savedAtMs(row), block.timeMs(row));
      }
      table.add(keys.hash(row), seq, block.timeMs(row), weights[row]);
    }
  }

  /** Gives each row the two parts of its {@link Weight}. */
  void weighAround(
      SavedBlock block,
      BlockKeys keys,
      long rows,
      long withinMs,
      boolean roughly,
      double[] totals,
      long[] firstSeqs) {
    Arrays.fill(totals, 0);
    long firstSeq = Long.MAX_VALUE;
    long open = rows;
    for (int i = tables.size() - 1; open != 0; i--) {
      long done = i < 0 ? open : open & ~block.datedBefore(tables.get(i).newestMs + withinMs + 1);
      for (int row = first(done); row < MOST_ROWS; row = next(done, row)) {
        firstSeqs[row] = firstSeq;
      }
      open &= ~done;
      if (open != 0) {
        // The last table's buckets have just been written to.
        if (roughly && i < tables.size() - 1) {
          tables.get(i).addPeaks(keys, open, totals);
        } else {
          tables.get(i).addWeights(keys, open, totals);
        }
        firstSeq = tables.get(i).firstSeq;
      }
    }
  }

  /**
   * No less than a key's events weigh in any window that holds an instant.
   *
   * @param firstSeq none of those events has a lower number
   */
  public record Weight(long timeMs, double total, long firstSeq) {
    public static Weight unknown(long timeMs) {
      return new Weight(timeMs, Double.POSITIVE_INFINITY, 0);
    }
  }

  Weight weightAround(String key, long timeMs, long withinMs) {
    long hash = BlockKeys.hashOf(key);
    double total = 0;
    long firstSeq = Long.MAX_VALUE;
    for (int i = tables.size() - 1; i >= 0 && tables.get(i).newestMs >= timeMs - withinMs; i--) {
      total += tables.get(i).weightOf(hash);
      firstSeq = tables.get(i).firstSeq;
    }
    return new Weight(timeMs, total, firstSeq);
  }

  /** The numbers of the key's events from an instant on, among others: so many of the highest. */
  LongList newest(String key, long fromMs, int most) {
    long hash = BlockKeys.hashOf(key);
    prefetchChains(hash, fromMs);
    LongList found = new LongArrayList();
    for (int i = tables.size() - 1; i >= 0 && tables.get(i).newestMs >= fromMs; i--) {
      tables.get(i).collect(hash, 0, most, found);
    }
    return found;
  }

  /** Each link of a chain is a cache miss. Those of different tables can overlap. */
  private void prefetchChains(long hash, long fromMs) {
    int last = tables.size() - 1;
    int[] places = new int[Math.min(tables.size(), PREFETCHED_CHAINS)];
    for (int i = 0; i < places.length && tables.get(last - i).newestMs >= fromMs; i++) {
      places[i] = tables.get(last - i).lastInMemory(hash);
    }
    for (int step = 0, open = 1; step < PREFETCHED_LINKS && open != 0; step++) {
      open = 0;
      for (int i = 0; i < places.length; i++) {
        places[i] = places[i] == 0 ? 0 : tables.get(last - i).placeBefore(places[i]);
        open |= places[i];
      }
    }
  }

  /** Follows the chains of these keys side by side, so that their cache misses overlap. */
  void prefetch(List<String> keys, long fromMs) {
    long[] hashes = new long[keys.size()];
    Arrays.setAll(hashes, i -> BlockKeys.hashOf(keys.get(i)));
    int[] places = new int[hashes.length];
    int oldest = Math.max(0, tables.size() - PREFETCHED_CHAINS);
    for (int i = tables.size() - 1; i >= oldest && tables.get(i).newestMs >= fromMs; i--) {
      tables.get(i).prefetchChains(hashes, places);
    }
  }

  /** The numbers of all the key's events in a range, among others, the highest first. */
  LongList numbered(String key, long fromSeq, long untilSeq) {
    long hash = BlockKeys.hashOf(key);
    LongList found = new LongArrayList();
    for (int i = tables.size() - 1; i >= 0 && tables.get(i).lastSeq >= fromSeq; i--) {
      if (tables.get(i).firstSeq < untilSeq) {
        tables.get(i).collect(hash, fromSeq, Integer.MAX_VALUE, found);
      }
    }
    found.removeIf((long seq) -> seq >= untilSeq);
    return found;
  }

  /** Only so many of the highest of those. */
  LongList before(String key, long fromSeq, long untilSeq, int most) {
    long hash = BlockKeys.hashOf(key);
    LongList found = new LongArrayList();
    for (int i = tables.size() - 1; i >= 0 && tables.get(i).lastSeq >= fromSeq; i--) {
      if (tables.get(i).firstSeq < untilSeq) {
        tables.get(i).collectBefore(hash, fromSeq, untilSeq, most, found);
      }
    }
    return found;
  }

  /** The first number of the last table that begins before this one, or 0. */
  long tableStartBefore(long seq) {
    return tables.stream()
        .mapToLong(table -> table.firstSeq)
        .filter(first -> first < seq)
        .max()
        .orElse(0);
  }

  /** No event of any key is later. */
  long newestMs() {
    return tables.isEmpty() ? Time.MIN_TIME : tables.get(tables.size() - 1).newestMs;
  }

  /** No event from this instant on has a lower number than the one returned. */
  long firstSeqFrom(long fromMs) {
    for (KeyTable table : tables) {
      if (table.newestMs >= fromMs) {
        return table.firstSeq;
      }
    }
    return Long.MAX_VALUE;
  }

  /** Forgets the events before this number. Must follow any discarding of the tape. */
  void forgetBefore(long seq) {
    while (!tables.isEmpty() && tables.get(0).lastSeq < seq) {
      tables.remove(0);
    }
  }

  /**
   * Moves part of a table with nothing from this instant on to the tape, if there is a full one.
   */
  void shelveBefore(long timeMs) {
    for (int i = 0; i < tables.size() - 1 && tables.get(i).newestMs < timeMs; i++) {
      if (!tables.get(i).isShelved()) {
        tables.get(i).shelveSome();
        return;
      }
    }
  }

  /**
   * Frees the spare pages, or else part of the oldest table that is in memory, even if it is not
   * full.
   */
  void shelveOldest() {
    for (int i = 0; i < tables.size() && spare.isEmpty(); i++) {
      if (!tables.get(i).isShelved()) {
        tables.get(i).shelveSome();
        tableEnded |= i == tables.size() - 1;
        break;
      }
    }
    spare.clear();
  }

  private int capacityAfter(KeyTable last, long seq, long savedAtMs) {
    long events = seq - last.firstSeq;
    long ageMs = last.ageMs(savedAtMs);
    long expected = Math.min(events * spanMs / Math.max(1, ageMs), MOST_GROWTH * events);
    long most = Math.min(KeyTable.MOST_EVENTS, mostTableBytes / KeyTable.BYTES_PER_EVENT);
    return (int) Math.max(FEWEST_EVENTS, Math.min(expected, most));
  }

  private KeyTable open(long seq, long savedAtMs, long timeMs) {
    int events =
        tables.isEmpty()
            ? FEWEST_EVENTS
            : capacityAfter(tables.get(tables.size() - 1), seq, savedAtMs);
    KeyTable table =
        new KeyTable(tape, spare, seq, savedAtMs, events, Math.max(newestMs(), timeMs));
    tables.add(table);
    // After a burst, more are spare than this table can use.
    while ((long) KeyTable.PAGE_BYTES * spare.size() > (long) KeyTable.BYTES_PER_EVENT * events) {
      spare.pop();
    }
    tableEnded = false;
    return table;
  }
}
