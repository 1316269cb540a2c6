package dev.insitu.alertlog.records;

import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.protocol.message.Command;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The records of shadows. They have offsets of their own, so that no reader of the alert log can
 * tell that a shadow runs. Its rows lie in the store's table of state, behind a prefix.
 */
public final class ShadowLog implements StateHandler {
  private static final long KEPT_MS = Duration.ofDays(7).toMillis();
  private static final long MOST_BYTES = 256 << 20;

  private final RecordLog records;

  /** Shows a {@link RecordLog} the prefixed rows as tables of its own. */
  private record View(KeyValueStore store) implements KeyValueStore {
    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      return store.get(Table.STATE, prefixed(table, key));
    }

    @Override
    public void scan(Table table, byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
      int skipped = prefixed(table, new byte[0]).length;
      store.scan(
          Table.STATE,
          prefixed(table, from),
          prefixed(table, until),
          (key, row) -> visitor.test(Arrays.copyOfRange(key, skipped, key.length), row));
    }

    @Override
    public void write(Batch own) {
      Batch batch = new Batch();
      copy(own, batch);
      store.write(batch);
    }
  }

  ShadowLog(KeyValueStore store) {
    records = new RecordLog(new View(store), null);
  }

  public RecordLog records() {
    return records;
  }

  /** Until then it has no row, as feature level 8 demands. */
  boolean hasBegun() {
    return records.written() > 0;
  }

  public void change(KeyValueStore.Batch batch, BiConsumer<RecordLog, KeyValueStore.Batch> change) {
    KeyValueStore.Batch own = new KeyValueStore.Batch();
    change.accept(records, own);
    copy(own, batch);
  }

  public void skipTo(KeyValueStore.Batch batch, long offset) {
    change(batch, (log, own) -> log.skipTo(own, offset));
  }

  /** Goes on with a gap at a later offset. */
  public void jump(KeyValueStore.Batch batch, long offset, Command.Gap gap) {
    change(
        batch,
        (log, own) -> {
          log.skipTo(own, offset);
          log.append(own, gap);
        });
  }

  @Override
  public void register(CommandRouter router) {}

  @Override
  public void load() {
    records.load();
  }

  @Override
  public void expire(KeyValueStore.Batch batch, long horizonMs) {
    change(
        batch, (log, own) -> log.trimBefore(own, log.firstToKeep(horizonMs - KEPT_MS, MOST_BYTES)));
  }

  /** Expiry goes by what is published, so that must not depend on where an entry ends. */
  @Override
  public void onCommandWritten() {
    records.publish();
  }

  private static void copy(KeyValueStore.Batch own, KeyValueStore.Batch batch) {
    for (KeyValueStore.Write write : own.writes()) {
      if (write instanceof KeyValueStore.Put put) {
        batch.put(KeyValueStore.Table.STATE, prefixed(put.table(), put.key()), put.value());
      } else if (write instanceof KeyValueStore.Delete delete) {
        batch.delete(KeyValueStore.Table.STATE, prefixed(delete.table(), delete.key()));
      } else {
        KeyValueStore.DeleteRange range = (KeyValueStore.DeleteRange) write;
        batch.deleteRange(
            KeyValueStore.Table.STATE,
            prefixed(range.table(), range.from()),
            prefixed(range.table(), range.until()));
      }
    }
  }

  private static byte[] prefixed(KeyValueStore.Table table, byte[] key) {
    byte[] prefix = Rows.of("shadow/" + table.name() + "/");
    return ByteBuffer.allocate(prefix.length + key.length).put(prefix).put(key).array();
  }
}
