package dev.insitu.node.replication.peers;

import dev.insitu.node.config.Address;
import dev.insitu.node.replication.LogSettings;
import dev.insitu.node.replication.RatisOptions;
import dev.insitu.node.replication.Uptime;
import dev.insitu.node.replication.election.Standing;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc.RaftServerProtocolServiceStub;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.BytesValue;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;
import org.apache.ratis.thirdparty.io.grpc.Context;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;

/** One connection to each other member, kept open so that no election waits for a handshake. */
public final class Peers {
  /** A connection that has been mute this long is given up, as TCP may take minutes to recover. */
  public static final long REDIAL_AFTER_MS = 4000;

  private static final long KEEP_CONNECTED_EVERY_MS = 250;
  private static final long QUESTION_TIMEOUT_MS = 2000;
  private static final long APPEND_TIMEOUT_MS = 10_000;

  /** Short of Ratis's timeout, after which a called election would repeat with no pre-vote. */
  private static final long VOTE_TIMEOUT_MS = RatisOptions.BACKSTOP_MIN_MS - 100;

  private record Line(Address address, ManagedChannel channel, long dialledAtMs) {}

  private final LogSettings settings;
  private final Optional<MutualTls> tls;
  private final Uptime clock = new Uptime();
  private final Map<String, Line> lines = new ConcurrentHashMap<>();
  private long checkedAtMs;
  private boolean closed;

  public Peers(LogSettings settings, Optional<MutualTls> tls) {
    this.settings = settings;
    this.tls = tls;
    settings.others().forEach(this::dial);
  }

  private void dial(String name) {
    Address address = settings.addressOf(name);
    NettyChannelBuilder builder =
        NettyChannelBuilder.forAddress(address.host(), address.port())
            // The certificate is held against the member's name, wherever the member is found.
            .overrideAuthority(name)
            .proxyDetector(target -> null)
            .disableRetry()
            // A fixed window also stops the pings by which gRPC would size it.
            .flowControlWindow(RatisOptions.FLOW_WINDOW.getSizeInt());
    tls.ifPresentOrElse(secure -> builder.sslContext(secure.client()), builder::usePlaintext);
    lines.put(name, new Line(address, builder.build(), clock.nowMs()));
  }

  /** Left alone, gRPC connects on first use and waits up to two minutes after a failure. */
  public void keepConnected() {
    if (clock.nowMs() - checkedAtMs >= KEEP_CONNECTED_EVERY_MS) {
      checkedAtMs = clock.nowMs();
      settings.others().forEach(this::followMove);
      for (Line line : lines.values()) {
        if (line.channel().getState(true) == ConnectivityState.TRANSIENT_FAILURE) {
          line.channel().resetConnectBackoff();
        }
      }
    }
  }

  private void followMove(String name) {
    if (!line(name).address().equals(settings.addressOf(name))) {
      redial(name);
    }
  }

  public boolean isConnected(String name) {
    return channel(name).getState(true) == ConnectivityState.READY;
  }

  public synchronized void redial(String name) {
    Line old = line(name);
    if (!closed && clock.nowMs() - old.dialledAtMs() >= REDIAL_AFTER_MS) {
      dial(name);
      old.channel().shutdownNow();
    }
  }

  /** A starting member names itself, so that the others can replace dead connections to it. */
  public CompletableFuture<Standing> askStanding(String name, boolean starting) {
    ByteString caller = ByteString.copyFromUtf8(starting ? settings.self() : "");
    return call(name, PeerService.STANDING, caller, QUESTION_TIMEOUT_MS)
        .whenComplete(
            (answer, failure) -> {
              if (failure != null
                  && Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED) {
                redial(name);
              }
            })
        .thenApply(Standing::decode);
  }

  public CompletableFuture<ByteString> forward(String leader, ByteString entry) {
    return call(leader, PeerService.APPEND, entry, APPEND_TIMEOUT_MS);
  }

  RaftServerProtocolServiceStub stub(String name) {
    return RaftServerProtocolServiceGrpc.newStub(channel(name));
  }

  RequestVoteReplyProto requestVote(RequestVoteRequestProto request) {
    return RaftServerProtocolServiceGrpc.newBlockingStub(
            channel(request.getServerRequest().getReplyId().toStringUtf8()))
        .withDeadlineAfter(VOTE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .requestVote(request);
  }

  Optional<InstallSnapshotReplyProto> sendMarker(InstallSnapshotRequestProto request)
      throws InterruptedException {
    Answer<InstallSnapshotReplyProto> answer = new Answer<>();
    StreamObserver<InstallSnapshotRequestProto> requests =
        stub(request.getServerRequest().getReplyId().toStringUtf8())
            .withDeadlineAfter(QUESTION_TIMEOUT_MS, TimeUnit.MILLISECONDS)
            .installSnapshot(answer);
    requests.onNext(request);
    requests.onCompleted();
    try {
      return Optional.of(answer.future.get());
    } catch (ExecutionException unreachable) {
      return Optional.empty();
    }
  }

  public synchronized void close() {
    closed = true;
    lines.values().forEach(line -> line.channel().shutdownNow());
  }

  private CompletableFuture<ByteString> call(
      String name, MethodDescriptor<BytesValue, BytesValue> method, ByteString body, long limitMs) {
    Answer<BytesValue> answer = new Answer<>();
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(limitMs, TimeUnit.MILLISECONDS);
    // A call made while serving another must not be cancelled when that one ends.
    Context.ROOT.run(
        () ->
            ClientCalls.asyncUnaryCall(
                channel(name).newCall(method, options), BytesValue.of(body), answer));
    return answer.future.thenApply(BytesValue::getValue);
  }

  private Line line(String name) {
    return Objects.requireNonNull(lines.get(name), name);
  }

  private ManagedChannel channel(String name) {
    return line(name).channel();
  }

  private static final class Answer<T> implements StreamObserver<T> {
    final CompletableFuture<T> future = new CompletableFuture<>();

    @Override
    public void onNext(T value) {
      future.complete(value);
    }

    @Override
    public void onError(Throwable failure) {
      future.completeExceptionally(failure);
    }

    @Override
    public void onCompleted() {
      onError(Status.UNKNOWN.asException());
    }
  }
}
