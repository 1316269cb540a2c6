package dev.insitu.alertlog.records;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The runs of consecutive records that have come from a backup. Immutable.
 *
 * <p>Each row of the log has the size of all records before it, which a later insertion can't
 * change. So the size of each run is kept here, and counts for every row before the run's end.
 */
final class RestoredRuns {
  static final RestoredRuns NONE = new RestoredRuns(new TreeMap<>());
  private static final byte[] PREFIX = Rows.of("restored run/");

  record Run(long from, long until, long bytes) {}

  private final NavigableMap<Long, Run> runs;

  private RestoredRuns(NavigableMap<Long, Run> runs) {
    this.runs = runs;
  }

  static RestoredRuns load(KeyValueStore store) {
    NavigableMap<Long, Run> runs = new TreeMap<>();
    store.scan(
        STATE,
        Rows.of(PREFIX, 0),
        Rows.of(PREFIX, Long.MAX_VALUE),
        (key, row) -> {
          long from = Rows.number(key, 1);
          runs.put(from, new Run(from, Rows.number(row, 2), Rows.number(row, 1)));
          return true;
        });
    return new RestoredRuns(runs);
  }

  /** The run that a record at this offset continues, which may be empty. */
  Run endingAt(long offset) {
    Map.Entry<Long, Run> before = runs.lowerEntry(offset);
    return before != null && before.getValue().until == offset
        ? before.getValue()
        : new Run(offset, offset, 0);
  }

  RestoredRuns with(Batch batch, Run run) {
    batch.put(STATE, Rows.of(PREFIX, run.from), Rows.of(run.until, run.bytes));
    NavigableMap<Long, Run> more = new TreeMap<>(runs);
    more.put(run.from, run);
    return new RestoredRuns(more);
  }

  /** Two offsets, and between them those at which runs begin and end. */
  long[] cut(long first, long next) {
    LongStream edges =
        runs.values().stream()
            .flatMapToLong(run -> LongStream.of(run.from, run.until))
            .filter(edge -> first < edge && edge < next);
    return LongStream.concat(LongStream.of(first, next), edges).distinct().sorted().toArray();
  }

  boolean contains(long offset) {
    Map.Entry<Long, Run> run = runs.floorEntry(offset);
    return run != null && offset < run.getValue().until;
  }

  /** Where the next run after this offset begins, or {@link Long#MAX_VALUE}. */
  long firstRunAfter(long offset) {
    return Objects.requireNonNullElse(runs.higherKey(offset), Long.MAX_VALUE);
  }

  long bytesOfRunsEndingAfter(long offset, Predicate<Run> counts) {
    return runs.values().stream()
        .filter(run -> run.until > offset && counts.test(run))
        .mapToLong(Run::bytes)
        .sum();
  }
}
