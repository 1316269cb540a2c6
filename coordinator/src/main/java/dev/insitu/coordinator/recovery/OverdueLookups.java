package dev.insitu.coordinator.recovery;

import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Orders the lookups of a replay, so that the likeliest matches are decided first. The weights are
 * only guesses, and decide no verdict.
 */
final class OverdueLookups {
  private static final int RANKS_PER_HIT = 16;

  /** A known hit ranks above all guesses. */
  private static final int KNOWN_HIT = 8 * RANKS_PER_HIT;

  /** Of the slots that wait. */
  private final Int2IntOpenHashMap ranks = new Int2IntOpenHashMap(0);

  /** By rank, each in the order of its turns. */
  private final List<IntLinkedOpenHashSet> waiting =
      Stream.generate(() -> new IntLinkedOpenHashSet(0)).limit(KNOWN_HIT + 1).toList();

  private final BitSet inUse = new BitSet();

  /** Moves a slot that waits forward, if it weighs more than was thought. */
  void raise(int slot, double weight) {
    int rank = (int) Math.min(KNOWN_HIT, Math.ceil(weight * RANKS_PER_HIT));
    if (rank > ranks.get(slot) && remove(slot)) {
      add(slot, rank);
    }
  }

  void add(int slot) {
    add(slot, ranks.get(slot));
  }

  private void add(int slot, int rank) {
    ranks.put(slot, rank);
    waiting.get(rank).add(slot);
    inUse.set(rank);
  }

  /** Returns whether the slot was waiting. */
  boolean remove(int slot) {
    int rank = ranks.remove(slot);
    boolean waited = waiting.get(rank).remove(slot);
    inUse.set(rank, !waiting.get(rank).isEmpty());
    return waited;
  }

  /** Whether a slot waits that weighs at least so much. */
  boolean hasWaiting(double weight) {
    return inUse.length() > weight * RANKS_PER_HIT;
  }

  boolean hasKnownHit() {
    return inUse.get(KNOWN_HIT);
  }

  /** Some slot must be waiting. */
  int takeHeaviest() {
    int slot = waiting.get(inUse.length() - 1).firstInt();
    remove(slot);
    return slot;
  }

  /** Forgets all other shards. */
  void retain(long shards) {
    for (int slot : ranks.keySet().toIntArray()) {
      if (!Shards.contains(shards, Slots.shardOf(slot))) {
        remove(slot);
      }
    }
    ranks.trim();
  }
}
