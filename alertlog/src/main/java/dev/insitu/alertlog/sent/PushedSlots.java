package dev.insitu.alertlog.sent;

import dev.insitu.alertlog.catalog.CatalogState;
import dev.insitu.alertlog.catalog.RuleSet;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.message.SentCommands.Block;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The slots of the keys that sites have lately sent events of, and about how many. Every
 * coordinator notes them as it applies the log, so a successor knows which keys may be near a hit.
 * They only order its lookups, and are not stored. Safe for concurrent use.
 */
public final class PushedSlots {
  private static final double RECENT_BEATS = 10;

  /** So many neighbours share a count, which makes all of them 2 MB. */
  private static final int SLOTS_PER_COUNT = 8;

  /** A count that has come so far stands for any greater one. */
  public static final int MOST_PUSHES = Byte.MAX_VALUE;

  private final CatalogState catalog;
  private final byte[] counts = new byte[Slots.END / SLOTS_PER_COUNT];
  private double recentEvents;
  private long lastBeat;
  private long catalogVersion = -1;
  private List<Keying> keyings = List.of();
  private BitSet newer = new BitSet();
  private BitSet older = new BitSet();
  private long agedMs = Time.MIN_TIME;

  PushedSlots(CatalogState catalog) {
    this.catalog = catalog;
  }

  public synchronized boolean contains(int slot) {
    return newer.get(slot) || older.get(slot);
  }

  /** About how many events of the slot's keys were sent in the last window or two. */
  public synchronized int pushes(int slot) {
    return contains(slot) ? Math.max(1, counts[slot / SLOTS_PER_COUNT]) : 0;
  }

  /** Those of a shard's slots that have had the most events, the busiest first. */
  public IntList busiest(int shard, int most) {
    LongList ranked = new LongArrayList();
    int first = Slots.firstOf(shard);
    synchronized (this) {
      BitSet own = newer.get(first, Slots.firstOf(shard + 1));
      own.or(older.get(first, Slots.firstOf(shard + 1)));
      own.stream().forEach(i -> ranked.add((long) -pushes(first + i) << Integer.SIZE | first + i));
    }
    return IntArrayList.toList(ranked.longStream().sorted().limit(most).mapToInt(it -> (int) it));
  }

  /** About how many events the sites have lately sent in each beat. */
  public synchronized double eventsPerBeat(long nowBeat) {
    return recentEvents * Math.exp(-Math.max(0, nowBeat - lastBeat) / RECENT_BEATS) / RECENT_BEATS;
  }

  synchronized void add(Block block) {
    recentEvents = eventsPerBeat(block.beat()) * RECENT_BEATS + block.size();
    lastBeat = Math.max(lastBeat, block.beat());
    RuleSet rules = catalog.ruleSet();
    if (rules.catalog().version() != catalogVersion) {
      catalogVersion = rules.catalog().version();
      Set<Relevance> seen = new HashSet<>();
      keyings =
          rules.current().stream()
              .map(version -> new Keying(version.rule().stream(), version.rule().key()))
              .filter(keying -> keying.isPlain() && seen.add(keying.relevance))
              .toList();
    }
    keyings.forEach(keying -> keying.forEachKey(block, key -> note(Slots.of(key))));
  }

  private void note(int slot) {
    newer.set(slot);
    int index = slot / SLOTS_PER_COUNT;
    counts[index] = (byte) Math.min(MOST_PUSHES, counts[index] + 1);
  }

  /** A slot is kept for one window at least, and for about two at most. */
  synchronized void age(long nowMs, long windowMs) {
    if (nowMs - agedMs >= windowMs) {
      agedMs = nowMs;
      older = newer;
      newer = new BitSet();
      for (int i = 0; i < counts.length; i++) {
        counts[i] = (byte) (counts[i] / 2);
      }
    }
  }
}
