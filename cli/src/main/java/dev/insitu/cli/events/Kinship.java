package dev.insitu.cli.events;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * Tells by their rows alone whether some rows and an earlier sending are of one file. With no name
 * to go by, it asks for more than {@link Likeness}: two servers that share a flood may well have
 * many equal rows, but not in one order, and not nearly all.
 */
final class Kinship {
  private static final double NEARLY_ALL = 0.9;
  private static final int FEWEST_ROWS = 3;

  /** Numbers the different rows in their order. */
  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap();

  Kinship(long[] rows) {
    numbers.defaultReturnValue(-1);
    for (long row : rows) {
      numbers.putIfAbsent(row, numbers.size());
    }
  }

  boolean holdsWith(List<BatchLog.Entry> batches) throws IOException {
    BitSet shared = new BitSet();
    long sent = 0;
    long sentAndShared = 0;
    int run = 0;
    int last = -1;
    for (BatchLog.Entry batch : batches) {
      for (LongBuffer rows = batch.rows(); rows.hasRemaining(); sent++) {
        int number = numbers.get(rows.get());
        if (number < 0) {
          run = 0;
          continue;
        }
        sentAndShared++;
        if (!shared.get(number)) {
          shared.set(number);
          run = number == last + 1 ? run + 1 : 1;
          last = number;
        }
        if (run >= Likeness.TELLING_ROWS) {
          return true;
        }
      }
    }
    int count = shared.cardinality();
    return (count >= FEWEST_ROWS && sentAndShared >= NEARLY_ALL * sent)
        || (count >= Likeness.TELLING_ROWS && count >= NEARLY_ALL * numbers.size());
  }
}
