package dev.insitu.node.replication;

import dev.insitu.node.replication.election.Standing;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;

/** The few things that we ask of this member's own Ratis server. */
public final class LocalServer {
  private static final long ADMIN_TIMEOUT_MS = 5000;

  private final RaftServer server;
  private final RaftServer.Division division;
  private final RaftGroupId group;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();

  LocalServer(RaftServer server, RaftGroupId group) throws IOException {
    this.server = server;
    this.division = server.getDivision(group);
    this.group = group;
  }

  boolean isRunning() {
    return division.getInfo().isAlive() && division.getRaftLog().isOpened();
  }

  public long term() {
    return division.getInfo().getCurrentTerm();
  }

  public boolean isFollower() {
    return division.getInfo().isFollower();
  }

  public boolean isLeader() {
    return division.getInfo().isLeader();
  }

  boolean isLeaderReady() {
    return division.getInfo().isLeaderReady();
  }

  Optional<String> leader() {
    return Optional.ofNullable(division.getInfo().getLeaderId()).map(RaftPeerId::toString);
  }

  public long roleAgeMs() {
    return division.getInfo().getRoleInfoProto().getRoleElapsedTimeMs();
  }

  /** Each follower with the time since it last answered, if this member leads. */
  public List<ServerRpcProto> followers() {
    return division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList();
  }

  public TermIndex lastEntry() {
    return Optional.ofNullable(division.getRaftLog().getLastEntryTermIndex())
        .or(
            () ->
                Optional.ofNullable(division.getStateMachine().getLatestSnapshot())
                    .map(SnapshotInfo::getTermIndex))
        .orElse(Standing.EMPTY_LOG);
  }

  public long flushedIndex() {
    return division.getRaftLog().getFlushIndex();
  }

  /** How many followers have written more than this member, if it leads. */
  public long followersAhead() {
    long[] matched = division.getInfo().getFollowerMatchIndices();
    long flushed = flushedIndex();
    return matched == null ? 0 : LongStream.of(matched).filter(index -> index > flushed).count();
  }

  public boolean hasUnflushedEntries() {
    return flushedIndex() + 1 < division.getRaftLog().getNextIndex();
  }

  /** Entries enter the log in the order of the calls. */
  CompletableFuture<ByteString> write(ByteString entry) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(server.getId())
            .setGroupId(group)
            .setCallId(calls.incrementAndGet())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(entry))
            .build();
    try {
      return ((RaftClientAsynchronousProtocol) division)
          .submitClientRequestAsync(request)
          .thenCompose(
              reply ->
                  reply.isSuccess()
                      ? CompletableFuture.completedFuture(reply.getMessage().getContent())
                      : CompletableFuture.failedFuture(
                          new IOException("the leader stepped down", reply.getException())));
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * Calls an election now, as if the last leader had handed over. Ratis declines if this member has
   * no entry of its current term, as after a failed election, and its own timer then takes over.
   */
  public void stand() throws IOException {
    server.startLeaderElection(
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(
                        leader().map(RaftPeerId::valueOf).orElse(server.getId()).toByteString())
                    .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(group)))
            .setLeaderLastEntry(lastEntry().toProto())
            .build());
  }

  public void stepDown() throws IOException {
    server.transferLeadershipAsync(
        new TransferLeadershipRequest(
            client, server.getId(), group, calls.incrementAndGet(), null, ADMIN_TIMEOUT_MS));
  }

  void requestSnapshot() {
    server.snapshotManagementAsync(
        SnapshotManagementRequest.newCreate(
            client, server.getId(), group, calls.incrementAndGet(), ADMIN_TIMEOUT_MS, 1));
  }
}
