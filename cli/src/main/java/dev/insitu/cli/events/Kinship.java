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
    long sent = batches.stream().mapToLong(BatchLog.Entry::count).sum();
    return holds(shared(firstRows, batches), firstRows.length, sent);
  }

  /** It never holds for fewer shared rows if it does not for more. */
  static boolean holds(long shared, int firstRows, long sent) {
    return (shared >= Likeness.TELLING_ROWS && shared >= NEARLY_ALL * firstRows)
        || (shared >= FEWEST_ROWS && shared >= NEARLY_ALL * sent && 2 * shared >= firstRows);
  }

  /** How many different ones of these rows the batches have. */
  static int shared(long[] rows, List<BatchLog.Entry> batches) throws IOException {
    LongSet unseen = new LongOpenHashSet(rows);
    int shared = 0;
    for (BatchLog.Entry batch : batches) {
      for (LongBuffer sent = batch.rows(); sent.hasRemaining(); ) {
        shared += unseen.remove(sent.get()) ? 1 : 0;
      }
    }
    return shared;
  }
}
