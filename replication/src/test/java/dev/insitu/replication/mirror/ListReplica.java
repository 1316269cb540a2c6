package dev.insitu.replication.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.replication.ReplicatedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A replica whose state is its entries as texts. Their indexes have gaps, as in a real log. */
final class ListReplica implements ReplicatedLog.Replica {
  static final String ROT = "rot";
  static final int TAIL_BYTES = 400_000;

  final List<String> entries = new ArrayList<>();
  private final KeyValueStore store = new InMemoryStore();
  final EntryTail tail = new EntryTail(store, TAIL_BYTES);
  Runnable afterApply = () -> {};
  int snapshotsLoaded;
  int snapshotsBegun;

  /** Stands between the saving of a snapshot in this folder and its outcome. */
  Function<Path, CompletableFuture<Void>> afterSave =
      folder -> CompletableFuture.completedFuture(null);

  ListReplica() {
    tail.load(EntryTail.START);
  }

  void add(String entry) {
    apply(3L * entries.size() + 1, entry.getBytes(UTF_8));
  }

  @Override
  public byte[] apply(long index, byte[] entry) {
    tail.append(index, entry);
    entries.add(new String(entry, UTF_8));
    afterApply.run();
    return new byte[0];
  }

  @Override
  public CompletableFuture<Long> saveSnapshot(Path folder) {
    try {
      Files.write(folder.resolve("entries"), entries);
      Files.createFile(folder.resolve("empty"));
      snapshotsBegun++;
      return afterSave.apply(folder).thenApply(saved -> 0L);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void loadSnapshot(long index, Path folder) {
    KeyValueStore.Batch clear = new KeyValueStore.Batch();
    clear.deleteRange(
        KeyValueStore.Table.ENTRIES, Rows.of(EntryTail.START), Rows.of(Long.MAX_VALUE));
    store.write(clear);
    tail.load(EntryTail.START);
    entries.clear();
    try {
      Files.readAllLines(folder.resolve("entries")).forEach(this::add);
      snapshotsLoaded += Files.size(folder.resolve("empty")) == 0 ? 1 : 0;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void checkSnapshotFile(Path file) throws IOException {
    if (Files.readString(file).contains(ROT)) {
      throw new IOException(file + " is damaged");
    }
  }

  @Override
  public void reset() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void onLeadership(boolean leading) {}
}
