package dev.insitu.protocol.codec.link;

import java.util.Arrays;

/**
 * The times and numbers of some of one site's events, for the last ten minutes or more. The number
 * of an event between two of them is known to within chance, however the site's rate moves. Each
 * halving of their distance saves half a bit.
 */
final class Milestones {
  /**
   * @param newest so many of the latest are all kept, and may come in any order
   * @param apartMs the least distance of the others
   */
  record Density(int most, int newest, long apartMs) {}

  /** Before link format 25. */
  static final Density SPARSE = new Density(1024, 0, 1_000);

  /** A site that sends many events takes 128 kB. */
  static final Density DENSE = new Density(8192, 128, 72);

  /** The present rate is that of so many steps, or of so long if that is more. */
  private static final int RECENT = 16;

  private static final long RECENT_MS = RECENT * SPARSE.apartMs;

  private final Density density;
  private long[] timesMs = new long[2];
  private long[] seqs = new long[timesMs.length];
  private int size;

  /** So many of the oldest are far enough apart. */
  private int thinned;

  Milestones(Density density) {
    this.density = density;
  }

  /** It keeps an event that is well after the last, or whose number fits in among the newest. */
  void offer(long timeMs, long seq) {
    if (size == 0 || (timeMs > timesMs[size - 1] && timeMs - timesMs[size - 1] >= SPARSE.apartMs)) {
      insert(size, timeMs, seq);
    } else if (density.newest > 0 && timeMs > timesMs[Math.max(0, thinned - 1)]) {
      int place = before(timeMs);
      if (timesMs[place] < timeMs
          && seqs[place] < seq
          && (isLast(place) || seq < seqs[place + 1])) {
        insert(place + 1, timeMs, seq);
      }
    }
    if (density.newest > 0 && size - thinned >= 2 * density.newest) {
      thin(size - density.newest);
    }
  }

  private void insert(int wanted, long timeMs, long seq) {
    int place = wanted;
    if (size == density.most) {
      int dropped = density.most / 8;
      move(dropped, 0);
      place -= dropped;
      thinned = Math.max(0, thinned - dropped);
    } else if (size == timesMs.length) {
      timesMs = Arrays.copyOf(timesMs, 2 * size);
      seqs = Arrays.copyOf(seqs, 2 * size);
    }
    move(place, place + 1);
    timesMs[place] = timeMs;
    seqs[place] = seq;
  }

  private void thin(int until) {
    for (int place = thinned; place < until; place++) {
      if (thinned == 0 || timesMs[place] - timesMs[thinned - 1] >= density.apartMs) {
        timesMs[thinned] = timesMs[place];
        seqs[thinned++] = seqs[place];
      }
    }
    move(until, thinned);
  }

  /** Moves all from one place on to another. */
  private void move(int from, int to) {
    System.arraycopy(timesMs, from, timesMs, to, size - from);
    System.arraycopy(seqs, from, seqs, to, size - from);
    size += to - from;
  }

  /** Whether it knows the rate at this time. */
  boolean reaches(long timeMs) {
    return size > 1 && timeMs >= timesMs[0];
  }

  /** The place of the last that is not after a time which it reaches. */
  int before(long timeMs) {
    if (timeMs >= timesMs[size - 1]) {
      return size - 1;
    }
    int found = Arrays.binarySearch(timesMs, 0, size, timeMs);
    return found >= 0 ? found : ~found - 1;
  }

  boolean isLast(int place) {
    return place == size - 1;
  }

  long timeMs(int place) {
    return timesMs[place];
  }

  long seq(int place) {
    return seqs[place];
  }

  private int recentFrom() {
    int from = Math.max(0, size - 1 - RECENT);
    long sinceMs = timesMs[size - 1] - RECENT_MS;
    return timesMs[from] <= sinceMs ? from : Math.max(0, before(sinceMs));
  }

  /** Events a millisecond, just after a place. */
  double rateAfter(int place) {
    int from = isLast(place) ? recentFrom() : place;
    int until = isLast(place) ? place : place + 1;
    return (double) (seqs[until] - seqs[from]) / (timesMs[until] - timesMs[from]);
  }
}
