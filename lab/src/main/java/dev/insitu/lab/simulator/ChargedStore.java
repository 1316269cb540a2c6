package dev.insitu.lab.simulator;

import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.site.log.Batch;
import java.util.function.BiPredicate;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/** A store on the heap that tells what each call would have taken on RocksDB. */
final class ChargedStore implements KeyValueStore {
  // In microseconds. journal/rig.md says how they were measured.
  private static final double GET = 6;
  private static final double SEEK = 16;
  private static final double SCANNED_ROW = 0.6;
  private static final double BATCH = 1.3;
  private static final double WRITTEN_ROW = 1.7;

  private final KeyValueStore rows = new InMemoryStore();
  private final DoubleConsumer charge;

  ChargedStore(DoubleConsumer charge) {
    this.charge = charge;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    charge.accept(GET);
    return rows.get(table, key);
  }

  @Override
  public void scan(Table table, byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
    charge.accept(SEEK);
    rows.scan(
        table,
        from,
        until,
        (key, value) -> {
          charge.accept(SCANNED_ROW);
          return visitor.test(key, value);
        });
  }

  @Override
  public void write(Batch batch) {
    charge.accept(BATCH + WRITTEN_ROW * batch.writes().size());
    rows.write(batch);
  }
}
