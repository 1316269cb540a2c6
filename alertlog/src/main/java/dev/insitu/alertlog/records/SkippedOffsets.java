package dev.insitu.alertlog.records;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The ranges of offsets that the {@link RecordLog} left out, one after each loss. Immutable. */
final class SkippedOffsets {
  static final SkippedOffsets NONE = new SkippedOffsets(new TreeMap<>());

  private static final byte[] PREFIX = Rows.of("skipped/");
  private static final int PARTS_OF_A_RANGE = 1024;

  /** For the first offset of each range, the offset of the record that follows the range. */
  private final NavigableMap<Long, Long> ranges;

  private SkippedOffsets(NavigableMap<Long, Long> ranges) {
    this.ranges = ranges;
  }

  static SkippedOffsets load(KeyValueStore store) {
    NavigableMap<Long, Long> ranges = new TreeMap<>();
    store.scan(
        STATE,
        Rows.of(PREFIX, 0),
        Rows.of(PREFIX, Long.MAX_VALUE),
        (from, until) -> {
          ranges.put(Rows.number(from, 1), Rows.number(until, 1));
          return true;
        });
    return new SkippedOffsets(ranges);
  }

  SkippedOffsets with(Batch batch, long from, long until) {
    batch.put(STATE, Rows.of(PREFIX, from), Rows.of(until));
    NavigableMap<Long, Long> more = new TreeMap<>(ranges);
    more.put(from, until);
    return new SkippedOffsets(more);
  }

  /** Takes some offsets out of the range that holds them all. */
  SkippedOffsets without(Batch batch, long from, long until) {
    Map.Entry<Long, Long> range = Objects.requireNonNull(ranges.floorEntry(from));
    batch.delete(STATE, Rows.of(PREFIX, range.getKey()));
    NavigableMap<Long, Long> others = new TreeMap<>(ranges);
    others.remove(range.getKey());
    SkippedOffsets rest = new SkippedOffsets(others);
    rest = range.getKey() < from ? rest.with(batch, range.getKey(), from) : rest;
    // The last range stays even if it is empty, since it tells where the log last jumped to.
    return until < range.getValue() || until == end()
        ? rest.with(batch, until, range.getValue())
        : rest;
  }

  /** The first offset from this one on that is not left out. */
  long firstUsedFrom(long offset) {
    Map.Entry<Long, Long> range = ranges.floorEntry(offset);
    return range == null ? offset : Math.max(offset, range.getValue());
  }

  /** The last offset before this one that is not left out. It may be negative. */
  long lastUsedBefore(long offset) {
    Map.Entry<Long, Long> range = ranges.lowerEntry(offset);
    return range != null && offset <= range.getValue()
        ? lastUsedBefore(range.getKey())
        : offset - 1;
  }

  /** Where the next range after this offset begins, or {@link Long#MAX_VALUE}. */
  long firstSkippedAfter(long offset) {
    return Objects.requireNonNullElse(ranges.higherKey(offset), Long.MAX_VALUE);
  }

  /** The offset of the gap record that follows the last range, or 0. */
  long end() {
    return ranges.isEmpty() ? 0 : ranges.lastEntry().getValue();
  }

  /**
   * The first of so many consecutive offsets in the highest range that has them. They leave most of
   * that range for later runs, which may hold their revisions. They also keep away from the offsets
   * that follow {@code after}, which a later backup of the same log has used.
   */
  OptionalLong spareRun(long length, long after) {
    return ranges.descendingMap().entrySet().stream()
        .filter(range -> range.getValue() - range.getKey() >= length)
        .mapToLong(
            range -> {
              long highest = range.getValue() - length;
              long lowest = Math.min(highest, Math.max(range.getKey(), after));
              return lowest + (highest - lowest) / PARTS_OF_A_RANGE;
            })
        .findFirst();
  }

  long count() {
    return ranges.entrySet().stream().mapToLong(range -> range.getValue() - range.getKey()).sum();
  }
}
