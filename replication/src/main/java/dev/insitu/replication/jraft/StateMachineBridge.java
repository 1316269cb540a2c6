package dev.insitu.replication.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.SaveSnapshotClosure;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.insitu.replication.ApplyQueue;
import dev.insitu.replication.LogSettings;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.disk.LogRecord;
import dev.insitu.replication.disk.LogStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the library takes for its state machine. It passes everything on to the {@link ApplyQueue}.
 *
 * <p>A snapshot either holds the replica's files, or is a <em>marker</em>. A marker names the last
 * entry that may be forgotten, for a replica whose state the later entries give. It has any files
 * that the replica carries over from the earlier ones.
 */
final class StateMachineBridge extends StateMachineAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(StateMachineBridge.class);

  /** Goes with an entry through the library, and takes the replica's answer back. */
  record Proposal(CompletableFuture<byte[]> answer) implements Closure {
    @Override
    public void run(Status failure) {
      answer.completeExceptionally(new IOException("the leader gave up: " + failure.getErrorMsg()));
    }
  }

  private final LogSettings settings;
  private final LogStore store;
  private final ApplyQueue queue;
  private final Executor workers;
  private final Consumer<Throwable> onFailure;
  private volatile LogPosition applied = LogPosition.NONE;

  /** It is told when {@link #applied} has moved. */
  volatile Runnable onCommitted = () -> {};

  /** Where the next snapshot is to put a marker, or 0 if it is to hold the replica's state. */
  volatile long markerIndex;

  /** The last entry of the snapshot that was written last. */
  volatile LogPosition written = LogPosition.NONE;

  /** Whether the library has loaded the snapshot that was on this disk. */
  volatile boolean hasStarted;

  StateMachineBridge(
      LogSettings settings,
      LogStore store,
      ApplyQueue queue,
      Executor workers,
      Consumer<Throwable> onFailure) {
    this.settings = settings;
    this.store = store;
    this.queue = queue;
    this.workers = workers;
    this.onFailure = onFailure;
  }

  LogPosition applied() {
    return applied;
  }

  @Override
  public void onApply(Iterator entries) {
    // The library then frees each entry at once, and not only after a whole replay.
    entries.setAutoCommitPerLog(true);
    for (; entries.hasNext(); entries.next()) {
      ByteBuffer data = entries.getData();
      byte[] entry = new byte[data == null ? 0 : data.remaining()];
      if (data != null) {
        data.get(data.position(), entry);
      }
      CompletableFuture<byte[]> answer =
          entries.done() instanceof Proposal own ? own.answer() : new CompletableFuture<>();
      applied = new LogPosition(entries.getTerm(), entries.getIndex());
      onCommitted.run();
      if (!queue.apply(applied, entry, answer)) {
        entries.setErrorAndRollback(1, new Status(RaftError.ESHUTDOWN, "the log is closed"));
        return;
      }
    }
  }

  @Override
  public void onLeaderStart(long term) {
    queue.lead(term);
  }

  @Override
  public void onLeaderStop(Status status) {
    queue.lead(ApplyQueue.NOT_LEADING);
  }

  @Override
  public void onError(RaftException error) {
    onFailure.accept(new IOException(error.getStatus().getErrorMsg()));
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    long marker = markerIndex;
    CompletableFuture<LogPosition> saved;
    try {
      LogPosition last = applied;
      saved =
          marker == 0
              ? queue
                  .saveSnapshot(last.index(), Path.of(writer.getPath()))
                  .thenApply(reached -> endOfSnapshot(last, reached))
              : CompletableFuture.completedFuture(
                      store.log.read(marker).map(LogRecord::position).orElseThrow())
                  .whenCompleteAsync((position, none) -> carry(Path.of(writer.getPath())), workers);
    } catch (IOException | RuntimeException e) {
      saved = CompletableFuture.failedFuture(e);
    }
    saved
        .thenAcceptAsync(position -> finish(writer, position, (SaveSnapshotClosure) done), workers)
        .exceptionally(
            failure -> {
              LOG.warn("{}: a snapshot was not saved: {}", settings.self(), failure.getMessage());
              done.run(new Status(RaftError.ECANCELED, "it was not saved"));
              return null;
            });
  }

  private void carry(Path folder) {
    try {
      queue.saveCarried(folder);
      if (!SnapshotFiles.replicaFiles(folder).isEmpty()) {
        Files.writeString(folder.resolve(SnapshotFiles.MARKER), SnapshotFiles.MARKER);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * A snapshot is named for the last entry that it holds. Under an earlier name, a log that was
   * restored from an older copy would give the indexes between to new entries.
   */
  private LogPosition endOfSnapshot(LogPosition asked, long reachedIndex) {
    if (reachedIndex <= asked.index()) {
      return asked;
    } else if (applied.term() == asked.term()) {
      // A leader may have applied an entry that its own disk does not have yet.
      return new LogPosition(asked.term(), reachedIndex);
    }
    try {
      return store.log.read(reachedIndex).map(LogRecord::position).orElseThrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void finish(SnapshotWriter writer, LogPosition position, SaveSnapshotClosure done) {
    try {
      Path previous = new LatestSnapshot(store.folder).folder();
      SnapshotFiles.finish(writer, position, previous, queue::checkSnapshotFile);
    } catch (IOException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
    // The library assumes that a snapshot ends at the last applied entry, unless it is told.
    done.start(RaftNode.metaOf(settings, position));
    written = position;
    done.run(Status.OK());
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    try {
      Path folder = Path.of(reader.getPath());
      // A snapshot is checked before a member starts with it, and else while it is fetched.
      SnapshotMeta meta = reader.load();
      var position = new LogPosition(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
      store.onSnapshot(position);
      applied = position;
      if (SnapshotFiles.replicaFiles(folder).isEmpty()) {
        queue.resumeAfter(position.index());
      } else if (Files.exists(folder.resolve(SnapshotFiles.MARKER))) {
        queue.resumeAfter(position.index(), folder).join();
      } else {
        queue.loadSnapshot(position.index(), folder).join();
      }
      if (hasStarted) {
        // The library closes only the snapshot that it starts with, and deletes none that is open.
        reader.close();
      }
      return true;
    } catch (IOException | RuntimeException e) {
      onFailure.accept(e);
      return false;
    }
  }
}
