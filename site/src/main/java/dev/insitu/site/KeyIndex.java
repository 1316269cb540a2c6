package dev.insitu.site;

import dev.insitu.protocol.Time;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds a lane's events by key, in five bytes an event and nothing for a key. It holds no keys, so
 * its answers err toward too much: some events of other keys, and some of their weight.
 *
 * <p>It is a row of hash tables, each for one stretch of event numbers. A table is never resized,
 * and expires as a whole, so there is no pause to rehash and nothing for the collector to trace.
 */
final class KeyIndex {
  private static final int FINGERPRINT_BITS = 9;
  private static final int FINGERPRINT_MASK = (1 << FINGERPRINT_BITS) - 1;
  private static final int FEWEST_EVENTS = 64;
  private static final int MOST_EVENTS = (1 << Integer.SIZE - FINGERPRINT_BITS) - 1;
  private static final int EVENTS_PER_BUCKET = 8;
  private static final int MOST_GROWTH = 16;

  private final List<Table> tables = new ArrayList<>();
  private final long spanMs;
  private long heldBytes;

  /** Each table is sized to fill in about {@code spanMs}, going by the one before. */
  KeyIndex(long spanMs) {
    this.spanMs = spanMs;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Events must come in the order of their numbers. */
  void add(String key, SavedEvent saved, double weight) {
    tableFor(saved).add(hash(key), saved.seq(), saved.event().time(), weight);
  }

  /** No less than the key's events from this instant on weigh together. */
  double weightFrom(String key, long fromMs) {
    long hash = hash(key);
    double weight = 0;
    for (int i = tables.size() - 1; i >= 0 && tables.get(i).newestMs >= fromMs; i--) {
      weight += tables.get(i).weightOf(hash);
    }
    return weight;
  }

  /** The numbers of all the key's events in a span of time, among others, the highest first. */
  LongList candidates(String key, long fromMs, long untilMs) {
    long hash = hash(key);
    LongList found = new LongArrayList();
    for (int i = tables.size() - 1; i >= 0 && tables.get(i).newestMs >= fromMs; i--) {
      if (tables.get(i).oldestMs < untilMs) {
        tables.get(i).collect(hash, found);
      }
    }
    return found;
  }

  /** No event from this instant on has a lower number than the one returned. */
  long firstSeqFrom(long fromMs) {
    return tables.stream()
        .filter(table -> table.newestMs >= fromMs)
        .mapToLong(table -> table.firstSeq)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  void forgetBefore(long timeMs) {
    while (!tables.isEmpty() && tables.get(0).newestMs < timeMs) {
      heldBytes -= tables.remove(0).heldBytes();
    }
  }

  private Table tableFor(SavedEvent saved) {
    if (tables.isEmpty()) {
      return open(saved, FEWEST_EVENTS, Time.DAWN);
    }
    Table last = tables.get(tables.size() - 1);
    long events = saved.seq() - last.firstSeq;
    long ageMs = saved.savedAtMs() - last.openedMs;
    if (events < last.links.length && ageMs < 2 * spanMs) {
      return last;
    }
    long expected = Math.min(events * spanMs / Math.max(1, ageMs), MOST_GROWTH * events);
    return open(
        saved, (int) Math.max(FEWEST_EVENTS, Math.min(expected, MOST_EVENTS)), last.newestMs);
  }

  private Table open(SavedEvent first, int events, long newestMs) {
    Table table = new Table(first, events, newestMs);
    tables.add(table);
    heldBytes += table.heldBytes();
    return table;
  }

  private static long hash(String key) {
    return HashCommon.murmurHash3((long) key.hashCode());
  }

  /** An event's place is its distance from the first, plus one: 0 ends a chain. */
  private static final class Table {
    final long firstSeq;
    final long openedMs;

    /** For each event, the place of the one before it in its bucket, and its key's fingerprint. */
    final int[] links;

    /** For each bucket, the place of its last event, and the weight of all as a float's bits. */
    final int[] buckets;

    long oldestMs = Time.FOREVER;

    /** Covers the earlier tables too, so that a search backward knows when to stop. */
    long newestMs;

    Table(SavedEvent first, int events, long newestMs) {
      this.firstSeq = first.seq();
      this.openedMs = first.savedAtMs();
      this.links = new int[events];
      this.buckets = new int[2 * (events / EVENTS_PER_BUCKET)];
      this.newestMs = newestMs;
    }

    long heldBytes() {
      return (long) Integer.BYTES * (links.length + buckets.length);
    }

    void add(long hash, long seq, long timeMs, double weight) {
      int bucket = bucketOf(hash);
      int place = (int) (seq - firstSeq) + 1;
      links[place - 1] = buckets[bucket] << FINGERPRINT_BITS | ((int) hash & FINGERPRINT_MASK);
      buckets[bucket] = place;
      buckets[bucket + 1] = Float.floatToRawIntBits(Math.nextUp((float) (weightOf(hash) + weight)));
      oldestMs = Math.min(oldestMs, timeMs);
      newestMs = Math.max(newestMs, timeMs);
    }

    double weightOf(long hash) {
      return Float.intBitsToFloat(buckets[bucketOf(hash) + 1]);
    }

    void collect(long hash, LongList found) {
      for (int place = buckets[bucketOf(hash)];
          place != 0;
          place = links[place - 1] >>> FINGERPRINT_BITS) {
        if (((links[place - 1] ^ (int) hash) & FINGERPRINT_MASK) == 0) {
          found.add(firstSeq + place - 1);
        }
      }
    }

    private int bucketOf(long hash) {
      return 2 * (int) ((hash >>> 32) * (buckets.length / 2) >>> 32);
    }
  }
}
