package dev.insitu.cli.events;

import dev.insitu.protocol.clock.Time;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the rows that were saved from another followed file without ids: before 0.8.0, or below
 * feature level 15. Their sites can't tell that they are repeats.
 */
final class LinesWithoutIds {
  /** A saved row may be a minute ahead of its site's clock, and that ahead of this machine's. */
  private static final long AHEAD_MS = 120_000;

  private LinesWithoutIds() {}

  /** The parcel's other rows. */
  static List<Row> leaveOut(Parcel parcel, Ledger ledger) throws IOException {
    List<Row> rows = parcel.rows();
    for (Bookmark other : ledger.bookmarks()) {
      if (parcel.readMs() - other.keyedMs() < Time.KEPT_MS
          && !other.id().equals(parcel.bookmark().id())) {
        rows = leaveOut(rows, other, ledger.linesOf(other));
      }
    }
    return rows;
  }

  private static List<Row> leaveOut(List<Row> rows, Bookmark other, LineLog log)
      throws IOException {
    Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
    rows.stream()
        .filter(row -> row.timeMs() <= other.keyedMs() + AHEAD_MS)
        .forEach(row -> counts.put(LineLog.fingerprintOfRow(row.written()), 0));
    if (counts.isEmpty()) {
      return rows;
    }
    for (long line = 0; line < other.loggedLines(); line++) {
      count(counts, log.fingerprintOf(line));
    }
    if (other.tailSent()) {
      count(counts, LineLog.fingerprintOfRow(other.tail()));
    }
    List<Row> rest = new ArrayList<>(rows);
    rest.removeIf(row -> row.equalRows() < counts.get(LineLog.fingerprintOfRow(row.written())));
    return rest;
  }

  private static void count(Long2IntOpenHashMap counts, long line) {
    if (counts.containsKey(line)) {
      counts.addTo(line, 1);
    }
  }
}
