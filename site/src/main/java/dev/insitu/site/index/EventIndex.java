package dev.insitu.site.index;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.site.store.SavedBlock;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/** Finds a lane's events by key, and knows how far it has got with taking them. */
public interface EventIndex {
  /** Takes a later form of the same lane. */
  void update(Lane later);

  /** Whether the index has ever caught up with the closed events. */
  boolean isBuilt();

  /** Whether it has every event with a key from {@link #firstSeq} until {@link #resumeSeq}. */
  boolean hasEveryEvent();

  /** The index that has the events of the last hour, whether or not they are relevant. */
  default EventIndex ofRecentEvents() {
    return this;
  }

  /** Whether it is built, and reaches back far enough for this rule. */
  boolean serves(LaneRule rule);

  /** Earlier events may be indexed anew, without their weights. */
  long firstSeq();

  /** The number of the first event that is not indexed. */
  long resumeSeq();

  /** Those of the rows that must be added. Ask about each event in turn. */
  long wanted(SavedBlock block, long rows);

  void add(SavedBlock block, BlockKeys keys, long rows, double[] weights);

  void markIndexed(long untilSeq, long closedSeq);

  /**
   * Begins an index with up to so many reported events that only a late event's window can hold,
   * and spares weighing them. Returns whether there were any.
   */
  default boolean skim(int events, long reportedSeq, long nowMs) {
    return false;
  }

  /**
   * Indexes up to so many of the events that a rule needs before the start. Returns whether any
   * did.
   */
  boolean extendBack(int events);

  /** It holds for every rule that the events were weighed for. */
  KeyIndex.Weight weightAround(String key, long timeMs);

  /** The same for each of these rows. A rough weight is higher, and quicker to find. */
  void weighAround(
      SavedBlock block,
      BlockKeys keys,
      long rows,
      boolean roughly,
      double[] totals,
      long[] firstSeqs);

  /**
   * The numbers of so many of the key's events from an instant on, among others, the highest first.
   * It takes no longer for a key that has more.
   */
  LongList newest(String key, long fromMs, int most);

  /** Says that the {@link #newest} events of these keys will soon be asked for. */
  default void prefetch(List<String> keys, long fromMs) {}

  /** The numbers of all the key's events in a range, among others, the highest first. */
  LongList numbered(String key, long fromSeq, long untilSeq);

  /** Only so many of the highest of those. */
  LongList before(String key, long fromSeq, long untilSeq, int most);

  /** Where a range that ends before this number can begin, so that it is quick to search. */
  long tableStartBefore(long seq);

  /** No indexed event of any key is later. */
  long newestMs();

  /** How far the events have come that are about as late as one with this time. */
  default long frontMs(long timeMs, long nowMs) {
    return Math.min(nowMs, newestMs());
  }

  /** No event from this instant on has a lower number than the one returned. */
  long firstSeqFrom(long fromMs);

  /** Does one beat's share of forgetting the expired events. */
  void sweep(long nowMs);

  /** No table that is begun from now on grows much larger. */
  void limitTables(long bytes);

  /** Frees some memory. What lay there is then read from the tape. */
  void shelveOldest();

  /** The memory that {@link #shelveOldest} can free. */
  long heldBytes();
}
