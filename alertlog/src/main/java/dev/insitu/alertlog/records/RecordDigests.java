package dev.insitu.alertlog.records;

import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;

/**
 * Digests of a log's records by range, by which two coordinators tell whether they have the same.
 * Ranges end at multiples of a fixed length, so that all coordinators ask for the same ones, and
 * each is read once. Make a new one when the store is replaced.
 */
public final class RecordDigests {
  /** About 10 MB of usual alerts. */
  public static final int RANGE_RECORDS = 1 << 14;

  private record Range(long from, long until) {}

  private final RecordLog log;
  private final Map<Range, Long> known = new ConcurrentHashMap<>();

  public RecordDigests(RecordLog log) {
    this.log = log;
  }

  /** Where the range begins that has the last record before this offset. */
  public long startBefore(long offset) {
    long last = Math.max(0, log.skipped().lastUsedBefore(offset));
    return last - last % RANGE_RECORDS;
  }

  /** Where the range ends that has the first record from this offset on. */
  public long endAfter(long offset) {
    long first = log.skipped().firstUsedFrom(offset);
    return first - first % RANGE_RECORDS + RANGE_RECORDS;
  }

  /**
   * It is empty if retention has removed some of the range. A backup's records are left out, as
   * each coordinator adds them at another moment. No record may still be to come before {@code
   * until}.
   */
  public OptionalLong of(long from, long until) {
    Range range = new Range(from, until);
    Long digest = known.get(range);
    if (digest == null) {
      boolean isWhole =
          from % RANGE_RECORDS == 0 && until % RANGE_RECORDS == 0 && until <= log.nextOffset();
      CRC32C checksum = new CRC32C();
      log.forEachOwnRow(
          from,
          until,
          (offset, row) -> {
            checksum.update(offset);
            checksum.update(row);
          });
      digest = checksum.getValue();
      if (isWhole) {
        known.keySet().removeIf(old -> old.from < log.firstOffset());
        known.put(range, digest);
      }
    }
    // Readers learn of a new start before the rows go.
    return from < log.firstOffset() ? OptionalLong.empty() : OptionalLong.of(digest);
  }
}
