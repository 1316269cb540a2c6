package dev.insitu.cli.events;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.List;

/**
 * Tells by their rows alone whether a file and an earlier sending are one. With no name to go by,
 * it asks for far more than {@link Likeness}: two servers that share a flood may well have long
 * runs of equal rows, but each has others too. A row that is repeated proves nothing more.
 */
final class Kinship {
  private static final double NEARLY_ALL = 0.9;
  private static final int FEWEST_ROWS = 3;

  private Kinship() {}

  static boolean holds(long[] firstRows, List<BatchLog.Entry> batches) throws IOException {
    LongSet unseen = new LongOpenHashSet(firstRows);
    long sent = 0;
    int shared = 0;
    for (BatchLog.Entry batch : batches) {
      for (LongBuffer rows = batch.rows(); rows.hasRemaining(); sent++) {
        shared += unseen.remove(rows.get()) ? 1 : 0;
      }
    }
    return (shared >= Likeness.TELLING_ROWS && shared >= NEARLY_ALL * firstRows.length)
        || (shared >= FEWEST_ROWS && shared >= NEARLY_ALL * sent && 2 * shared >= firstRows.length);
  }
}
