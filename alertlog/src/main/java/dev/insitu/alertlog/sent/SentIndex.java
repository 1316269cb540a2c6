package dev.insitu.alertlog.sent;

import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.SentCommands.Mark;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of the {@link SentLog} by key. It has only the sites and periods that some shard
 * is asking about, at eight bytes for each event, and all shards share it. Safe for concurrent use.
 */
public final class SentIndex {
  /** A mark that was logged in this beat, ahead of its events. */
  public record StandIn(Mark mark, long beat) {}

  /** A chunk is dropped once the log has settled so many times since its last use. */
  private static final int MOST_IDLE_ROUNDS = 2;

  /** Where a row is, and the beat of its block. */
  public static final class Place {
    public final byte[] row;
    public final long beat;

    Place(SentLog.Row of) {
      this.row = of.key;
      this.beat = of.block.beat();
    }
  }

  /** The keys of one shelf under one keying. Its first reader fills it, on its own thread. */
  public final class Chunk {
    public final SentLog.Shelf shelf;
    private final Keying keying;
    private final List<Place> places = new ArrayList<>();

    /** By shard. Each has a key's {@link #tagOf tag}, and below that the number of a place. */
    private final List<LongList> entries =
        Stream.<LongList>generate(LongArrayList::new).limit(Shards.COUNT).toList();

    /** The log's thread leaves new rows here, so that it never waits for a reader. */
    private final Queue<SentLog.Row> arrived = new ConcurrentLinkedQueue<>();

    /** From the first to the last of the marks that hide an event's key or time. */
    private volatile @Nullable Span untold;

    /** All its marks {@link Keying#isOfAnyKey of any key} as one, with the beat of the last. */
    private volatile @Nullable StandIn ofAnyKey;

    /** How many rows have arrived so far. */
    private final AtomicInteger arrivals = new AtomicInteger();

    private boolean isFilled;
    private volatile long usedRound = round.get();
    private volatile boolean isDropped;

    private Chunk(SentLog.Shelf shelf, Keying keying) {
      this.shelf = shelf;
      this.keying = keying;
    }

    /** If so, it no longer follows the log. */
    public boolean isDropped() {
      return isDropped;
    }

    public @Nullable Span untold() {
      return untold;
    }

    public @Nullable StandIn ofAnyKey() {
      return ofAnyKey;
    }

    /** While it stays the same, {@link #readTags} has nothing new. */
    public int arrivals() {
      return arrivals.get();
    }

    public void keep() {
      usedRound = round.get();
    }

    /** Shows the tags of a shard's entries from one on, and returns how many entries there are. */
    public synchronized int readTags(int shard, int from, IntConsumer visitor) {
      if (!isFilled) {
        log.forEachRow(shelf, this::add);
        isFilled = true;
      }
      for (SentLog.Row row = arrived.poll(); row != null; row = arrived.poll()) {
        add(row);
      }
      LongList own = entries.get(shard);
      for (int i = from; i < own.size(); i++) {
        visitor.accept(tagOf(own.getLong(i)));
      }
      return own.size();
    }

    /** The places of some of a shard's entries, if their tags are wanted. */
    public synchronized List<Place> placesOf(int shard, int from, int until, IntPredicate wanted) {
      LongList own = entries.get(shard);
      List<Place> found = new ArrayList<>();
      for (int i = from, last = -1; i < until; i++) {
        long entry = own.getLong(i);
        if ((int) entry != last && wanted.test(tagOf(entry))) {
          last = (int) entry;
          found.add(places.get(last));
        }
      }
      return found;
    }

    /** The places of all rows that may have the key. */
    List<Place> placesOf(String key) {
      keep();
      long hash = Shards.hash(key);
      int shard = Shards.ofHash(hash);
      int size = readTags(shard, Integer.MAX_VALUE, tag -> {});
      return placesOf(shard, 0, size, tag -> tag == tagOf(hash));
    }

    private synchronized void add(SentLog.Row row) {
      if (row.lacksEvents) {
        row.block.marks().stream()
            .filter(mark -> keying.keyOf(mark) == null || mark.firstMs() < mark.lastMs())
            .forEach(mark -> untold = new Span(mark.firstMs(), mark.lastMs()).hull(untold));
      }
      for (Mark mark : row.block.marks()) {
        if (Keying.isOfAnyKey(mark)) {
          addOfAnyKey(mark, row.block.beat());
        }
      }
      keying.forEachKey(
          row.block,
          key -> {
            long hash = Shards.hash(key);
            long entry = ((long) tagOf(hash) << Integer.SIZE) | places.size();
            LongList own = entries.get(Shards.ofHash(hash));
            if (own.isEmpty() || own.getLong(own.size() - 1) != entry) {
              own.add(entry);
            }
          });
      places.add(new Place(row));
    }

    private synchronized void addOfAnyKey(Mark mark, long beat) {
      StandIn old = Objects.requireNonNullElse(ofAnyKey, new StandIn(mark, beat));
      Span span =
          new Span(mark.firstMs(), mark.lastMs())
              .hull(new Span(old.mark().firstMs(), old.mark().lastMs()));
      ofAnyKey = new StandIn(Keying.markOfAnyKey(mark.site(), span), Math.max(old.beat(), beat));
    }
  }

  private final SentLog log;
  private final Map<SentLog.Shelf, Map<Relevance, Chunk>> chunks = new HashMap<>();
  private final AtomicLong version = new AtomicLong();
  private final AtomicLong growth = new AtomicLong();
  private final Map<String, AtomicLong> growthBySite = new ConcurrentHashMap<>();
  private final AtomicLong round = new AtomicLong();

  SentIndex(SentLog log) {
    this.log = log;
  }

  /** The high half of a key's {@link Shards#hash}. */
  public static int tagOf(long hash) {
    return (int) (hash >>> Integer.SIZE);
  }

  /** It changes when a chunk grows. */
  public long growth() {
    return growth.get();
  }

  /** The same for one site's chunks. It has changed by the time that {@link #growth} has. */
  public LongSupplier growthOf(String site) {
    return counterOf(site)::get;
  }

  private AtomicLong counterOf(String site) {
    return growthBySite.computeIfAbsent(site, unused -> new AtomicLong());
  }

  /** It changes when a chunk is dropped, and when the log has a new period. */
  public long version() {
    return version.get();
  }

  /** To keep a chunk once in each of these is enough. */
  public long round() {
    return round.get();
  }

  /** A chunk follows the log from before it is filled, so it misses no row. */
  public synchronized Chunk chunkOf(SentLog.Shelf shelf, Keying keying) {
    return chunks
        .computeIfAbsent(shelf, unused -> new HashMap<>())
        .computeIfAbsent(keying.relevance, unused -> new Chunk(shelf, keying));
  }

  /** Call it once the store has the row. */
  synchronized void onWritten(SentLog.Shelf shelf, SentLog.Row row) {
    for (Chunk chunk : chunks.getOrDefault(shelf, Map.of()).values()) {
      chunk.arrived.add(row);
      chunk.arrivals.incrementAndGet();
      counterOf(shelf.site()).incrementAndGet();
      growth.incrementAndGet();
    }
  }

  void onNewPeriod() {
    version.incrementAndGet();
  }

  /** Also drops the chunks of all other periods than these. */
  void dropUnused(Set<Period> kept) {
    long oldestRound = round.incrementAndGet() - MOST_IDLE_ROUNDS;
    drop(chunk -> chunk.usedRound < oldestRound || !kept.contains(chunk.shelf.period()));
  }

  void clear() {
    drop(chunk -> true);
    version.incrementAndGet();
  }

  private synchronized void drop(Predicate<Chunk> chosen) {
    for (Map<Relevance, Chunk> ofShelf : chunks.values()) {
      ofShelf.values().stream().filter(chosen).forEach(chunk -> chunk.isDropped = true);
      if (ofShelf.values().removeIf(Chunk::isDropped)) {
        version.incrementAndGet();
      }
    }
    chunks.values().removeIf(Map::isEmpty);
  }
}
