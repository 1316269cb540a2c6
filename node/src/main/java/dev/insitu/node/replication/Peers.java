package dev.insitu.node.replication;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.BytesValue;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;
import org.apache.ratis.thirdparty.io.grpc.Context;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.util.PeerProxyMap;

/** One connection to each other member, kept open so that no election waits for a handshake. */
final class Peers {
  /** A connection that has been mute this long is given up, as TCP may take minutes to recover. */
  static final long REDIAL_AFTER_MS = 4000;

  private static final long KEEP_CONNECTED_EVERY_MS = 500;
  private static final long STANDING_TIMEOUT_MS = 2000;
  private static final long APPEND_TIMEOUT_MS = 10_000;

  /** Short of Ratis's timeout, after which a called election would repeat with no pre-vote. */
  private static final long VOTE_TIMEOUT_MS = RatisOptions.BACKSTOP_MIN_MS - 100;

  private final LogSettings settings;
  private final PeerProxyMap<?> clients;
  private final Uptime clock = new Uptime();
  private final Map<String, Long> dialledAtMs = new ConcurrentHashMap<>();
  private long checkedAtMs;

  Peers(LogSettings settings, GrpcServicesImpl grpc) {
    this.settings = settings;
    this.clients = grpc.getProxies();
    for (String name : settings.others()) {
      String target = MemberResolver.target(name, settings.members().get(name));
      clients.addRaftPeers(RaftPeer.newBuilder().setId(name).setAddress(target).build());
    }
  }

  /** Left alone, gRPC connects on first use and waits up to two minutes after a failure. */
  void keepConnected() throws IOException {
    if (clock.nowMs() - checkedAtMs < KEEP_CONNECTED_EVERY_MS) {
      return;
    }
    checkedAtMs = clock.nowMs();
    for (String name : settings.others()) {
      if (channel(name).getState(true) == ConnectivityState.TRANSIENT_FAILURE) {
        redial(name, KEEP_CONNECTED_EVERY_MS);
      }
    }
  }

  boolean isConnected(String name) {
    try {
      return channel(name).getState(true) == ConnectivityState.READY;
    } catch (IOException closed) {
      return false;
    }
  }

  void redial(String name) {
    redial(name, REDIAL_AFTER_MS);
  }

  private synchronized void redial(String name, long minimumAgeMs) {
    if (clock.nowMs() - dialledAtMs.getOrDefault(name, 0L) < minimumAgeMs) {
      return;
    }
    dialledAtMs.put(name, clock.nowMs());
    try {
      channel(name).shutdownNow();
      clients.resetProxy(RaftPeerId.valueOf(name));
      channel(name).getState(true);
    } catch (IOException closed) {
      // This member is stopping, and needs no connection.
    }
  }

  /** A starting member names itself, so that the others can replace dead connections to it. */
  CompletableFuture<Standing> askStanding(String name, boolean starting) {
    ByteString caller = ByteString.copyFromUtf8(starting ? settings.self() : "");
    return call(name, PeerService.STANDING, caller, STANDING_TIMEOUT_MS)
        .whenComplete(
            (answer, failure) -> {
              if (failure != null
                  && Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED) {
                redial(name);
              }
            })
        .thenApply(Standing::decode);
  }

  CompletableFuture<ByteString> forward(String leader, ByteString entry) {
    return call(leader, PeerService.APPEND, entry, APPEND_TIMEOUT_MS);
  }

  RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    return RaftServerProtocolServiceGrpc.newBlockingStub(
            channel(request.getServerRequest().getReplyId().toStringUtf8()))
        .withDeadlineAfter(VOTE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .requestVote(request);
  }

  /** Ends all calls at once, where Ratis would wait seconds for each peer that is paused. */
  void hangUp() {
    for (String name : settings.others()) {
      try {
        channel(name).shutdownNow();
      } catch (IOException closed) {
        // Nothing is left to end.
      }
    }
  }

  private CompletableFuture<ByteString> call(
      String name, MethodDescriptor<BytesValue, BytesValue> method, ByteString body, long limitMs) {
    Answer answer = new Answer();
    // A call made while serving another must not be cancelled when that one ends.
    Context served = Context.ROOT.attach();
    try {
      CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(limitMs, TimeUnit.MILLISECONDS);
      ClientCalls.asyncUnaryCall(
          channel(name).newCall(method, options), BytesValue.of(body), answer);
    } catch (IOException closed) {
      answer.onError(closed);
    } finally {
      Context.ROOT.detach(served);
    }
    return answer.future;
  }

  /** Ratis offers no way to its channel, and it is that very connection which must be kept warm. */
  private ManagedChannel channel(String name) throws IOException {
    Object client = clients.getProxy(RaftPeerId.valueOf(name));
    try {
      Field channel = client.getClass().getDeclaredField("channel");
      channel.setAccessible(true);
      return (ManagedChannel) channel.get(client);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this version of Ratis keeps its channel elsewhere", e);
    }
  }

  private static final class Answer implements StreamObserver<BytesValue> {
    final CompletableFuture<ByteString> future = new CompletableFuture<>();

    @Override
    public void onNext(BytesValue value) {
      future.complete(value.getValue());
    }

    @Override
    public void onError(Throwable failure) {
      future.completeExceptionally(failure);
    }

    @Override
    public void onCompleted() {}
  }
}
