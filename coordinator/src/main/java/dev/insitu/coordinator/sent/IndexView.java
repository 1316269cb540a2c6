package dev.insitu.coordinator.sent;

import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.clock.Time;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One shard's part of the {@link SentIndex}, under one keying. For nearly all keys, one probe tells
 * that no site which it follows has sent anything, however many those are.
 */
final class IndexView {
  /** A chunk, and how many of its entries have been read. */
  static final class Followed {
    final SentIndex.Chunk chunk;
    int entries;

    Followed(SentIndex.Chunk chunk) {
      this.chunk = chunk;
    }
  }

  private final int shard;
  private final Keying keying;
  private final SentLog log;
  private final List<Followed> followed = new ArrayList<>();
  private final Set<SentLog.Shelf> shelves = new HashSet<>();

  /** By a key's tag, the chunks that may have it: one bit for each number modulo 64. */
  private final Int2LongOpenHashMap chunksByTag = new Int2LongOpenHashMap(0);

  private final Set<SentIndex.Chunk> withUntold = new HashSet<>();
  private final Set<String> askedSites = new HashSet<>();
  private long version = -1;

  // The last question, which is nearly always the next one too.
  private Set<SiteId> sites = Set.of();
  private long fromMs = Time.MAX_TIME;

  IndexView(int shard, Keying keying, SentLog log) {
    this.shard = shard;
    this.keying = keying;
    this.log = log;
  }

  /**
   * Reads on, so that it has all that these sites have sent from an instant on. Returns false if a
   * chunk has been dropped, and a new view must take its place.
   */
  boolean follow(Set<SiteId> wanted, long wantedFromMs) {
    long latest = log.index.version();
    boolean hasGrown = latest != version;
    if (hasGrown) {
      if (followed.stream().anyMatch(one -> one.chunk.isDropped())) {
        return false;
      }
      version = latest;
      IntStream.range(0, followed.size()).forEach(this::readOn);
    }
    if (hasGrown || wantedFromMs < fromMs || !wanted.equals(sites)) {
      sites = wanted;
      fromMs = wantedFromMs;
      addChunks();
    }
    return true;
  }

  /** The chunks that may have a key with this tag. */
  List<Followed> chunksWith(int tag) {
    long bits = chunksByTag.get(tag);
    List<Followed> found = bits == 0 ? List.of() : new ArrayList<>();
    for (; bits != 0; bits &= bits - 1) {
      for (int i = Long.numberOfTrailingZeros(bits); i < followed.size(); i += Long.SIZE) {
        found.add(followed.get(i));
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

  /** Keeps the chunks of these sites, and of those that were asked about since the last call. */
  void keep(List<String> unheard) {
    askedSites.addAll(unheard);
    followed.stream()
        .filter(one -> askedSites.contains(one.chunk.shelf.site()))
        .forEach(one -> one.chunk.keep());
    askedSites.clear();
    sites = Set.of();
  }

  private void addChunks() {
    List<SentLog.Shelf> missing = new ArrayList<>();
    for (SiteId site : sites) {
      askedSites.add(site.name());
      for (Period period : log.periodsFrom(fromMs)) {
        SentLog.Shelf shelf = new SentLog.Shelf(period, site.name());
        if (shelves.add(shelf)) {
          missing.add(shelf);
        }
      }
    }
    // The shards begin with different chunks, so that their workers fill them side by side.
    Collections.rotate(missing, shard);
    for (SentLog.Shelf shelf : missing) {
      followed.add(new Followed(log.index.chunkOf(shelf, keying)));
      readOn(followed.size() - 1);
    }
  }

  private void readOn(int number) {
    Followed one = followed.get(number);
    long bit = 1L << (number % Long.SIZE);
    one.entries =
        one.chunk.readTags(
            shard, one.entries, tag -> chunksByTag.put(tag, chunksByTag.get(tag) | bit));
    if (one.chunk.untold() != null) {
      withUntold.add(one.chunk);
    }
  }
}
