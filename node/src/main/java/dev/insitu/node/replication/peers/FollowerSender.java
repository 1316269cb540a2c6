package dev.insitu.node.replication.peers;

import dev.insitu.node.replication.LogSettings;
import dev.insitu.node.replication.disk.LogStateMachine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;

/**
 * Carries the leader's log to one follower, and reports to Ratis what the follower confirms. One
 * thread owns all of its state. It stands in for Ratis's gRPC appender, which rewinds again for
 * every refusal of a request that was already under way, and then may never catch up.
 */
public final class FollowerSender extends LogAppenderBase {
  private static final long RETRY_AFTER_MS = 50;

  private record Batch(long callId, long firstIndex) {}

  private final LogSettings settings;
  private final Peers peers;
  private final Consumer<Throwable> onFailure;
  private final Deque<Batch> unconfirmed = new ArrayDeque<>();
  private volatile long nextCallId;
  private long rewoundAtCallId;
  private long announcedCommit = RaftLog.INVALID_LOG_INDEX;

  /** Whether it is known where the follower's log ends. Until then, one batch goes at a time. */
  private boolean inStep;

  public FollowerSender(
      RaftServer.Division server,
      LeaderState leader,
      FollowerInfo follower,
      LogSettings settings,
      Peers peers,
      Consumer<Throwable> onFailure) {
    super(server, leader, follower);
    this.settings = settings;
    this.peers = peers;
    this.onFailure = onFailure;
  }

  @Override
  public void run() throws InterruptedException {
    String name = getFollowerId().toString();
    while (isRunning()) {
      if (peers.isConnected(name)) {
        try (AppendStream stream = new AppendStream(peers.stub(name), this::notifyLogAppender)) {
          serve(stream);
        } catch (RaftLogIOException | RuntimeException e) {
          if (isRunning()) {
            onFailure.accept(e);
          }
        }
        rewindTo(unconfirmed.isEmpty() ? nextIndex() : unconfirmed.peek().firstIndex());
      }
      Thread.sleep(RETRY_AFTER_MS);
    }
  }

  private void serve(AppendStream stream) throws RaftLogIOException, InterruptedException {
    while (isRunning() && !stream.hasEnded()) {
      stream.takeReplies(this::onReply);
      long next = nextIndex();
      TermIndex previous = entryBefore(next);
      boolean trimmed = (previous == null && next > 0) || next < getRaftLog().getStartIndex();
      // A follower that takes a marker drops the writes it has queued, and never answers them.
      if (trimmed && unconfirmed.isEmpty()) {
        if (!sendMarker()) {
          return;
        }
      } else if (!trimmed && hasAppendEntries() && unconfirmed.size() < window()) {
        sendEntries(stream, next, previous);
      } else if (owesCommit() || untilHeartbeatMs() <= 0) {
        // A follower must not compare with an entry that it may still be writing.
        send(stream, List.of(), unconfirmed.isEmpty() ? previous : null);
      } else {
        getEventAwaitForSignal().await(untilHeartbeatMs(), TimeUnit.MILLISECONDS);
      }
    }
  }

  private int window() {
    return inStep ? settings.profile().batchesInFlight : 1;
  }

  /** Counted from the last send, not the last reply, so that distance does not widen the gaps. */
  private long untilHeartbeatMs() {
    return settings.profile().heartbeatMs - getFollower().getLastRpcSendTime().elapsedTimeMs();
  }

  private boolean owesCommit() {
    return settings.profile().announcesCommits
        && unconfirmed.isEmpty()
        && getRaftLog().getLastCommittedIndex() > announcedCommit;
  }

  private void sendEntries(AppendStream stream, long first, @Nullable TermIndex previous)
      throws RaftLogIOException {
    List<LogEntryProto> entries = new ArrayList<>();
    for (long bytes = 0; bytes < settings.profile().batchBytes; ) {
      LogEntryProto entry = read(first + entries.size());
      if (entry == null) {
        break;
      }
      entries.add(entry);
      bytes += entry.getSerializedSize();
    }
    if (!entries.isEmpty()) {
      unconfirmed.add(new Batch(nextCallId, first));
      getFollower().increaseNextIndex(first + entries.size());
      send(stream, entries, previous);
    }
  }

  private @Nullable LogEntryProto read(long index) throws RaftLogIOException {
    try {
      return getRaftLog().get(index);
    } catch (RaftLogIOException e) {
      if (index < getRaftLog().getStartIndex()) {
        return null;
      }
      throw e;
    }
  }

  private void send(
      AppendStream stream, List<LogEntryProto> entries, @Nullable TermIndex previous) {
    AppendEntriesRequestProto.Builder request =
        getLeaderState()
            .newAppendEntriesRequestProto(getFollower(), entries, previous, nextCallId++)
            .toBuilder()
            .clearCommitInfos();
    request.getServerRequestBuilder().clearReplyId();
    if (settings.tls().isPresent()) {
      // The certificate already proves the group.
      request.getServerRequestBuilder().clearRaftGroupId();
    }
    if (previous == null) {
      // Ratis counts one entry too many here, and would commit one that it has not compared.
      request.setLeaderCommit(Math.min(request.getLeaderCommit(), entries.size() - 1));
    }
    announcedCommit = request.getLeaderCommit();
    getFollower().updateLastRpcSendTime(entries.isEmpty());
    stream.send(request.build());
  }

  private void onReply(AppendEntriesReplyProto reply) {
    getFollower().updateLastRpcResponseTime();
    long callId = reply.getServerReply().getCallId();
    if (callId < rewoundAtCallId) {
      return;
    }
    switch (reply.getResult()) {
      case SUCCESS -> {
        if (unconfirmed.removeIf(batch -> batch.callId() == callId)) {
          inStep = true;
          getFollower().updateMatchIndex(reply.getMatchIndex());
          getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
      }
      case INCONSISTENCY -> rewindTo(Math.min(reply.getNextIndex(), getRaftLog().getNextIndex()));
      default -> onFollowerTerm(reply.getTerm());
    }
  }

  /**
   * Unlike the inherited method, takes no lock. A leader that steps down holds the server's while
   * it waits for this thread to end, and would neither vote nor follow for the 5 s that it waits.
   */
  @Override
  public boolean onFollowerTerm(long term) {
    return getLeaderState().onFollowerTerm(getFollower(), term);
  }

  private void rewindTo(long index) {
    if (index <= getFollower().getMatchIndex()) {
      // The follower has lost what it confirmed. Only this call can lower Ratis's record of that.
      getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
    }
    getFollower().setNextIndex(index);
    unconfirmed.clear();
    rewoundAtCallId = nextCallId;
    inStep = false;
  }

  /** Names the index after the marker, with the marker's term, so that the follower can copy it. */
  private boolean sendMarker() throws InterruptedException {
    TermIndex marker = marker();
    Optional<InstallSnapshotReplyProto> reply =
        peers.sendMarker(
            newInstallSnapshotNotificationRequest(
                TermIndex.valueOf(marker.getTerm(), marker.getIndex() + 1)));
    if (reply.filter(InstallSnapshotReplyProto::hasSnapshotIndex).isEmpty()) {
      reply.ifPresent(refusal -> onFollowerTerm(refusal.getTerm()));
      return false;
    }
    getFollower().updateLastRpcResponseTime();
    rewindTo(reply.get().getSnapshotIndex() + 1);
    return true;
  }

  private @Nullable TermIndex entryBefore(long index) {
    if (index == 0) {
      return null;
    }
    TermIndex marker = marker();
    return marker.getIndex() == index - 1 ? marker : getRaftLog().getTermIndex(index - 1);
  }

  private TermIndex marker() {
    return ((LogStateMachine) getServer().getStateMachine()).marker();
  }

  private long nextIndex() {
    return getFollower().getNextIndex();
  }

  @Override
  public long getCallId() {
    return nextCallId;
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return Comparator.naturalOrder();
  }
}
