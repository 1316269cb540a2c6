package dev.insitu.node.replication.peers;

import dev.insitu.node.replication.election.VoteGate;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/** Stands between the network and Ratis, and holds every Raft message to the {@link VoteGate}. */
public final class Gatekeeper {
  private final RaftServer server;
  private final RaftGroupId group;
  private final VoteGate gate;
  private final Consumer<String> onHeard;

  /**
   * Guards this server.
   *
   * @param onHeard told of each message from the leader, and of each candidate that gets a vote
   */
  public Gatekeeper(RaftServer server, RaftGroupId group, VoteGate gate, Consumer<String> onHeard) {
    this.server = server;
    this.group = group;
    this.gate = gate;
    this.onHeard = onHeard;
  }

  /** The server as the network is to see it. Only three of its many methods are guarded. */
  public RaftServer guardedServer() {
    return (RaftServer)
        Proxy.newProxyInstance(
            RaftServer.class.getClassLoader(),
            new Class<?>[] {RaftServer.class},
            (proxy, method, arguments) -> dispatch(method, arguments));
  }

  private Object dispatch(Method method, Object[] arguments) throws Throwable {
    try {
      return switch (method.getName()) {
        case "requestVote" -> vote((RequestVoteRequestProto) arguments[0]);
        case "appendEntriesAsync" -> append((AppendEntriesRequestProto) arguments[0]);
        case "installSnapshot" -> skipToMarker((InstallSnapshotRequestProto) arguments[0]);
        default -> method.invoke(server, arguments);
      };
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  /** This member's own candidacy counts its own vote, so it must pass the gate too. */
  public RequestVoteReplyProto canvass(
      RequestVoteRequestProto request, org.apache.ratis.server.RaftServerRpc peers, boolean fit)
      throws IOException {
    return fit && admits(request) ? peers.requestVote(request) : refusal(request);
  }

  private RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
    if (!admits(request)) {
      return refusal(request);
    }
    RequestVoteReplyProto reply = server.requestVote(request);
    if (reply.getServerReply().getSuccess() && !request.getPreVote()) {
      onHeard.accept(request.getServerRequest().getRequestorId().toStringUtf8());
    }
    // Ratis ignores the vote of an empty log, which would strand a pair with one disk replaced.
    return reply.toBuilder().clearLastEntry().build();
  }

  private boolean admits(RequestVoteRequestProto request) {
    long term = request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
    return gate.admitsCandidate(term, TermIndex.valueOf(request.getCandidateLastEntry()));
  }

  private RequestVoteReplyProto refusal(RequestVoteRequestProto request) {
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder().setReplyId(request.getServerRequest().getReplyId()))
        .setTerm(gate.termFloor())
        .build();
  }

  private CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request)
      throws IOException {
    RaftRpcRequestProto header = request.getServerRequest();
    if (!admitsLeader(request.getLeaderTerm())) {
      return CompletableFuture.completedFuture(
          AppendEntriesReplyProto.newBuilder()
              .setServerReply(RaftRpcReplyProto.newBuilder().setCallId(header.getCallId()))
              .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
              .setTerm(gate.termFloor())
              .setIsHearbeat(request.getEntriesCount() == 0)
              .build());
    }
    RaftServer.Division division = server.getDivision(group);
    boolean current = request.getLeaderTerm() >= division.getInfo().getCurrentTerm();
    CompletableFuture<AppendEntriesReplyProto> reply = server.appendEntriesAsync(request);
    if (current) {
      onHeard.accept(header.getRequestorId().toStringUtf8());
    }
    return reply;
  }

  private InstallSnapshotReplyProto skipToMarker(InstallSnapshotRequestProto request)
      throws IOException {
    if (!admitsLeader(request.getLeaderTerm())) {
      throw new IOException("a later term has begun");
    }
    return server.installSnapshot(request);
  }

  private boolean admitsLeader(long term) throws IOException {
    if (!gate.knowsTermFloor()) {
      throw new IOException("this member has yet to hear from the others");
    }
    return term >= gate.termFloor();
  }
}
