package dev.insitu.replication.jraft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.insitu.replication.LogSettings;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.election.ElectionMonitor;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.peers.Peers;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Carries the library's calls over {@link Peers}, unless this member may not make them. */
@SuppressWarnings("NullAway.Init") // The library calls init first.
final class OutgoingCalls implements RpcClient {
  /** The library makes its client through a global factory, and then hands it a node's options. */
  static final class Options extends NodeOptions {
    private final LogSettings settings;
    private final Peers peers;
    private final ElectionMonitor monitor;
    private final Followers followers;

    Options(LogSettings settings, Peers peers, ElectionMonitor monitor, Followers followers) {
      this.settings = settings;
      this.peers = peers;
      this.monitor = monitor;
      this.followers = followers;
    }

    /** No read relies on this lease. It only says when a leader that hears nobody steps down. */
    @Override
    public int getLeaderLeaseTimeoutMs() {
      return settings.profile().leaseMs();
    }
  }

  private Options node;

  @Override
  public boolean init(RpcOptions options) {
    node = (Options) options;
    return true;
  }

  @Override
  public void invokeAsync(
      Endpoint to, Object request, InvokeContext context, InvokeCallback callback, long timeoutMs) {
    send(to.getIp(), (Message) request, timeoutMs)
        .whenCompleteAsync(callback::complete, callback.executor());
  }

  private CompletableFuture<Message> send(String member, Message request, long timeoutMs) {
    if (request instanceof RequestVoteRequest vote
        && !node.monitor.mayStand(RaftCall.lastEntryOf(vote))) {
      return Peers.refuse("this member may not stand");
    }
    if (!(request instanceof AppendEntriesRequest append)) {
      return call(member, request, timeoutMs);
    }
    // A leader that can't serve falls silent, and is replaced like one that has died.
    if (node.monitor.isStalled()) {
      return Peers.refuse("this member has stalled");
    }
    if (node.settings.profile() == LogSettings.Profile.WIDE) {
      Optional<AppendEntriesResponse> guess =
          node.followers.named(member).guessAnswer(append, node.monitor.recentLastEntryOf(member));
      if (guess.isPresent()) {
        return CompletableFuture.completedFuture(guess.get());
      }
    }
    if (node.settings.profile().savesBytes && Followers.isHeartbeat(append)) {
      CompletableFuture<Void> due = new CompletableFuture<>();
      Followers.Follower follower = node.followers.named(member);
      follower.completeWhenHeartbeatIsDue(due);
      return due.thenCompose(
          now ->
              follower.needsPulse()
                  ? pulse(member, append, timeoutMs)
                  : append(member, append, timeoutMs));
    }
    CompletableFuture<AppendEntriesRequest> due = new CompletableFuture<>();
    CompletableFuture<Message> answer = due.thenCompose(sent -> append(member, sent, timeoutMs));
    node.followers.pass(member, append, due::complete);
    return answer;
  }

  /** It can't tell of a commit, so a notice does that, behind the entries. */
  private CompletableFuture<Message> pulse(
      String member, AppendEntriesRequest heartbeat, long timeoutMs) {
    node.followers.named(member).announceCommit();
    Message pulse = brief(heartbeat).setPrevLogIndex(0).setPrevLogTerm(0).build();
    return call(member, Call.PULSE, pulse, timeoutMs);
  }

  /** The connection already says whose message this is. */
  private static AppendEntriesRequest.Builder brief(AppendEntriesRequest request) {
    return request.toBuilder().setGroupId("").setServerId("").setPeerId("");
  }

  private CompletableFuture<Message> append(
      String member, AppendEntriesRequest append, long timeoutMs) {
    int count = append.getEntriesCount();
    if (count > 0) {
      long term = append.getEntries(count - 1).getTerm();
      node.monitor.sending(new LogPosition(term, append.getPrevLogIndex() + count));
    }
    CompletableFuture<Message> call = call(member, brief(append).build(), timeoutMs);
    // Only now, or a notice could overtake the entries that it names.
    Followers.Follower follower = node.followers.named(member);
    long leftMs = follower.onSent(append);
    return call.whenComplete(
        (answer, failure) -> {
          follower.onDone(append, leftMs);
          if (answer instanceof AppendEntriesResponse response) {
            follower.onAnswer(append, leftMs, response);
            node.followers.onProgress();
          }
        });
  }

  private CompletableFuture<Message> call(String member, Message request, long timeoutMs) {
    return call(member, RaftCall.of(request).call(), request, timeoutMs);
  }

  private CompletableFuture<Message> call(
      String member, Call call, Message request, long timeoutMs) {
    RaftCall kind = RaftCall.of(request);
    return node.peers
        .call(member, call, request.toByteArray())
        .orTimeout(timeoutMs, TimeUnit.MILLISECONDS)
        .thenApply(bytes -> parse(kind, bytes));
  }

  private static Message parse(RaftCall kind, byte[] bytes) {
    try {
      return kind.response().getParserForType().parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Always true, so that the library never waits for a connection. Its calls fail instead. */
  @Override
  public boolean checkConnection(Endpoint endpoint) {
    return true;
  }

  @Override
  public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
    return true;
  }

  @Override
  public Object invokeSync(Endpoint to, Object request, InvokeContext context, long timeoutMs) {
    throw new UnsupportedOperationException("it is used only to open connections");
  }

  @Override
  public void closeConnection(Endpoint endpoint) {}

  @Override
  public void registerConnectEventListener(ReplicatorGroup replicators) {}

  @Override
  public void shutdown() {}
}
