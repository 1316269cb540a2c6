package dev.insitu.server.alertlog;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.Rebooted;
import dev.insitu.replication.ReplicatedLog;
import dev.insitu.replication.mirror.EntryTail;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the replicated log to the state machine and its store, and decides on snapshots. */
final class AlertLogReplica implements ReplicatedLog.Replica {
  private static final Logger LOG = LoggerFactory.getLogger(AlertLogReplica.class);

  /** Is told of each change, on the thread that made it. */
  interface Listener {
    void onApplied(byte[] entry);

    void onSnapshotLoaded();

    void onSnapshotDue();

    /** See {@link ReplicatedLog#hasLaggard}. */
    default boolean hasLaggard() {
      return false;
    }
  }

  private final RocksDbStore store;
  private final AlertLogStateMachine state;
  private final EntryTail tail;
  private final Listener listener;
  private final LongSupplier nowMs;

  /** The level of the data folder, since the state may have yet to be replayed. */
  private final Supplier<FeatureLevel> dataLevel;

  private final ExecutorService snapshotThread =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("alert-snapshot", true));
  private final SnapshotPace pace = new SnapshotPace();
  private volatile long generation;

  AlertLogReplica(
      RocksDbStore store,
      AlertLogStateMachine state,
      Listener listener,
      LongSupplier nowMs,
      Supplier<FeatureLevel> dataLevel) {
    this.dataLevel = dataLevel;
    this.store = store;
    this.state = state;
    this.listener = listener;
    this.nowMs = nowMs;
    tail = new EntryTail(store, SnapshotPace.MOST_MISSED_BYTES);
    loadTail();
  }

  /** Finishes an entry of which the store has a part, since the log may never bring it again. */
  private void loadTail() {
    tail.load(state.appliedIndex());
    tail.unfinished().ifPresent(entry -> write(entry.index(), entry.bytes().array()));
  }

  private void write(long index, byte[] entry) {
    tail.append(index, entry);
    for (RuntimeException failure : state.apply(index, entry)) {
      LOG.error(
          "A command in entry {} has met a bug. All coordinators skip it, or only the part of an"
              + " alert's work that fails",
          index,
          failure);
      // Tests run with assertions, and must not pass over this.
      assert false : failure;
    }
  }

  EntryTail tail() {
    return tail;
  }

  @Override
  public byte[] apply(long index, byte[] entry) {
    write(index, entry);
    listener.onApplied(entry);
    if (pace.isDueAfter(entry.length, listener::hasLaggard)) {
      listener.onSnapshotDue();
    }
    return new byte[0];
  }

  /** Entries go on being applied meanwhile, so the snapshot may hold later ones too. */
  @Override
  public CompletableFuture<Long> saveSnapshot(Path folder) {
    return CompletableFuture.supplyAsync(() -> store.saveSnapshot(folder), snapshotThread);
  }

  @Override
  public void loadSnapshot(long index, Path folder) {
    state.sent().unfetched.forget();
    store.loadSnapshot(folder);
    state.load();
    loadTail();
    listener.onSnapshotLoaded();
  }

  @Override
  public void checkSnapshotFile(Path file) throws IOException {
    try {
      store.checkFile(file);
    } catch (IOException damage) {
      onSnapshotDamaged(damage);
      throw damage;
    }
  }

  /** A snapshot's table files are the store's own. */
  @Override
  public void onSnapshotDamaged(IOException damage) {
    store.fail(damage);
  }

  /** Others read the state meanwhile, so it can't go back in time. The node starts anew instead. */
  @Override
  public void reset() {
    throw new UncheckedIOException(
        new IOException("the alert store holds a history that the other voters have lost"));
  }

  @Override
  public Optional<byte[]> restoreEntry(long lastIndex, long generation) {
    return Optional.of(
        CommandCodec.encode(
            List.of(new Command.Restored(lastIndex, generation, nowMs.getAsLong()))));
  }

  /** The {@link RebootCheck} takes it from there. */
  @Override
  public Optional<byte[]> rebootEntry(long lastIndex, long generation) {
    if (!dataLevel.get().allows(FeatureLevel.V15)) {
      return restoreEntry(lastIndex, generation);
    }
    Rebooted.Builder reboot =
        Rebooted.newBuilder()
            .setLastIndex(lastIndex)
            .setGeneration(generation)
            .setAtMs(nowMs.getAsLong());
    CommandBody body = CommandBody.newBuilder().setRebooted(reboot).build();
    return Optional.of(CommandCodec.encode(List.of(new Command.Envelope(body))));
  }

  @Override
  public void onGeneration(long later) {
    generation = later;
  }

  /**
   * The record of a forced vote, if the log lacks it. The voter that was forced appends one, but it
   * may lose its disk first, so every voter looks.
   */
  Optional<Command> missingRestore() {
    return generation > state.recordedGeneration()
        ? Optional.of(new Command.Restored(0, generation, nowMs.getAsLong()))
        : Optional.empty();
  }

  /** Which team evaluates has nothing to do with who leads the log. */
  @Override
  public void onLeadership(boolean leading) {}

  void close() {
    snapshotThread.shutdownNow();
    store.close();
  }
}
