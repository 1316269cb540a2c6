package dev.insitu.node.replication.peers;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.util.function.CheckedFunction;

/** Ratis's gRPC server. What this member sends goes by {@link Peers}, not by Ratis's clients. */
public record Transport(
    GrpcServicesImpl grpc,
    dev.insitu.node.replication.LogSettings settings,
    CheckedFunction<RequestVoteRequestProto, RequestVoteReplyProto, IOException> canvass)
    implements RaftServerRpc {

  /** Ratis makes one of these by name, and asks it for the factory that we left in its care. */
  public static final class Type implements RpcType {
    private static final String FACTORY = "insitu.factory";

    public static Parameters using(ServerFactory factory) {
      Parameters parameters = new Parameters();
      parameters.put(FACTORY, factory, ServerFactory.class);
      return parameters;
    }

    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(FACTORY, ServerFactory.class);
    }
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    return canvass.apply(request);
  }

  /** Members are dialled by the local settings alone. */
  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {
    grpc.addRaftPeers(
        settings.others().stream()
            .map(
                name ->
                    RaftPeer.newBuilder()
                        .setId(name)
                        .setAddress(settings.addressOf(name).resolve())
                        .build())
            .toList());
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("FollowerSender streams the entries");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return grpc.installSnapshot(request);
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(
      StartLeaderElectionRequestProto request) {
    throw new UnsupportedOperationException("no leader names its successor");
  }

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {
    grpc.handleException(peer, failure, reconnect);
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return grpc.getInetSocketAddress();
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public void start() throws IOException {
    grpc.start();
  }

  @Override
  public void close() throws IOException {
    grpc.close();
  }
}
