package dev.insitu.coordinator.recovery;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;

/**
 * Orders the lookups of a replay, so that the likeliest matches are decided first. It adds up what
 * the sites say that their events give toward a hit. That is only a guess, and decides no verdict.
 */
final class OverdueLookups {
  /** One site must not push all that the others name aside. */
  private static final double MOST_OF_ONE_SITE = 2;

  /** A known hit weighs more than all sites' guesses together. */
  private static final double HIT = 1e6;

  private final Int2DoubleMap weights = new Int2DoubleOpenHashMap();
  private final IntSortedSet heaviestFirst = new IntRBTreeSet((IntComparator) this::compare);

  /** Adds one site's part to the weight of a slot. */
  void weigh(int slot, int level) {
    setWeight(slot, weights.get(slot) + Math.min(MOST_OF_ONE_SITE, WeightLevel.weight(level)));
  }

  void noteHit(int slot) {
    setWeight(slot, HIT);
  }

  private void setWeight(int slot, double weight) {
    boolean waits = heaviestFirst.remove(slot);
    weights.put(slot, weight);
    if (waits) {
      heaviestFirst.add(slot);
    }
  }

  void add(int slot) {
    heaviestFirst.add(slot);
  }

  void remove(int slot) {
    heaviestFirst.remove(slot);
  }

  /** Whether a slot waits that weighs at least so much. */
  boolean hasWaiting(double weight) {
    return !heaviestFirst.isEmpty() && weights.get(heaviestFirst.firstInt()) >= weight;
  }

  /** Some slot must be waiting. */
  int takeHeaviest() {
    int slot = heaviestFirst.firstInt();
    heaviestFirst.remove(slot);
    return slot;
  }

  /**
   * The sites will name these shards' keys again. Their slots that wait go last until then, but for
   * the known hits.
   */
  void forgetWeights(long shards) {
    int[] waiting = heaviestFirst.toIntArray();
    heaviestFirst.clear();
    weights
        .int2DoubleEntrySet()
        .removeIf(
            slot ->
                slot.getDoubleValue() < HIT
                    && Shards.contains(shards, Slots.shardOf(slot.getIntKey())));
    for (int slot : waiting) {
      heaviestFirst.add(slot);
    }
  }

  /** Forgets all other shards. */
  void retain(long shards) {
    heaviestFirst.removeIf((int slot) -> !Shards.contains(shards, Slots.shardOf(slot)));
    weights.keySet().removeIf((int slot) -> !Shards.contains(shards, Slots.shardOf(slot)));
  }

  private int compare(int one, int other) {
    int order = Double.compare(weights.get(other), weights.get(one));
    // Among equals, all shards have their turns.
    return order != 0 ? order : Integer.compare(Integer.reverse(one), Integer.reverse(other));
  }
}
