package dev.insitu.coordinator.shard;

import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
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
 */
public final class KeyCoverage {
  private static final class Lookup {
    final List<Runnable> waiters = new ArrayList<>(1);
    boolean urgent;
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
  private boolean loading = true;

  KeyCoverage(Consumer<ShardOutput> output) {
    this.output = output;
    this.deferred = new DeferredClaims(output);
  }

  DeferredClaims deferred() {
    return deferred;
  }

  /** Whether some heard site has yet to finish its snapshot. */
  boolean isLoading() {
    return loading;
  }

  /** How many lookups open keys wait for. */
  public int lookupsUnderWay() {
    return underWay.size();
  }

  public int lookupsForParked() {
    return forParked.size();
  }

  /** A key that waits for its lookup is parked, and need not be told when that is done. */
  void onParked(String key) {
    int slot = Slots.of(key);
    Lookup lookup = underWay.get(slot);
    if (lookup != null && lookup.waiters.size() == 1 && !lookup.urgent) {
      underWay.remove(slot);
      forParked.add(slot);
    }
  }

  boolean isUnderWay(String key) {
    int slot = Slots.of(key);
    return forParked.contains(slot) || underWay.containsKey(slot);
  }

  public boolean isComplete(String key) {
    return !loading || wasLookedUp(key);
  }

  boolean wasLookedUp(String key) {
    return !lookedUp.isEmpty() && lookedUp.contains(Slots.of(key));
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

  void forgetNames() {
    named = named.isEmpty() ? named : new Long2LongOpenHashMap(0);
  }

  /** Has the key looked up, unless it is complete. Returns whether it is. */
  public boolean require(String key, boolean urgent) {
    if (isComplete(key)) {
      return true;
    }
    int slot = Slots.of(key);
    if (forParked.remove(slot)) {
      underWay.put(slot, new Lookup());
    }
    Lookup lookup = underWay.get(slot);
    if (lookup == null || urgent && !lookup.urgent) {
      underWay.computeIfAbsent(slot, unused -> new Lookup()).urgent = urgent;
      output.accept(new ShardOutput.LookUp(slot, urgent));
    }
    return false;
  }

  /** Moves a key's lookup forward, by how much of a hit it is guessed to hold. */
  void suspect(String key, double weight) {
    if (weight > 0) {
      output.accept(new ShardOutput.Suspect(Slots.of(key), weight));
    }
  }

  /** Runs a step when the key's lookup, which must be under way, is done or has to start anew. */
  void await(String key, Runnable waiter) {
    Objects.requireNonNull(underWay.get(Slots.of(key))).waiters.add(waiter);
  }

  /** For a lookup that some absent site may not have answered. */
  void onLookedUpInPart(int slot) {
    if (!lookedUp.contains(slot)) {
      lackingASite.add(slot);
    }
    onLookedUp(slot);
  }

  void onLookedUp(int slot) {
    lookedUp.add(slot);
    forParked.remove(slot);
    Lookup lookup = underWay.remove(slot);
    if (lookup != null) {
      lookup.waiters.forEach(Runnable::run);
    }
  }

  void setLoading(boolean stillLoading) {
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
  void forgetPartialLookups() {
    lackingASite.forEach((int slot) -> lookedUp.remove(slot));
    lackingASite = new IntOpenHashSet();
  }

  /** The lookups so far are of no more use. */
  void forgetLookups() {
    Collection<Lookup> ended = underWay.values();
    underWay = new LinkedHashMap<>();
    forParked = new IntOpenHashSet();
    lookedUp = new IntOpenHashSet();
    lackingASite = new IntOpenHashSet();
    ended.forEach(lookup -> lookup.waiters.forEach(Runnable::run));
  }
}
