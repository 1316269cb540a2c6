package dev.insitu.node.replication;

import dev.insitu.node.replication.disk.LogFiles;
import dev.insitu.node.replication.disk.LogStateMachine;
import dev.insitu.node.replication.election.Standing;
import dev.insitu.node.replication.election.VoteGate;
import dev.insitu.node.replication.election.Watchdog;
import dev.insitu.node.replication.peers.Gatekeeper;
import dev.insitu.node.replication.peers.MutualTls;
import dev.insitu.node.replication.peers.PeerService;
import dev.insitu.node.replication.peers.Peers;
import dev.insitu.node.replication.peers.Transport;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.util.IOUtils;

/** One run of a Ratis server with all that we put around it, from its start to a close or fault. */
final class Member {
  private static final long TRIM_EVERY_MS = 5000;

  private final LogSettings settings;
  private final LogFiles files;
  private final ReplicaFeed feed;
  private final LongSupplier trimBefore;
  private final VoteGate gate;
  private final Optional<MutualTls> tls;
  private final Uptime clock = new Uptime();
  private final AtomicReference<Throwable> fault = new AtomicReference<>();

  private final LogStateMachine stateMachine;
  private final RaftServer ratis;
  private final LocalServer server;
  private final Peers peers;
  private final Watchdog watchdog;
  private final Appends appends;
  private final Barriers barriers;

  private CompletableFuture<Void> catchUp = CompletableFuture.completedFuture(null);
  private long nextTrimAtMs;

  Member(
      LogSettings settings,
      LogFiles files,
      ReplicaFeed feed,
      LongSupplier trimBefore,
      VoteGate gate)
      throws IOException {
    this.settings = settings;
    this.files = files;
    this.feed = feed;
    this.trimBefore = trimBefore;
    this.gate = gate;
    this.tls =
        settings.tls().isEmpty()
            ? Optional.empty()
            : Optional.of(MutualTls.load(settings.tls().get(), settings.members().keySet()));
    stateMachine = new LogStateMachine(files, feed, trimBefore, this::onLeaderReady, this::fail);
    ratis =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(settings.self()))
            .setGroup(groupWithoutAddresses())
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RatisOptions.of(settings, files.storage()))
            .setParameters(Transport.Type.using(new Wiring()))
            .setStateMachine(stateMachine)
            .setThreadGroup(new RatisThreads())
            .build();
    server = new LocalServer(ratis, files.group());
    peers = new Peers(settings, tls);
    watchdog = new Watchdog(settings, server, peers, gate, feed);
    appends = new Appends(settings.self(), server, peers);
    barriers = new Barriers(appends, feed);
  }

  private RaftGroup groupWithoutAddresses() {
    return RaftGroup.valueOf(
        files.group(),
        settings.members().keySet().stream()
            .map(name -> RaftPeer.newBuilder().setId(name).build())
            .toList());
  }

  void start() throws IOException {
    try {
      ratis.start();
      files.syncDirectories();
    } catch (IOException | RuntimeException e) {
      close();
      throw IOUtils.asIOException(e);
    }
  }

  /** Throws once this member cannot go on. */
  void tick() throws IOException {
    if (fault.get() != null) {
      throw IOUtils.asIOException(fault.get());
    }
    if (!server.isRunning()) {
      throw new IOException("the log can no longer be read or written");
    }
    peers.keepConnected();
    watchdog.tick();
    if (!gate.isOpen() && gate.knowsTermFloor() && catchUp.isDone()) {
      catchUp = barriers.await().thenRun(gate::open);
    }
    if (clock.nowMs() >= nextTrimAtMs
        && trimBefore.getAsLong() - 1 > stateMachine.marker().getIndex()) {
      nextTrimAtMs = clock.nowMs() + TRIM_EVERY_MS;
      server.requestSnapshot();
    }
  }

  CompletableFuture<ByteString> append(ByteString entry) {
    return appends.append(entry);
  }

  CompletableFuture<ByteString> appendAsLeader(ByteString entry) {
    return appends.appendInTerm(entry, feed.leadingTerm());
  }

  CompletableFuture<Void> barrier() {
    return barriers.await();
  }

  boolean isCaughtUp() {
    return gate.isOpen() && !isStalled();
  }

  boolean isStalled() {
    return watchdog.isStalled();
  }

  Optional<String> leader() {
    return server.leader();
  }

  long term() {
    return server.term();
  }

  void close() throws IOException {
    appends.close();
    peers.close();
    ratis.close();
    feed.lead(ReplicaFeed.NOT_LEADING);
  }

  private void fail(Throwable cause) {
    fault.compareAndSet(null, cause);
  }

  private void onLeaderReady() {
    appends.nudge();
  }

  private void onHeard(String leader) {
    watchdog.heard(leader);
    appends.nudge();
  }

  private Standing standingFor(String startingCaller) {
    if (settings.others().contains(startingCaller)) {
      // If its machine lost power, only using our old connection to it shows that it is dead.
      peers.askStanding(startingCaller, false);
    }
    return watchdog.standing();
  }

  /** Some of Ratis's threads end by throwing when their role does. Only a leader's are missed. */
  private final class RatisThreads extends ThreadGroup {
    RatisThreads() {
      super(settings.self());
    }

    @Override
    public void uncaughtException(Thread thread, Throwable cause) {
      if (server.isLeader()) {
        fail(cause);
      }
    }
  }

  /** Ratis calls on this to build its network side. */
  @SuppressWarnings("NullAway.Init")
  private final class Wiring implements ServerFactory {
    private GrpcServicesImpl grpc;

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer raftServer) {
      Gatekeeper gatekeeper = new Gatekeeper(raftServer, files.group(), gate, Member.this::onHeard);
      grpc =
          GrpcServicesImpl.newBuilder()
              .setServer(gatekeeper.guardedServer())
              .setCustomizer((builder, types) -> addOurService(builder))
              .setServerSslContextForClient(tls.map(MutualTls::client).orElse(null))
              .setServerSslContextForServer(tls.map(MutualTls::server).orElse(null))
              .build();
      return new Transport(
          grpc, settings, request -> gatekeeper.canvass(request, grpc, !watchdog.isStalled()));
    }

    private NettyServerBuilder addOurService(NettyServerBuilder builder) {
      tls.ifPresent(builder::intercept);
      return builder.addService(
          PeerService.serve(Member.this::standingFor, entry -> appends.appendForwarded(entry)));
    }

    @Override
    public LogAppender newLogAppender(
        RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
      return new GrpcLogAppender(division, leader, follower) {
        @Override
        public GrpcServicesImpl getServerRpc() {
          return grpc;
        }
      };
    }

    @Override
    public RpcType getRpcType() {
      return new Transport.Type();
    }
  }
}
