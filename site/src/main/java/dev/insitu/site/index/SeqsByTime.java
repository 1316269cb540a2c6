package dev.insitu.site.index;

import dev.insitu.protocol.clock.Time;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The numbers of some events, sorted into short cells by the events' times. */
public final class SeqsByTime {
  /** It divides {@link Time#GRAIN_MS}. */
  public static final long CELL_MS = 128;

  /** By the first instant of each cell. None is empty. */
  public final NavigableMap<Long, LongList> cells = new TreeMap<>();

  public static long cellOf(long timeMs) {
    return timeMs & -CELL_MS;
  }

  public void add(long seq, long timeMs) {
    cells.computeIfAbsent(cellOf(timeMs), unused -> new LongArrayList(2)).add(seq);
  }

  /**
   * Rising, the numbers of all events from some instant until just before this one, and of a few
   * later ones. That instant is early enough for more than so many, if there are that many.
   */
  public long[] latestBefore(long untilMs, int count) {
    LongList seqs = new LongArrayList(cells.getOrDefault(cellOf(untilMs), LongList.of()));
    int enough = seqs.size() + count;
    for (LongList cell : cells.headMap(cellOf(untilMs), false).descendingMap().values()) {
      if (seqs.size() > enough) {
        break;
      }
      seqs.addAll(cell);
    }
    return seqs.longStream().sorted().toArray();
  }

  public void forgetBefore(long seq) {
    cells.values().forEach(cell -> cell.removeIf((long old) -> old < seq));
    cells.values().removeIf(LongList::isEmpty);
  }
}
