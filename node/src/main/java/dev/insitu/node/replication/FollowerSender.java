package dev.insitu.node.replication;

import java.util.function.Consumer;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;

/** Ratis's sender to one follower, taught our heartbeat, markers, and that followers can forget. */
final class FollowerSender extends GrpcLogAppender {
  private final LogSettings settings;
  private final Consumer<Throwable> onUnreadableLog;

  /** Keeps a rewind from falling between the reads that build one request. */
  private final Object position = new Object();

  private volatile long announcedCommit = RaftLog.INVALID_LOG_INDEX;

  FollowerSender(
      RaftServer.Division server,
      LeaderState leader,
      FollowerInfo follower,
      LogSettings settings,
      Consumer<Throwable> onUnreadableLog) {
    super(server, leader, follower);
    this.settings = settings;
    this.onUnreadableLog = onUnreadableLog;
  }

  @Override
  public GrpcServicesImpl getServerRpc() {
    return ((Transport) getServer().getRaftServer().getServerRpc()).grpc();
  }

  /** Counted from the last send, not the last reply, so that distance does not widen the gaps. */
  @Override
  public long getHeartbeatWaitTimeMs() {
    return owesCommit()
        ? 0
        : settings.profile().heartbeatMs - getFollower().getLastRpcSendTime().elapsedTimeMs();
  }

  private boolean owesCommit() {
    return settings.profile().announcesCommits
        && getRaftLog().getLastCommittedIndex() > announcedCommit
        && !hasPendingDataRequests()
        && !hasAppendEntries();
  }

  @Override
  public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
      throws RaftLogIOException {
    synchronized (position) {
      boolean beyondReach = rewindIfBeyondReach();
      long committed = getRaftLog().getLastCommittedIndex();
      AppendEntriesRequestProto request;
      try {
        request = super.newAppendEntriesRequest(callId, heartbeat || beyondReach);
      } catch (RaftLogIOException e) {
        // A trim may have overtaken the read. Otherwise the disk is at fault.
        if (!rewindIfBeyondReach()) {
          onUnreadableLog.accept(e);
        }
        return null;
      }
      if (request == null) {
        return null;
      }
      if (request.hasPreviousLog() || request.getEntriesCount() > 0) {
        announcedCommit = request.getEntriesCount() == 0 ? committed : request.getLeaderCommit();
      }
      return tidy(request);
    }
  }

  /**
   * Entries can only be sent along with the term of the one before them. If that is trimmed away,
   * this steps before the start of the log, where Ratis turns to the marker.
   */
  private boolean rewindIfBeyondReach() {
    long next = getFollower().getNextIndex();
    long start = getRaftLog().getStartIndex();
    if (start <= 0 || next > start || next == marker().getIndex() + 1) {
      return false;
    }
    getFollower().setNextIndex(Math.min(next, start - 1));
    return true;
  }

  private AppendEntriesRequestProto tidy(AppendEntriesRequestProto request) {
    AppendEntriesRequestProto.Builder brief = request.toBuilder().clearCommitInfos();
    brief.getServerRequestBuilder().clearReplyId();
    if (settings.tls().isPresent()) {
      // The certificate already proves the group.
      brief.getServerRequestBuilder().clearRaftGroupId();
    }
    if (!request.hasPreviousLog()) {
      // Ratis counts one entry too many here, and would commit one that it has not compared.
      brief.setLeaderCommit(Math.min(request.getLeaderCommit(), request.getEntriesCount() - 1));
    }
    return brief.build();
  }

  /** Ratis never goes back behind what a follower once confirmed, but its disk may have. */
  @Override
  protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
    synchronized (position) {
      if (replyNextIndex <= getFollower().getMatchIndex()) {
        getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        getFollower().setNextIndex(replyNextIndex);
      }
      return super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
    }
  }

  /** Names the index after the marker, with the marker's term, so that the follower can copy it. */
  @Override
  public InstallSnapshotRequestProto newInstallSnapshotNotificationRequest(TermIndex firstInLog) {
    TermIndex marker = marker();
    return super.newInstallSnapshotNotificationRequest(
        TermIndex.valueOf(marker.getTerm(), marker.getIndex() + 1));
  }

  private TermIndex marker() {
    return ((LogStateMachine) getServer().getStateMachine()).marker();
  }
}
