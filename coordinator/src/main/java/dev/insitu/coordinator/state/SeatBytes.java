package dev.insitu.coordinator.state;

import it.unimi.dsi.fastutil.longs.LongArrays;

/** Bytes of heap by the seat of the site that they are charged to. */
public final class SeatBytes {
  private long[] bySeat = LongArrays.EMPTY_ARRAY;

  private long total;

  long total() {
    return total;
  }

  public void add(int seat, long bytes) {
    total += bytes;
    bySeat = LongArrays.grow(bySeat, seat + 1);
    bySeat[seat] += bytes;
  }

  /** Adds them to an array that is indexed by seat. */
  public void addTo(long[] sums) {
    for (int seat = Math.min(sums.length, bySeat.length) - 1; seat >= 0; seat--) {
      sums[seat] += bySeat[seat];
    }
  }
}
