package dev.insitu.cli.events;

import dev.insitu.cli.client.Nodes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * How large a batch the line to a site carries in time. A call's own limit is short, so that a
 * member which hangs is soon passed over. On a slow line the batches must shrink to fit it.
 */
final class BatchLimit {
  private static final long LEAST_CHARACTERS = 8 << 10;
  private static final int SHRINKING = 4;
  private static final long ID_CHARACTERS = 33;

  /** A batch of twice the size would still be well within a call's limit. */
  private static final Duration QUICK = Duration.ofSeconds(1);

  private long mostCharacters = Integer.MAX_VALUE;

  /** How many of the first rows make a batch, which is at least one. */
  int rowsOf(List<Row> rows) {
    int count = 1;
    for (long size = sizeOf(rows.get(0)); count < rows.size(); count++) {
      size += sizeOf(rows.get(count));
      if (size > mostCharacters) {
        break;
      }
    }
    return count;
  }

  private static long sizeOf(Row row) {
    return ID_CHARACTERS + row.characters();
  }

  /** Whether smaller batches might get through where this one did not. */
  static boolean mayBeTooLarge(List<Row> batch, IOException failure) {
    return failure instanceof Nodes.NoneServes all
        && all.anyTimedOut
        && batch.size() > 1
        && sizeOf(batch) > LEAST_CHARACTERS;
  }

  void onTooLarge(List<Row> batch) {
    mostCharacters = Math.max(LEAST_CHARACTERS, sizeOf(batch) / SHRINKING);
  }

  void onSaved(List<Row> batch, Duration took) {
    if (took.compareTo(QUICK) < 0) {
      mostCharacters = Math.max(mostCharacters, 2 * sizeOf(batch));
    }
  }

  private static long sizeOf(List<Row> batch) {
    return batch.stream().mapToLong(BatchLimit::sizeOf).sum();
  }
}
