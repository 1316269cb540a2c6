package dev.insitu.coordinator.sent;

import dev.insitu.alertlog.sent.Keying;
import dev.insitu.alertlog.sent.Period;
import dev.insitu.alertlog.sent.SentIndex;
import dev.insitu.alertlog.sent.SentLog;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteSet;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of the {@link SentIndex}, under one keying. For nearly all keys, one probe tells
 * that no site which it follows has sent anything, however many those are. A site that comes or
 * goes costs only its own chunks, and a question only the sites that it is about.
 */
final class IndexView {
  private static final int BYTES_PER_TAG = 24;
  private static final int BYTES_PER_CHUNK = 80;

  /** A chunk, and how many of its entries have been read. */
  static final class Followed {
    final SentIndex.Chunk chunk;
    int entries;
    private final SiteId site;
    private final int number;
    private int arrivals = -1;

    private Followed(SentIndex.Chunk chunk, SiteId site, int number) {
      this.chunk = chunk;
      this.site = site;
      this.number = number;
    }
  }

  /** One site's chunks, and the index as it was when they were last completed and read. */
  private static final class Source {
    final Map<Period, Followed> chunks = new TreeMap<>();
    final LongSupplier latestGrowth;
    long fromMs = Time.MAX_TIME;
    long version = -1;
    long growth = -1;
    long keptRound = -1;
    boolean wasAsked;

    Source(LongSupplier latestGrowth) {
      this.latestGrowth = latestGrowth;
    }
  }

  private final int shard;
  private final Keying keying;
  private final SentLog log;

  /** By number. That of a dropped chunk is free for another. */
  private final List<@Nullable Followed> followed = new ArrayList<>();

  private final IntList free = new IntArrayList(0);
  private final Map<SiteId, Source> sources = new HashMap<>();

  /** By a key's tag, the chunks that may have it: one bit for each number modulo 64. */
  private final Int2LongOpenHashMap chunksByTag = new Int2LongOpenHashMap(0);

  private final Set<SentIndex.Chunk> withUntold = new HashSet<>();
  private final Set<SentIndex.Chunk> withAnyKey = new HashSet<>();
  private long version = -1;

  /** How many entries of dropped chunks have left their bits behind. */
  private long staleEntries;

  /** Those that were last asked about. */
  private Set<SiteId> asked = Set.of();

  /** Those that were asked about since the last {@link #keep}. Keys ask about different ones. */
  private Set<SiteId> sites = Set.of();

  // From when on those have been read, and the index's growth by then.
  private long sitesFromMs = Time.MAX_TIME;
  private long growth = -1;

  IndexView(int shard, Keying keying, SentLog log) {
    this.shard = shard;
    this.keying = keying;
    this.log = log;
  }

  /**
   * Reads on, so that it has all that these sites have sent from an instant on. Returns false if a
   * chunk has been dropped, and what was read from it should be forgotten.
   */
  boolean follow(Set<SiteId> wanted, long fromMs) {
    asked = wanted;
    long latest = log.index.version();
    long grown = log.index.growth();
    long wantedFromMs = Math.min(sitesFromMs, Period.roundDown(fromMs));
    if (!sites.containsAll(wanted)) {
      sites = new SiteSet(Stream.concat(sites.stream(), wanted.stream()).toList());
    } else if (latest == version && grown == growth && wantedFromMs == sitesFromMs) {
      return true;
    }
    growth = grown;
    sitesFromMs = wantedFromMs;
    boolean isIntact = latest == version || !forgetDropped();
    version = latest;
    List<Followed> unread = new ArrayList<>(0);
    for (SiteId site : sites) {
      Source source =
          sources.computeIfAbsent(site, unused -> new Source(log.index.growthOf(site.name())));
      source.wasAsked = true;
      if (source.version != latest || wantedFromMs < source.fromMs) {
        source.version = latest;
        source.fromMs = wantedFromMs;
        source.growth = -1;
        for (Period period : log.periodsFrom(wantedFromMs)) {
          source.chunks.computeIfAbsent(period, unused -> add(period, site));
        }
      }
      long own = source.latestGrowth.getAsLong();
      if (source.growth != own) {
        source.growth = own;
        unread.addAll(source.chunks.values());
      }
    }
    // The shards begin with different chunks, so that their workers fill them side by side.
    Collections.rotate(unread, shard);
    unread.forEach(this::readOn);
    return isIntact;
  }

  long heapBytes() {
    return (long) BYTES_PER_TAG * chunksByTag.size() + (long) BYTES_PER_CHUNK * followed.size();
  }

  /** The chunks that may have a key with this tag, of the sites that were last asked about. */
  List<Followed> chunksWith(int tag) {
    long bits = chunksByTag.get(tag);
    List<Followed> found = bits == 0 ? List.of() : new ArrayList<>();
    for (; bits != 0; bits &= bits - 1) {
      for (int i = Long.numberOfTrailingZeros(bits); i < followed.size(); i += Long.SIZE) {
        Followed one = followed.get(i);
        if (one != null && one.entries > 0 && asked.contains(one.site)) {
          found.add(one);
        }
      }
    }
    return found;
  }

  /** Whether one of these sites may have sent an event in the span that only 0.1.0 was told. */
  boolean hasUntold(Span span, Predicate<String> sites) {
    return withUntold.stream()
        .anyMatch(
            chunk ->
                sites.test(chunk.shelf.site())
                    && !Objects.requireNonNull(chunk.untold())
                        .within(span.firstMs(), span.lastMs())
                        .isEmpty());
  }

  /** The marks that stand in for events of any key. As a rule there are none. */
  List<SentIndex.StandIn> ofAnyKey() {
    return withAnyKey.isEmpty()
        ? List.of()
        : withAnyKey.stream().map(chunk -> Objects.requireNonNull(chunk.ofAnyKey())).toList();
  }

  /**
   * Keeps the chunks of these sites, and of those that were asked about since the last call.
   * Returns the same as {@link #follow}.
   */
  boolean keep(Set<SiteId> unheard) {
    boolean isIntact = log.index.version() == version || !forgetDropped();
    sitesFromMs = Time.MAX_TIME;
    sites = Set.of();
    long round = log.index.round();
    sources.forEach(
        (site, source) -> {
          if (source.keptRound != round && (source.wasAsked || unheard.contains(site))) {
            source.keptRound = round;
            source.chunks.values().forEach(one -> one.chunk.keep());
          }
          source.wasAsked = false;
        });
    return isIntact;
  }

  private Followed add(Period period, SiteId site) {
    if (free.isEmpty()) {
      free.add(followed.size());
      followed.add(null);
    }
    int number = free.removeInt(free.size() - 1);
    SentLog.Shelf shelf = new SentLog.Shelf(period, site.name());
    Followed added = new Followed(log.index.chunkOf(shelf, keying), site, number);
    added.chunk.keep();
    followed.set(number, added);
    return added;
  }

  /** Returns whether there were any. Their bits stay until they outnumber those of the others. */
  private boolean forgetDropped() {
    List<Followed> dropped = new ArrayList<>(0);
    followed.replaceAll(
        one -> one != null && one.chunk.isDropped() && dropped.add(one) ? null : one);
    for (Followed one : dropped) {
      Source source = Objects.requireNonNull(sources.get(one.site));
      source.chunks.remove(one.chunk.shelf.period());
      source.version = -1;
      withUntold.remove(one.chunk);
      withAnyKey.remove(one.chunk);
      staleEntries += one.entries;
      free.add(one.number);
    }
    if (!dropped.isEmpty() && staleEntries > live().mapToLong(one -> one.entries).sum()) {
      staleEntries = 0;
      chunksByTag.clear();
      chunksByTag.trim();
      for (Source source : sources.values()) {
        source.growth = -1;
        source.chunks.replaceAll((period, one) -> new Followed(one.chunk, one.site, one.number));
        source.chunks.values().forEach(one -> followed.set(one.number, one));
      }
    }
    return !dropped.isEmpty();
  }

  private Stream<Followed> live() {
    return followed.stream().filter(Objects::nonNull);
  }

  private void readOn(Followed one) {
    if (one.arrivals == one.chunk.arrivals()) {
      return;
    }
    one.arrivals = one.chunk.arrivals();
    long bit = 1L << (one.number % Long.SIZE);
    one.entries =
        one.chunk.readTags(
            shard, one.entries, tag -> chunksByTag.put(tag, chunksByTag.get(tag) | bit));
    if (one.chunk.untold() != null) {
      withUntold.add(one.chunk);
    }
    if (one.chunk.ofAnyKey() != null) {
      withAnyKey.add(one.chunk);
    }
  }
}
