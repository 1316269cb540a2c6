package dev.insitu.coordinator.alertlog;

import static dev.insitu.coordinator.alertlog.KeyValueStore.Table.STATE;

import dev.insitu.coordinator.alertlog.KeyValueStore.Batch;
import dev.insitu.protocol.Time;
import java.util.Arrays;

/**
 * The latest spans that the log's time has leapt over. While coordinators run, they settle it every
 * minute. After an outage only wall clocks say how long that was, and they may all be wrong.
 */
final class TimeLeaps {
  private static final byte[] ROW = Rows.of("leaps");
  private static final int MOST_LEAPS = 256;
  private static final int LEAP_BYTES = 2 * Long.BYTES;

  private final KeyValueStore store;

  /** The start and the end of each leap, the latest last. */
  private volatile byte[] leaps = {};

  TimeLeaps(KeyValueStore store) {
    this.store = store;
  }

  void load() {
    byte[] row = store.get(STATE, ROW);
    leaps = row == null ? new byte[0] : row;
  }

  /** Notes a step of the log's time, if it is a leap. */
  void note(Batch batch, long fromMs, long untilMs) {
    if (untilMs - fromMs > Time.LATEST_MS) {
      int dropped = leaps.length < MOST_LEAPS * LEAP_BYTES ? 0 : LEAP_BYTES;
      leaps = Rows.of(Arrays.copyOfRange(leaps, dropped, leaps.length), fromMs, untilMs);
      batch.put(STATE, ROW, leaps);
    }
  }

  /** The instant that lies so long before another, if the leaps between them do not count. */
  long before(long nowMs, long spanMs) {
    byte[] row = leaps;
    long timeMs = nowMs - spanMs;
    for (int end = 1; end < row.length / Long.BYTES && timeMs < Rows.number(row, end); end += 2) {
      timeMs -= Rows.number(row, end) - Rows.number(row, end + 1);
    }
    return timeMs;
  }
}
