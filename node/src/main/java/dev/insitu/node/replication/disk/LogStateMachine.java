package dev.insitu.node.replication.disk;

import dev.insitu.node.replication.ReplicaFeed;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * What Ratis takes for the state machine. The state is whatever the kept entries give, so a
 * snapshot has no content: it is a marker, naming the last entry that may be forgotten.
 */
@SuppressWarnings("NullAway.Init") // Ratis calls initialize first.
public final class LogStateMachine extends BaseStateMachine {
  private final LogFiles files;
  private final ReplicaFeed feed;
  private final LongSupplier trimBefore;
  private final Runnable onLeaderReady;
  private final Consumer<Throwable> onDiskFailure;
  private final Object leadership = new Object();

  private RaftServer.Division division;
  private volatile TermIndex marker;
  private volatile boolean paused;

  public LogStateMachine(
      LogFiles files,
      ReplicaFeed feed,
      LongSupplier trimBefore,
      Runnable onLeaderReady,
      Consumer<Throwable> onDiskFailure)
      throws IOException {
    this.files = files;
    this.feed = feed;
    this.trimBefore = trimBefore;
    this.onLeaderReady = onLeaderReady;
    this.onDiskFailure = onDiskFailure;
    this.marker = files.readMarker();
    setLastAppliedTermIndex(marker);
  }

  public TermIndex marker() {
    return marker;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    division = server.getDivision(group);
    feed.resumeAfter(marker.getIndex());
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return feed.apply(
            entry.getTerm(), entry.getIndex(), entry.getStateMachineLogEntry().getLogData())
        .thenApply(Message::valueOf);
  }

  @Override
  public void notifyLeaderReady() {
    synchronized (leadership) {
      DivisionInfo info = division.getInfo();
      if (info.isLeader() && info.isAlive()) {
        feed.lead(info.getCurrentTerm());
      }
    }
    onLeaderReady.run();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pending) {
    synchronized (leadership) {
      feed.lead(ReplicaFeed.NOT_LEADING);
    }
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    onDiskFailure.accept(cause);
  }

  /** Runs as part of each fsync of the log. Ratis syncs a new segment's content, not its name. */
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      files.syncSegmentNames();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return marker.getIndex() < 0 ? null : new FileListSnapshotInfo(List.of(), marker);
  }

  @Override
  public long takeSnapshot() throws IOException {
    long index = Math.min(trimBefore.getAsLong() - 1, getLastAppliedTermIndex().getIndex());
    TermIndex last = index > marker.getIndex() ? division.getRaftLog().getTermIndex(index) : null;
    return last != null && advanceMarker(last) ? index : RaftLog.INVALID_LOG_INDEX;
  }

  /** The leader names the index after its marker, with the marker's term. */
  @Override
  public CompletableFuture<TermIndex> notifyInstallSnapshotFromLeader(
      RoleInfoProto role, TermIndex afterMarker) {
    try {
      advanceMarker(TermIndex.valueOf(afterMarker.getTerm(), afterMarker.getIndex() - 1));
      return CompletableFuture.completedFuture(marker);
    } catch (IOException e) {
      onDiskFailure.accept(e);
      return CompletableFuture.failedFuture(e);
    }
  }

  private synchronized boolean advanceMarker(TermIndex last) throws IOException {
    if (last.getIndex() <= marker.getIndex()) {
      return false;
    }
    files.writeMarker(last);
    marker = last;
    return true;
  }

  @Override
  public void pause() {
    paused = true;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  @Override
  public void reinitialize() {
    setLastAppliedTermIndex(marker);
    feed.resumeAfter(marker.getIndex());
    paused = false;
  }
}
