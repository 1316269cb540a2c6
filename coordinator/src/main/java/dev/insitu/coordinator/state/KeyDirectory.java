package dev.insitu.coordinator.state;

import dev.insitu.protocol.ShardUpdate.DirectoryEntries;
import dev.insitu.protocol.Shards;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/**
 * For one shard, the sites that have reported on each key. It is all that a standby in another
 * location holds, and after a takeover it tells which sites to fetch a key from.
 *
 * <p>A key is known only by a fingerprint that is a few bits longer than the number of entries
 * needs. So a lookup may name a site too many, which costs a fetch, but never one too few.
 */
public final class KeyDirectory {
  /** The position after the last entry. */
  public static final int END = Integer.MAX_VALUE;

  private static final int SPARE_BITS = 3;
  private static final int SHORTEST_BITS = 8;
  private static final int SEAT_BITS = DirectoryEntries.SEAT_BITS;
  private static final int LENGTH_SHIFT = DirectoryEntries.MOST_FINGERPRINT_BITS + SEAT_BITS;

  /** Open addressing by fingerprint, so that the sites of one key lie in one run of slots. */
  private long[] slots = new long[2];

  private int size;

  /** One bit for each length of fingerprint that occurs. */
  private long lengths;

  /** The sites whose entries are no longer needed. */
  private final BitSet dropped = new BitSet();

  private final BitSet listed = new BitSet();

  /** The entry that says that a site has reported on a key, in a directory of about this size. */
  public static long entry(int lane, String key, SiteId site, long directorySize) {
    int bits =
        Math.max(SHORTEST_BITS, Long.SIZE - Long.numberOfLeadingZeros(directorySize) + SPARE_BITS);
    return slotKey(hash(lane, key), bits) | site.seat();
  }

  /** Puts entries in the form in which they are sent. */
  public static List<DirectoryEntries> encode(LongList entries) {
    Map<Integer, List<Long>> byLength = new TreeMap<>();
    for (long entry : entries.longStream().sorted().distinct().toArray()) {
      byLength
          .computeIfAbsent((int) (entry >>> LENGTH_SHIFT), unused -> new ArrayList<>())
          .add(entry & (1L << LENGTH_SHIFT) - 1);
    }
    return byLength.entrySet().stream()
        .map(same -> new DirectoryEntries(same.getKey(), same.getValue()))
        .toList();
  }

  public void addAll(List<DirectoryEntries> sent) {
    for (DirectoryEntries block : sent) {
      block.entries().forEach(entry -> add((long) block.fingerprintBits() << LENGTH_SHIFT | entry));
    }
  }

  public boolean isEmpty() {
    return listed.isEmpty();
  }

  public int size() {
    return size;
  }

  /** Forgets a site, because it has restated every key. */
  public void drop(SiteId site) {
    dropped.set(site.seat());
    listed.clear(site.seat());
  }

  /** Forgets the sites that have left the cluster. */
  public void retain(SiteIds sites) {
    listed.stream()
        .filter(seat -> sites.atSeat(seat) == null)
        .boxed()
        .toList()
        .forEach(listed::clear);
  }

  /**
   * Adds at most so many entries to a list, from a position on. The first position is 0. Returns
   * the one to go on from, or {@link #END}.
   */
  public int copy(int position, long most, LongList entries) {
    int slot = position;
    for (long left = most; left > 0 && slot < slots.length; slot++) {
      if (slots[slot] != 0 && !dropped.get((char) slots[slot])) {
        entries.add(slots[slot]);
        left--;
      }
    }
    return slot < slots.length ? slot : END;
  }

  void forEachSeat(int lane, String key, IntConsumer action) {
    long hash = isEmpty() ? 0 : hash(lane, key);
    for (long left = isEmpty() ? 0 : lengths; left != 0; left &= left - 1) {
      long wanted = slotKey(hash, Long.numberOfTrailingZeros(left));
      for (int slot = home(wanted); slots[slot] != 0; slot = slot + 1 & slots.length - 1) {
        if (slots[slot] >>> SEAT_BITS == wanted >>> SEAT_BITS && !dropped.get((char) slots[slot])) {
          action.accept((char) slots[slot]);
        }
      }
    }
  }

  private void add(long entry) {
    if (4L * (size + 1) > 3L * slots.length) {
      long[] old = slots;
      slots = new long[2 * old.length];
      size = 0;
      Arrays.stream(old).filter(one -> one != 0).forEach(this::add);
    }
    int slot = home(entry);
    while (slots[slot] != 0 && slots[slot] != entry) {
      slot = slot + 1 & slots.length - 1;
    }
    size += slots[slot] == 0 ? 1 : 0;
    slots[slot] = entry;
    lengths |= 1L << (entry >>> LENGTH_SHIFT);
    listed.set((char) entry);
  }

  private int home(long entry) {
    return (int) HashCommon.murmurHash3(entry >>> SEAT_BITS) & slots.length - 1;
  }

  private static long hash(int lane, String key) {
    return HashCommon.murmurHash3(Shards.hash(key) + lane);
  }

  private static long slotKey(long hash, int bits) {
    return (long) bits << LENGTH_SHIFT | hash >>> -bits << SEAT_BITS;
  }
}
