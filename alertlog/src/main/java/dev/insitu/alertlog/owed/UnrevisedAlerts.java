package dev.insitu.alertlog.owed;

import static dev.insitu.alertlog.store.KeyValueStore.Table.UNREVISED;

import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Shadow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Predicate;

/**
 * The latest record of each recent alert that leaves a site unheard, without its evidence. While
 * one site is cut off that is every alert, so none of them is on the heap. Any thread may read.
 *
 * <p>Each has a row under its queue and offset, and another under its window end and id that gives
 * the offset. A shard has a second queue for the shadows, whose log has offsets of its own.
 */
public final class UnrevisedAlerts {
  public static final long ANY_OFFSET = -1;

  /** Stands in place of a queue in the rows by id. */
  private static final long BY_ID = -1;

  private final KeyValueStore store;
  private long added;
  private volatile long version;

  /** By queue, the first {@link #version} that has all its records. */
  private final AtomicLongArray versions = new AtomicLongArray(2 * Shards.COUNT);

  private long restores;
  private volatile long shownRestores;

  public UnrevisedAlerts(KeyValueStore store) {
    this.store = store;
  }

  public static int queueOf(int shard, boolean ofShadows) {
    return ofShadows ? Shards.COUNT + shard : shard;
  }

  private static int queueOf(Command.Alert alert) {
    return queueOf(Shards.of(alert.key()), Shadow.isShadow(alert.rule()));
  }

  /** Changes whenever a record has been added. */
  public long version() {
    return version;
  }

  /** Whether a record has been added to the queue since this version. */
  public boolean hasGrown(int queue, long sinceVersion) {
    return versions.get(queue) > sinceVersion;
  }

  /** Changes whenever records may have been added at offsets that a reader has passed. */
  public long restores() {
    return shownRestores;
  }

  /** A queue's first records from an offset on. */
  public List<AlertPage.Item> read(int queue, long offset, int limit) {
    List<AlertPage.Item> items = new ArrayList<>();
    store.scan(
        UNREVISED,
        Rows.of(queue, offset),
        Rows.of(queue + 1),
        (key, row) -> {
          items.add(new AlertPage.Item(Rows.number(key, 1), RecordLog.decode(row)));
          return items.size() < limit;
        });
    return items;
  }

  /** Whether the record at this offset has neither been revised nor expired. */
  public boolean has(int queue, long offset) {
    return store.get(UNREVISED, Rows.of(queue, offset)) != null;
  }

  /**
   * Removes the record that a revision replaces. It must have heard a site that that had not.
   *
   * @param expected where the last record with its id must lie, unless this is negative
   */
  public boolean removeIfRevised(Batch batch, Command.Alert revision, long expected) {
    byte[] id = idRow(revision);
    byte[] offset = store.get(UNREVISED, id);
    byte[] key =
        offset == null || (expected >= 0 && Rows.number(offset, 1) != expected)
            ? null
            : Rows.of(queueOf(revision), Rows.number(offset, 1));
    byte[] row = key == null ? null : store.get(UNREVISED, key);
    if (key == null
        || row == null
        || !(RecordLog.decode(row) instanceof Command.Alert last)
        || revision.asOfMs() < last.asOfMs()
        || new HashSet<>(revision.unheard()).containsAll(last.unheard())) {
      return false;
    }
    batch.delete(UNREVISED, id);
    batch.delete(UNREVISED, key);
    return true;
  }

  public void add(Batch batch, long offset, Command.Alert alert) {
    byte[] encoded = CommandCodec.encode(List.of(alert.withoutEvidence()));
    batch.put(UNREVISED, Rows.of(queueOf(alert), offset), Rows.of(encoded, alert.endMs()));
    batch.put(UNREVISED, idRow(alert), Rows.of(offset));
    versions.set(queueOf(alert), ++added);
  }

  /** Takes a backup's records, in the order of their offsets. Only the last of an id counts. */
  public void restore(
      Batch batch, List<AlertPage.Item> items, Predicate<Command.Alert> mayBeRevised) {
    Map<String, AlertPage.Item> latest = new LinkedHashMap<>();
    for (AlertPage.Item item : items) {
      if (item.record() instanceof Command.Alert record
          && mayBeRevised.test(record)
          && (!record.revision()
              || latest.containsKey(record.id())
              || removeIfRevised(batch, record, ANY_OFFSET))) {
        latest.put(record.id(), item);
      }
    }
    for (AlertPage.Item item : latest.values()) {
      if (item.record() instanceof Command.Alert record && !record.unheard().isEmpty()) {
        add(batch, item.offset(), record);
        restores++;
      }
    }
  }

  /** Removes from the start of each queue the records whose windows end before this instant. */
  public void expire(Batch batch, long horizonMs) {
    boolean any = false;
    for (int queue = 0; queue < 2 * Shards.COUNT; queue++) {
      long[] until = {0};
      store.scan(
          UNREVISED,
          Rows.of(queue),
          Rows.of(queue + 1),
          (key, row) -> {
            boolean expired = Rows.number(row, 1) < horizonMs;
            until[0] = expired ? Rows.number(key, 1) + 1 : until[0];
            return expired;
          });
      if (until[0] > 0) {
        batch.deleteRange(UNREVISED, Rows.of(queue), Rows.of(queue, until[0]));
        any = true;
      }
    }
    if (any) {
      batch.deleteRange(UNREVISED, Rows.of(BY_ID), Rows.of(BY_ID, horizonMs));
    }
  }

  /** Tells readers of what was added. Call it once the store has the batch. */
  public void publish() {
    shownRestores = restores;
    version = added;
  }

  /** A snapshot may have brought any number of records. */
  public void load() {
    added++;
    restores++;
    publish();
  }

  private static byte[] idRow(Command.Alert alert) {
    byte[] end = Rows.of(BY_ID, alert.endMs());
    byte[] id = Rows.of(alert.id());
    return ByteBuffer.allocate(end.length + id.length).put(end).put(id).array();
  }
}
