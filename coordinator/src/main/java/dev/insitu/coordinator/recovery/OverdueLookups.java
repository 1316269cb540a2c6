package dev.insitu.coordinator.recovery;

import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Orders the lookups of a replay, so that the likeliest matches are decided first. It adds up what
 * the sites say that their events give toward a hit. That is only a guess, and decides no verdict.
 */
final class OverdueLookups {
  private static final int RANKS_PER_HIT = 16;

  /** One site must not push all that the others name aside. */
  private static final int MOST_OF_ONE_SITE = 2 * RANKS_PER_HIT;

  /** A known hit ranks above all guesses. */
  private static final int KNOWN_HIT = 8 * RANKS_PER_HIT;

  /** By shard, and then by slot. */
  private final List<Int2IntMap> ranks =
      Stream.<Int2IntMap>generate(() -> new Int2IntOpenHashMap(0))
          .limit(Shards.COUNT)
          .collect(Collectors.toCollection(ArrayList::new));

  /** By rank, each in the order of its turns. */
  private final List<IntLinkedOpenHashSet> waiting =
      Stream.generate(() -> new IntLinkedOpenHashSet(0)).limit(KNOWN_HIT + 1).toList();

  private final BitSet inUse = new BitSet();

  /** Adds one site's part to the weight of a slot. */
  void weigh(int slot, double weight) {
    int rank = rankOf(slot);
    int more = (int) Math.min(MOST_OF_ONE_SITE, Math.ceil(weight * RANKS_PER_HIT));
    setRank(slot, Math.max(rank, Math.min(KNOWN_HIT - 1, rank + more)));
  }

  void noteHit(int slot) {
    setRank(slot, KNOWN_HIT);
  }

  private int rankOf(int slot) {
    return ranks.get(Slots.shardOf(slot)).get(slot);
  }

  private void setRank(int slot, int rank) {
    boolean waits = remove(slot);
    ranks.get(Slots.shardOf(slot)).put(slot, rank);
    if (waits) {
      add(slot);
    }
  }

  void add(int slot) {
    int rank = ranks.get(Slots.shardOf(slot)).mergeInt(slot, 0, Math::max);
    waiting.get(rank).add(slot);
    inUse.set(rank);
  }

  /** Returns whether the slot was waiting. */
  boolean remove(int slot) {
    int rank = rankOf(slot);
    boolean waited = waiting.get(rank).remove(slot);
    inUse.set(rank, !waiting.get(rank).isEmpty());
    return waited;
  }

  /** Whether a slot waits that weighs at least so much. */
  boolean hasWaiting(double weight) {
    return inUse.length() > weight * RANKS_PER_HIT;
  }

  /** Some slot must be waiting. */
  int takeHeaviest() {
    int slot = waiting.get(inUse.length() - 1).firstInt();
    remove(slot);
    return slot;
  }

  /**
   * The sites will name the shard's keys again. Its slots that wait go last until then, but for the
   * known hits.
   */
  void forgetWeights(int shard) {
    for (int slot : ranks.get(shard).keySet().toIntArray()) {
      if (rankOf(slot) % KNOWN_HIT > 0) {
        setRank(slot, 0);
      }
    }
  }

  /** Forgets all other shards. */
  void retain(long shards) {
    Shards.forEach(
        ~shards,
        shard -> {
          ranks.get(shard).keySet().forEach((int slot) -> remove(slot));
          ranks.set(shard, new Int2IntOpenHashMap(0));
        });
  }
}
