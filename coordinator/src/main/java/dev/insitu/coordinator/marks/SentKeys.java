package dev.insitu.coordinator.marks;

import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.cluster.Shards;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Tells without reading the store that the log has nothing of a key at some unheard sites: no mark,
 * no known event, and so no evidence either. That holds for nearly all keys.
 *
 * <p>A shard gets a Bloom filter when it first asks. Each question then reads a few of the sites'
 * rows into it, and the answer for a site is "maybe" until all of its are in. The log's thread adds
 * what it writes.
 */
public final class SentKeys {
  // A question reads for about a millisecond at most.
  private static final int SCANS_PER_QUESTION = 8;
  private static final int ROWS_PER_SCAN = 128;

  /** A key sets four bits of one word, so about one answer in a hundred is a needless "maybe". */
  private static final int KEYS_PER_WORD = 5;

  private static final int BITS_PER_KEY = 4;
  private static final int LEAST_WORDS = 1 << 8;
  private static final int MOST_WORDS = 1 << 16;
  private static final int GROWTH = 4;

  private record UnreadRows(SentMarks.Cursor marks, KnownEvents.Cursor events) {}

  /** The keys of one shard at the sites that it has asked about, each alone and with its site. */
  private static final class Filter {
    final Set<String> sites = ConcurrentHashMap.newKeySet();
    final AtomicLongArray words;
    final AtomicInteger keys = new AtomicInteger();

    // These belong to the shard's thread.
    final Map<String, UnreadRows> unread = new LinkedHashMap<>();
    Set<SiteId> lastAsked = Set.of();

    Filter(int length) {
      this.words = new AtomicLongArray(length);
    }

    void add(long keyHash, String site) {
      add(keyHash);
      add(hashOf(keyHash, site));
    }

    private void add(long hash) {
      if (!mayContain(hash)) {
        words.accumulateAndGet(wordOf(hash), bitsOf(hash), (old, more) -> old | more);
        keys.incrementAndGet();
      }
    }

    boolean mayContain(long hash) {
      return (~words.get(wordOf(hash)) & bitsOf(hash)) == 0;
    }

    boolean isFull() {
      return keys.get() > KEYS_PER_WORD * words.length() && words.length() < MOST_WORDS;
    }

    /** The hash's lowest bits are the shard, and its highest choose the bits. */
    private int wordOf(long hash) {
      return (int) (hash >>> Byte.SIZE) & words.length() - 1;
    }

    private static long bitsOf(long hash) {
      long bits = 0;
      for (int i = 1; i <= BITS_PER_KEY; i++) {
        bits |= 1L << (hash >>> Long.SIZE - 6 * i);
      }
      return bits;
    }
  }

  private final SentMarks marks;
  private final KnownEvents knownEvents;
  private final AtomicReferenceArray<@Nullable Filter> filters =
      new AtomicReferenceArray<>(Shards.COUNT);

  public SentKeys(SentMarks marks, KnownEvents knownEvents) {
    this.marks = marks;
    this.knownEvents = knownEvents;
  }

  /** False only if the log has nothing of the key at these sites. Ask on the key's shard. */
  public boolean mayHave(String key, Set<SiteId> sites) {
    long hash = Shards.hash(key);
    Filter filter = filterOf(Shards.ofHash(hash), sites);
    return !filter.unread.isEmpty() || filter.mayContain(hash);
  }

  /** The names of those of the sites for which that may be so. */
  public List<String> sitesOf(String key, Set<SiteId> sites) {
    long hash = Shards.hash(key);
    Filter filter = filterOf(Shards.ofHash(hash), sites);
    List<String> found = new ArrayList<>();
    for (SiteId site : sites) {
      if (filter.unread.containsKey(site.name()) || filter.mayContain(hashOf(hash, site.name()))) {
        found.add(site.name());
      }
    }
    return found;
  }

  private static long hashOf(long keyHash, String site) {
    return HashCommon.murmurHash3(keyHash + site.hashCode());
  }

  private Filter filterOf(int shard, Set<SiteId> sites) {
    Filter filter = filters.get(shard);
    if (filter == null || filter.isFull()) {
      filter = renew(shard, filter);
    }
    if (filter.lastAsked != sites) {
      filter.lastAsked = sites;
      watch(filter, shard, sites);
    }
    readOn(filter);
    return filter;
  }

  /** Call it once a mark or an event is in the store. Any earlier, a new filter could miss it. */
  public void onWritten(String site, String key) {
    long hash = Shards.hash(key);
    Filter filter = filters.get(Shards.ofHash(hash));
    if (filter != null && filter.sites.contains(site)) {
      filter.add(hash, site);
    }
  }

  /** Call it when rows have expired, or the store's contents were replaced. */
  public void clear() {
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      filters.set(shard, null);
    }
  }

  private Filter renew(int shard, @Nullable Filter full) {
    Filter filter = new Filter(full == null ? LEAST_WORDS : GROWTH * full.words.length());
    filters.set(shard, filter);
    return filter;
  }

  /** A site is noted before its rows are read, so that each row is either read or added. */
  private void watch(Filter filter, int shard, Set<SiteId> sites) {
    for (SiteId site : sites) {
      if (filter.sites.add(site.name())) {
        filter.unread.put(
            site.name(),
            new UnreadRows(
                marks.ofShard(shard, Map.of(site.name(), Long.MIN_VALUE)),
                knownEvents.ofShard(shard, site.name())));
      }
    }
  }

  private static void readOn(Filter filter) {
    for (int scan = 0; scan < SCANS_PER_QUESTION && !filter.unread.isEmpty(); scan++) {
      String site = filter.unread.keySet().iterator().next();
      UnreadRows rows = Objects.requireNonNull(filter.unread.get(site));
      if (!rows.marks().isDone()) {
        rows.marks()
            .next(ROWS_PER_SCAN, Integer.MAX_VALUE)
            .forEach(mark -> filter.add(Shards.hash(mark.key()), site));
      } else if (!rows.events().isDone()) {
        rows.events()
            .next(ROWS_PER_SCAN)
            .forEach(known -> filter.add(Shards.hash(known.key()), site));
      } else {
        filter.unread.remove(site);
      }
    }
  }
}
