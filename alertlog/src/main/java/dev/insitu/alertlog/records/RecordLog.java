package dev.insitu.alertlog.records;

import static dev.insitu.alertlog.store.KeyValueStore.Table.RECORDS;
import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;
import static dev.insitu.alertlog.store.KeyValueStore.Table.TERM_INDEX;
import static dev.insitu.alertlog.store.KeyValueStore.Table.TIME_INDEX;

import com.google.protobuf.ByteString;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.SavedRecord;
import dev.insitu.rules.Shadow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The records that clients read, with their indexes. Any thread may read it.
 *
 * <p>Every table is ordered by offset first, so writes go to its end and retention is one range
 * deletion. The time index has only the range of window ends in each block of records. Each full
 * block also gets its {@link RecordColumns}.
 *
 * <p>Offsets are consecutive, except for a jump wherever the log may have lost records. A restore
 * can later fill the offsets that a jump has left out.
 */
public final class RecordLog {
  private static final int READ_BYTES = 1 << 20;

  static final int BLOCK_RECORDS = 1 << 10;

  /** What a record's indexes take on disk, at most. */
  private static final int INDEX_BYTES = 48;

  private static final byte[] BOUNDS_ROW = Rows.of("records");

  /**
   * The extent of the log. It counts the bytes of all records since offset 0, and has the range of
   * window ends in the last block, which the time index lacks until that block is full.
   */
  record Bounds(
      long first, long next, long bytes, long leastMs, long mostMs, SkippedOffsets skipped) {
    static final Bounds EMPTY =
        new Bounds(0, 0, 0, Time.MAX_TIME, Time.MIN_TIME, SkippedOffsets.NONE);
  }

  private final KeyValueStore store;
  private volatile Consumer<Command.Published> listener = record -> {};

  /** Null if this is their log. */
  private final @Nullable ShadowLog shadows;

  private volatile Bounds written = Bounds.EMPTY;
  private volatile Bounds visible = written;
  private volatile RestoredRuns restored = RestoredRuns.NONE;

  /** The blocks before this offset are known to have their columns. */
  private long columnsUntil;

  public RecordLog(KeyValueStore store) {
    this(store, new ShadowLog(store));
  }

  RecordLog(KeyValueStore store, @Nullable ShadowLog shadows) {
    this.store = store;
    this.shadows = shadows;
  }

  /** Where the records of shadows go instead. */
  public ShadowLog shadows() {
    return Objects.requireNonNull(shadows);
  }

  /** This log, or that of the shadows. */
  public RecordLog of(boolean shadow) {
    return shadow ? shadows().records() : this;
  }

  /** The listener is shown each record as it is appended, also when the log is replayed. */
  public void onAppend(Consumer<Command.Published> listener) {
    this.listener = listener;
  }

  /** The oldest offset that retention has left. */
  public long firstOffset() {
    return visible.first;
  }

  /** The offset that the next record will get. */
  public long nextOffset() {
    return visible.next;
  }

  /** How many records the log has had, with those that retention has removed. */
  public long count() {
    Bounds bounds = visible;
    return bounds.next - bounds.skipped.count();
  }

  /**
   * Reads from an offset on, with bounded effort. The page can therefore be empty before the end of
   * the log, but its {@code next} always advances. Records that retention has removed are passed
   * over, so a caller who must not miss any checks {@link #firstOffset} afterwards.
   */
  public AlertPage read(AlertFilter filter, long offset, int limit) {
    return read(filter, offset, limit, READ_BYTES);
  }

  /** A read that ends with the row that takes the bytes it has read past a given number. */
  public AlertPage read(AlertFilter filter, long offset, int limit, int mostBytes) {
    Bounds bounds = visible;
    long from = bounds.skipped.firstUsedFrom(Math.max(offset, bounds.first));
    return new RecordSearch(store, filter, limit, mostBytes)
        .run(from, Math.min(bounds.next, bounds.skipped.firstSkippedAfter(from)));
  }

  public Optional<Command.Published> find(long offset) {
    return Optional.ofNullable(store.get(RECORDS, Rows.of(offset))).map(RecordLog::decode);
  }

  /** The offsets of a key's records that end in a span, and of any key with the same hash. */
  public NavigableMap<Long, List<Long>> offsetsByEnd(String key, long fromMs, long untilMs) {
    Bounds bounds = visible;
    return TermIndex.offsetsByEnd(store, bounds, key, fromMs, untilMs);
  }

  /**
   * The first records from an offset on, as a backup holds them. It ends with the one that passes a
   * limit.
   */
  public List<SavedRecord> saved(long from, int limit, int mostBytes) {
    List<SavedRecord> saved = new ArrayList<>();
    int[] bytes = {0};
    store.scan(
        RECORDS,
        Rows.of(from),
        Rows.of(Long.MAX_VALUE),
        (offset, row) -> {
          saved.add(saved(Rows.number(offset, 1), row));
          bytes[0] += row.length;
          return saved.size() < limit && bytes[0] < mostBytes;
        });
    return saved;
  }

  private static SavedRecord saved(long offset, byte[] row) {
    return SavedRecord.newBuilder()
        .setOffset(offset)
        .setCommand(ByteString.copyFrom(row, 0, row.length - Long.BYTES))
        .build();
  }

  SkippedOffsets skipped() {
    return visible.skipped;
  }

  /** Shows the key and the row of each record in a range that has not come from a backup. */
  void forEachOwnRow(long from, long until, BiConsumer<byte[], byte[]> action) {
    store.scan(
        RECORDS,
        Rows.of(from),
        Rows.of(Math.max(from, until)),
        (key, row) -> {
          if (!isRestored(Rows.number(key, 1))) {
            action.accept(key, row);
          }
          return true;
        });
  }

  public boolean holds(SavedRecord record) {
    byte[] row = store.get(RECORDS, Rows.of(record.getOffset()));
    return row != null && saved(record.getOffset(), row).equals(record);
  }

  /** Whether a jump has left this offset out, so that a backup's record can take it. */
  public boolean isVacant(long offset) {
    Bounds bounds = written;
    return offset >= bounds.first && bounds.skipped.firstUsedFrom(offset) > offset;
  }

  /** The first of so many consecutive vacant offsets, for a backup that ends at {@code after}. */
  public OptionalLong vacantRun(long length, long after) {
    return written.skipped.spareRun(length, after).stream().filter(this::isVacant).findFirst();
  }

  /** Whether the record at this offset has come from a backup. */
  public boolean isRestored(long offset) {
    return restored.contains(offset);
  }

  /**
   * The matching records that follow the one at an offset, in the {@link SearchOrder}. It may go
   * through the whole log.
   */
  public OlderPage newest(AlertFilter filter, long before, int limit) {
    Bounds bounds = visible;
    List<SearchOrder.Stretch> stretches =
        SearchOrder.following(
            before,
            restored.cut(bounds.first, bounds.next),
            edge ->
                find(bounds.skipped.lastUsedBefore(edge))
                    .map(Command.Published::raisedAtMs)
                    .orElse(Long.MIN_VALUE));
    return new ColumnSearch(store, bounds.skipped, filter).newest(stretches, limit);
  }

  /** Counts the matching alerts of the whole log. */
  public AlertCounts count(AlertFilter filter) {
    Bounds bounds = visible;
    return new ColumnSearch(store, bounds.skipped, filter)
        .count(new SearchOrder.Stretch(bounds.first, bounds.next));
  }

  /**
   * Writes the columns of the next full block, unless it has them, and returns whether there was
   * one. They only make searches faster, so each coordinator does this at its own pace. Call it on
   * the thread that writes, between entries.
   */
  public boolean writeNextColumns() {
    Bounds bounds = visible;
    long block = bounds.skipped.firstUsedFrom(Math.max(bounds.first, columnsUntil)) / BLOCK_RECORDS;
    if ((block + 1) * BLOCK_RECORDS > bounds.next) {
      return false;
    }
    if (RecordColumns.stored(store, block) == null) {
      RecordColumns.write(store, block);
    }
    columnsUntil = (block + 1) * BLOCK_RECORDS;
    return true;
  }

  /** It covers the record and the size of all before it. There is none for an unused offset. */
  public OptionalLong checksumOf(long offset) {
    byte[] row = store.get(RECORDS, Rows.of(offset));
    if (row == null) {
      return OptionalLong.empty();
    }
    CRC32C checksum = new CRC32C();
    checksum.update(row);
    return OptionalLong.of(checksum.getValue());
  }

  /**
   * Whether this record is missing or is another, and no gap lies ahead of those who have read it.
   */
  public boolean lacks(long offset, long checksum) {
    return lacks(visible, offset, checksum);
  }

  /** The same, counting the records that readers can't see yet. */
  public boolean hasLost(long offset, long checksum) {
    return lacks(written, offset, checksum);
  }

  private boolean lacks(Bounds bounds, long offset, long checksum) {
    return offset >= Math.max(bounds.first, bounds.skipped.end())
        && !checksumOf(offset).equals(OptionalLong.of(checksum));
  }

  /** The first offset to keep, if records are kept from this instant on and up to this size. */
  public long firstToKeep(long raisedFromMs, long mostBytes) {
    Bounds bounds = visible;
    // A backup's records may be older than those before them, so each run is searched by itself.
    long low = bounds.first;
    for (long until = low; low == until && low < bounds.next; ) {
      long from = bounds.skipped.firstUsedFrom(low);
      until =
          Math.min(
              bounds.next,
              Math.min(bounds.skipped.firstSkippedAfter(from), restored.firstRunAfter(from)));
      low = firstToKeep(low, until, raisedFromMs, mostBytes);
    }
    return low;
  }

  private long firstToKeep(long from, long until, long raisedFromMs, long mostBytes) {
    long low = from;
    for (long high = until; low < high; ) {
      long middle = (low + high) >>> 1;
      if (isExpired(middle, raisedFromMs, mostBytes)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * A restore can put old records after the log's own. Those don't count against its younger
   * records, which no backup may have.
   */
  public boolean isExpired(long offset, long raisedFromMs, long mostBytes) {
    long used = visible.skipped.firstUsedFrom(offset);
    byte[] row = store.get(RECORDS, Rows.of(used));
    if (row == null) {
      return false;
    }
    long raisedAtMs = decode(row).raisedAtMs();
    return raisedAtMs < raisedFromMs
        || bytesFrom(used, row, run -> isRestored(used) || !isOlder(run.from(), raisedAtMs))
            > mostBytes;
  }

  private boolean isOlder(long offset, long raisedAtMs) {
    return find(offset).filter(record -> record.raisedAtMs() < raisedAtMs).isPresent();
  }

  /** The size that retention counts: the encoded records that are left, and their indexes. */
  public long bytes() {
    Bounds bounds = visible;
    long used = bounds.skipped.firstUsedFrom(bounds.first);
    byte[] row = store.get(RECORDS, Rows.of(used));
    return row == null ? 0 : Math.max(0, bytesFrom(used, row, run -> true));
  }

  private long bytesFrom(long offset, byte[] row, Predicate<RestoredRuns.Run> counts) {
    return visible.bytes - Rows.number(row, 1) + restored.bytesOfRunsEndingAfter(offset, counts);
  }

  public void load() {
    columnsUntil = 0;
    restored = RestoredRuns.load(store);
    byte[] row = store.get(STATE, BOUNDS_ROW);
    written =
        row == null
            ? Bounds.EMPTY
            : new Bounds(
                Rows.number(row, 5),
                Rows.number(row, 4),
                Rows.number(row, 3),
                Rows.number(row, 2),
                Rows.number(row, 1),
                SkippedOffsets.load(store));
    publish();
  }

  /** A gap that concerns all rules goes to the shadows' log too. */
  public void append(Batch batch, Command.Published record) {
    listener.accept(record);
    String rule = record.rule();
    if (shadows != null && (Shadow.isShadow(rule) || (rule.isEmpty() && shadows.hasBegun()))) {
      shadows.change(batch, (log, own) -> log.appendHere(own, record));
    }
    if (!Shadow.isShadow(rule)) {
      appendHere(batch, record);
    }
  }

  private void appendHere(Batch batch, Command.Published record) {
    long offset = written.next;
    byte[] encoded = CommandCodec.encode(List.of(record));
    batch.put(RECORDS, Rows.of(offset), Rows.of(encoded, written.bytes));
    TermIndex.add(batch, offset, record);
    long leastMs = Math.min(written.leastMs, leastMs(record));
    long mostMs = Math.max(written.mostMs, mostMs(record));
    if ((offset + 1) % BLOCK_RECORDS == 0) {
      batch.put(TIME_INDEX, Rows.of(offset / BLOCK_RECORDS), Rows.of(leastMs, mostMs));
      leastMs = Time.MAX_TIME;
      mostMs = Time.MIN_TIME;
    }
    long bytes = written.bytes + encoded.length + INDEX_BYTES;
    write(batch, new Bounds(written.first, offset + 1, bytes, leastMs, mostMs, written.skipped));
  }

  private static long leastMs(Command.Published record) {
    return record instanceof Command.Gap gap ? gap.fromMs() : ((Command.Alert) record).endMs();
  }

  private static long mostMs(Command.Published record) {
    return record instanceof Command.Gap gap ? gap.untilMs() : ((Command.Alert) record).endMs();
  }

  /** Puts a backup's records at their offsets, which must be vacant and rising. */
  public void restore(Batch batch, List<AlertPage.Item> items) {
    SkippedOffsets before = written.skipped;
    for (int from = 0, until = 1; from < items.size(); until++) {
      if (until == items.size() || items.get(until).offset() != items.get(until - 1).offset() + 1) {
        long following = before.firstUsedFrom(items.get(from).offset());
        restoreRun(
            batch,
            items.subList(from, until),
            Rows.number(Objects.requireNonNull(store.get(RECORDS, Rows.of(following))), 1));
        from = until;
      }
    }
    items.stream()
        .collect(Collectors.groupingBy(item -> item.offset() / BLOCK_RECORDS))
        .forEach((block, added) -> reindexBlock(batch, block, added));
  }

  private void restoreRun(Batch batch, List<AlertPage.Item> items, long bytesBefore) {
    long from = items.get(0).offset();
    long until = from + items.size();
    RestoredRuns.Run run = restored.endingAt(from);
    long bytes = run.bytes();
    for (AlertPage.Item item : items) {
      byte[] encoded = CommandCodec.encode(List.of(item.record()));
      batch.put(RECORDS, Rows.of(item.offset()), Rows.of(encoded, bytesBefore + bytes));
      TermIndex.add(batch, item.offset(), item.record());
      bytes += encoded.length + INDEX_BYTES;
    }
    restored = restored.with(batch, new RestoredRuns.Run(run.from(), until, bytes));
    Bounds old = written;
    write(
        batch,
        new Bounds(
            old.first,
            old.next,
            old.bytes,
            old.leastMs,
            old.mostMs,
            old.skipped.without(batch, from, until)));
  }

  /** A block with other records and no row in the time index may hold any time. */
  private void reindexBlock(Batch batch, long block, List<AlertPage.Item> added) {
    long start = block * BLOCK_RECORDS;
    RecordColumns.delete(batch, block);
    columnsUntil = Math.min(columnsUntil, start);
    Bounds old = written;
    if (block == old.next / BLOCK_RECORDS) {
      write(
          batch,
          new Bounds(old.first, old.next, old.bytes, Time.MIN_TIME, Time.MAX_TIME, old.skipped));
      return;
    }
    byte[] row = store.get(TIME_INDEX, Rows.of(block));
    boolean wasEmpty =
        row == null
            && saved(start, 1, 0).stream().allMatch(it -> it.getOffset() >= start + BLOCK_RECORDS);
    long leastMs = row != null ? Rows.number(row, 2) : wasEmpty ? Time.MAX_TIME : Time.MIN_TIME;
    long mostMs = row != null ? Rows.number(row, 1) : wasEmpty ? Time.MIN_TIME : Time.MAX_TIME;
    for (AlertPage.Item item : added) {
      leastMs = Math.min(leastMs, leastMs(item.record()));
      mostMs = Math.max(mostMs, mostMs(item.record()));
    }
    batch.put(TIME_INDEX, Rows.of(block), Rows.of(leastMs, mostMs));
  }

  /** Gives the next record this offset, unless the log is already further on. */
  public void skipTo(Batch batch, long offset) {
    if (shadows != null && shadows.hasBegun()) {
      shadows.skipTo(batch, offset);
    }
    Bounds old = written;
    if (offset > old.next) {
      SkippedOffsets skipped = old.skipped.with(batch, old.next, offset);
      write(batch, new Bounds(old.first, offset, old.bytes, old.leastMs, old.mostMs, skipped));
    }
  }

  public void trimBefore(Batch batch, long offset) {
    Bounds old = written;
    long first = Math.min(offset, old.next);
    if (first > old.first) {
      write(batch, new Bounds(first, old.next, old.bytes, old.leastMs, old.mostMs, old.skipped));
      // Readers must learn of the new start before the rows go. Earlier batches are in the store.
      publish();
      deleteRange(batch, RECORDS, old.first, first);
      deleteRange(batch, TIME_INDEX, old.first / BLOCK_RECORDS, first / BLOCK_RECORDS);
      deleteRange(
          batch,
          TERM_INDEX,
          old.first / TermIndex.SEGMENT_RECORDS,
          first / TermIndex.SEGMENT_RECORDS);
    }
  }

  /** The next offset, counting the records that readers can't see yet. */
  public long written() {
    return written.next;
  }

  /** The offset to which the log has last jumped after a loss, or 0. */
  public long lastJump() {
    return written.skipped.end();
  }

  /** Shows readers what has been appended. Call it once the store has the batch. */
  public void publish() {
    visible = written;
  }

  private static void deleteRange(Batch batch, KeyValueStore.Table table, long from, long until) {
    if (from < until) {
      batch.deleteRange(table, Rows.of(from), Rows.of(until));
    }
  }

  private void write(Batch batch, Bounds to) {
    written = to;
    batch.put(STATE, BOUNDS_ROW, Rows.of(to.first, to.next, to.bytes, to.leastMs, to.mostMs));
  }

  public static Command.Published decode(byte[] row) {
    byte[] encoded = Arrays.copyOf(row, row.length - Long.BYTES);
    return (Command.Published) CommandCodec.decode(encoded).get(0);
  }

  public static Command.Published decode(SavedRecord record) {
    return (Command.Published) CommandCodec.decode(record.getCommand().toByteArray()).get(0);
  }
}
