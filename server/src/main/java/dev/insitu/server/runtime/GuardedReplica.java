package dev.insitu.server.runtime;

import dev.insitu.protocol.message.Message;
import dev.insitu.replication.ReplicatedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Stops the whole node if its replica throws, where the log would only stop itself. */
record GuardedReplica(ReplicatedLog.Replica replica, CoreThread core)
    implements ReplicatedLog.Replica {
  @Override
  public byte[] apply(long index, byte[] entry) {
    return call(() -> replica.apply(index, entry));
  }

  @Override
  public void reset() {
    run(replica::reset);
  }

  @Override
  public Optional<byte[]> restoreEntry(long lastIndex, long generation) {
    return call(() -> replica.restoreEntry(lastIndex, generation));
  }

  @Override
  public Optional<byte[]> rebootEntry(long lastIndex, long generation) {
    return call(() -> replica.rebootEntry(lastIndex, generation));
  }

  @Override
  public void onGeneration(long generation) {
    run(() -> replica.onGeneration(generation));
  }

  @Override
  public long steps() {
    return replica.steps();
  }

  @Override
  public Optional<Message.Incarnation> incarnation() {
    return replica.incarnation();
  }

  @Override
  public void onLeadership(boolean leading) {
    run(() -> replica.onLeadership(leading));
  }

  @Override
  public CompletableFuture<Long> saveSnapshot(Path folder) {
    return call(() -> replica.saveSnapshot(folder));
  }

  @Override
  public void loadSnapshot(long index, Path folder) {
    run(() -> replica.loadSnapshot(index, folder));
  }

  @Override
  public void saveCarried(Path folder) throws IOException {
    replica.saveCarried(folder);
  }

  @Override
  public void loadCarried(Path folder) {
    run(() -> replica.loadCarried(folder));
  }

  @Override
  public void checkSnapshotFile(Path file) throws IOException {
    replica.checkSnapshotFile(file);
  }

  @Override
  public void onSnapshotDamaged(IOException damage) {
    replica.onSnapshotDamaged(damage);
  }

  private void run(Runnable task) {
    call(
        () -> {
          task.run();
          return null;
        });
  }

  private <T> T call(Supplier<T> task) {
    try {
      return task.get();
    } catch (RuntimeException | Error bug) {
      core.fail(bug);
      throw bug;
    }
  }
}
