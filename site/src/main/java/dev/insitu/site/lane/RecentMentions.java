package dev.insitu.site.lane;

import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongSortedMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.List;

/**
 * The slots that reports have lately mentioned, so that a takeover reads only those from the disk.
 */
final class RecentMentions {
  private static final long GENERATION_MS = 120_000;
  private static final int ENTRY_BYTES = 40;

  private Int2LongSortedMap older = new Int2LongAVLTreeMap();
  private Int2LongSortedMap newer = new Int2LongAVLTreeMap();

  // They have all mentions after these instants.
  private long olderAfterMs;
  private long newerAfterMs;

  RecentMentions(long afterMs) {
    olderAfterMs = afterMs;
    newerAfterMs = afterMs;
  }

  void add(int slot, long nowMs) {
    newer.put(slot, Math.max(nowMs, newer.getOrDefault(slot, nowMs)));
  }

  void advanceTo(long nowMs) {
    if (nowMs - newerAfterMs >= GENERATION_MS) {
      older = newer;
      olderAfterMs = newerAfterMs;
      newer = new Int2LongAVLTreeMap();
      newerAfterMs = nowMs;
    }
  }

  boolean reachesBackTo(long sinceMs) {
    return sinceMs > olderAfterMs;
  }

  /** Those of a range that were mentioned since an instant, rising. */
  int[] slots(int fromSlot, int untilSlot, long sinceMs) {
    IntSortedSet found = new IntAVLTreeSet();
    for (Int2LongSortedMap all : List.of(older, newer)) {
      for (Int2LongMap.Entry mention : all.subMap(fromSlot, untilSlot).int2LongEntrySet()) {
        if (mention.getLongValue() >= sinceMs) {
          found.add(mention.getIntKey());
        }
      }
    }
    return found.toIntArray();
  }

  long heldBytes() {
    return (long) ENTRY_BYTES * (older.size() + newer.size());
  }
}
