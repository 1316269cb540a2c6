package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Tells which of a shard's keys may be evaluated: those of which every heard site has restated what
 * it said before this coordinator took the shard. Once their snapshots are in, that is all keys.
 * Until then a key is looked up first.
 *
 * <p>While lookups are rationed, only a few keys of each weight wait for one, and all others are
 * parked. The heaviest are served first, so it is for those that there is room again.
 */
public final class KeyCoverage {
  private static final int RANKS = 16;
  private static final int KNOWN_HIT = RANKS + 1;

  // While lookups are rationed, so many may be under way.
  private static final int LOOKUPS_PER_RANK = 8;
  private static final int LOOKUPS_FOR_HITS = 128;

  private static final int BYTES_PER_LOOKUP = 96;
  private static final int BYTES_PER_SLOT = 8;

  private static final class Lookup {
    final List<Runnable> waiters = new ArrayList<>(1);
    boolean urgent;
    int rank;
  }

  private final Consumer<ShardOutput> output;
  private Map<Integer, Lookup> underWay = new LinkedHashMap<>();

  /** The slots that are being looked up for parked keys, which have no place among those. */
  private IntSet forParked = new IntOpenHashSet();

  private IntSet lookedUp = new IntOpenHashSet();

  /** Those of the looked-up slots that an absent site has been left out of. */
  private IntSet lackingASite = new IntOpenHashSet();

  /** By a hash of lane and key, the first end that the running replay has reopened. */
  private Long2LongMap named = new Long2LongOpenHashMap(0);

  private final DeferredClaims deferred;
  private final int[] underWayByRank = new int[KNOWN_HIT + 1];
  private boolean loading = true;
  private boolean rationed;

  public KeyCoverage(Consumer<ShardOutput> output) {
    this.output = output;
    this.deferred = new DeferredClaims(output);
  }

  public DeferredClaims deferred() {
    return deferred;
  }

  /** Whether some heard site has yet to finish its snapshot. */
  public boolean isLoading() {
    return loading;
  }

  public boolean isRationed() {
    return loading && rationed;
  }

  /** When rationing begins, all keys that wait must ask again. */
  public void setRationed(boolean rations) {
    boolean begins = rations && !rationed;
    rationed = rations;
    if (begins) {
      restartLookups();
    }
  }

  /** Whether a further key may wait for a lookup, if its news gives so much toward a hit. */
  public boolean hasRoomFor(double weight) {
    int rank = rankOf(weight);
    return !isRationed()
        || underWayByRank[rank] < (rank == KNOWN_HIT ? LOOKUPS_FOR_HITS : LOOKUPS_PER_RANK);
  }

  private static int rankOf(double weight) {
    return Double.isInfinite(weight) ? KNOWN_HIT : (int) Math.min(RANKS, Math.ceil(weight * RANKS));
  }

  /** How many lookups open keys wait for. */
  public int lookupsUnderWay() {
    return underWay.size();
  }

  /** About the heap that it takes, with the places of its lookups in the queues. */
  public long heapBytes() {
    return (long) BYTES_PER_LOOKUP * (forParked.size() + 2L * underWay.size())
        + (long) BYTES_PER_SLOT * (lookedUp.size() + lackingASite.size() + 4L * named.size());
  }

  /** A key that waits for its lookup is parked, and need not be told when that is done. */
  void onParked(String key) {
    int slot = Slots.of(key);
    Lookup lookup = underWay.get(slot);
    if (lookup != null && lookup.waiters.size() == 1 && !lookup.urgent) {
      end(slot);
      forParked.add(slot);
    }
  }

  public boolean isUnderWay(String key) {
    int slot = Slots.of(key);
    return forParked.contains(slot) || underWay.containsKey(slot);
  }

  public boolean isComplete(String key) {
    return !loading || wasLookedUp(key);
  }

  boolean wasLookedUp(String key) {
    return !lookedUp.isEmpty() && lookedUp.contains(Slots.of(key));
  }

  public boolean wasLookedUp(int slot) {
    return lookedUp.contains(slot);
  }

  /**
   * Notes that the replay names a key, and returns whether it has reopened those ends before. Each
   * of a key's sites names it in each pass, and one evaluation does for them all.
   */
  boolean isNamedAgain(int lane, String key, long fromMs) {
    long hash = Shards.hash(key) + lane;
    long beforeMs = named.getOrDefault(hash, Long.MAX_VALUE);
    named.put(hash, Math.min(beforeMs, fromMs));
    return beforeMs <= fromMs;
  }

  public void forgetNames() {
    named = named.isEmpty() ? named : new Long2LongOpenHashMap(0);
  }

  /** Has the key looked up, unless it is complete. Returns whether it is. */
  public boolean require(String key, boolean urgent) {
    if (isComplete(key)) {
      return true;
    }
    int slot = Slots.of(key);
    if (forParked.remove(slot)) {
      begin(slot);
    }
    Lookup lookup = underWay.get(slot);
    if (lookup == null || urgent && !lookup.urgent) {
      begin(slot).urgent = urgent;
      output.accept(new ShardOutput.LookUp(slot, urgent));
      if (urgent && rationed) {
        suspect(key, Double.POSITIVE_INFINITY);
      }
    }
    return false;
  }

  private Lookup begin(int slot) {
    underWayByRank[0] += underWay.containsKey(slot) ? 0 : 1;
    return underWay.computeIfAbsent(slot, unused -> new Lookup());
  }

  /** Returns the steps that waited for it. */
  private List<Runnable> end(int slot) {
    Lookup lookup = underWay.remove(slot);
    if (lookup == null) {
      return List.of();
    }
    underWayByRank[lookup.rank]--;
    return lookup.waiters;
  }

  /** Moves a key's lookup forward, by how much of a hit it is guessed to hold. */
  public void suspect(String key, double weight) {
    if (weight > 0) {
      int slot = Slots.of(key);
      Lookup lookup = underWay.get(slot);
      if (lookup != null && rankOf(weight) > lookup.rank) {
        underWayByRank[lookup.rank]--;
        lookup.rank = rankOf(weight);
        underWayByRank[lookup.rank]++;
      }
      output.accept(new ShardOutput.Suspect(slot, weight));
    }
  }

  /** Runs a step when the key's lookup, which must be under way, is done or has to start anew. */
  public void await(String key, Runnable waiter) {
    Objects.requireNonNull(underWay.get(Slots.of(key))).waiters.add(waiter);
  }

  /** For a lookup that some absent site may not have answered. */
  public void onLookedUpInPart(int slot) {
    if (!lookedUp.contains(slot)) {
      lackingASite.add(slot);
    }
    onLookedUp(slot);
  }

  public void onLookedUp(int slot) {
    lookedUp.add(slot);
    forParked.remove(slot);
    end(slot).forEach(Runnable::run);
  }

  public void setLoading(boolean stillLoading) {
    loading = stillLoading;
    if (!loading) {
      deferred.onLoaded();
    }
    if (!loading && !(lookedUp.isEmpty() && underWay.isEmpty() && forParked.isEmpty())) {
      forgetLookups();
    }
  }

  /**
   * An absent site is heard again. The lookups that it answered before it left still hold, as its
   * snapshot would, and it must answer those that are under way.
   */
  public void forgetPartialLookups() {
    lackingASite.forEach((int slot) -> lookedUp.remove(slot));
    lackingASite = new IntOpenHashSet();
  }

  /** The lookups so far are of no more use. */
  void forgetLookups() {
    lookedUp = new IntOpenHashSet();
    lackingASite = new IntOpenHashSet();
    restartLookups();
  }

  private void restartLookups() {
    Collection<Lookup> ended = underWay.values();
    underWay = new LinkedHashMap<>();
    forParked = new IntOpenHashSet();
    Arrays.fill(underWayByRank, 0);
    ended.forEach(lookup -> lookup.waiters.forEach(Runnable::run));
  }
}
