package dev.insitu.replication.jraft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.insitu.replication.LogSettings;
import dev.insitu.replication.Uptime;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.election.ElectionMonitor;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.peers.Peers;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Carries the library's calls over {@link Peers}, unless this member may not make them. */
@SuppressWarnings("NullAway.Init") // The library calls init first.
final class OutgoingCalls implements RpcClient {
  /** The library makes its client through a global factory, and then hands it a node's options. */
  static final class Options extends NodeOptions {
    private final LogSettings settings;
    private final Peers peers;
    private final ElectionMonitor monitor;

    Options(LogSettings settings, Peers peers, ElectionMonitor monitor) {
      this.settings = settings;
      this.peers = peers;
      this.monitor = monitor;
    }
  }

  private final Uptime clock = new Uptime();
  private final Map<String, Long> appendedAtMs = new ConcurrentHashMap<>();
  private Options node;

  @Override
  public boolean init(RpcOptions options) {
    node = (Options) options;
    return true;
  }

  @Override
  public void invokeAsync(
      Endpoint to, Object request, InvokeContext context, InvokeCallback callback, long timeoutMs) {
    RaftCall kind = RaftCall.of((Message) request);
    send(to.getIp(), kind, (Message) request, timeoutMs)
        .thenApply(bytes -> parse(kind, bytes))
        .whenCompleteAsync(callback::complete, callback.executor());
  }

  private CompletableFuture<byte[]> send(
      String member, RaftCall kind, Message request, long timeoutMs) {
    if (request instanceof RequestVoteRequest vote
        && !node.monitor.mayStand(RaftCall.lastEntryOf(vote))) {
      return Peers.refuse("this member may not stand");
    }
    if (!(request instanceof AppendEntriesRequest append)) {
      return call(member, kind, request, timeoutMs);
    }
    // A leader that can't serve falls silent, and is replaced like one that has died.
    if (node.monitor.isStalled()) {
      return Peers.refuse("this member has stalled");
    }
    if (node.settings.profile().savesBytes && append.getEntriesCount() == 0 && !append.hasData()) {
      CompletableFuture<Void> idle = new CompletableFuture<>();
      completeWhenIdle(member, idle);
      return idle.thenCompose(now -> append(member, append, timeoutMs));
    }
    return append(member, append, timeoutMs);
  }

  /**
   * The library times each heartbeat from the answer to the last, and sends it even between
   * entries. Holding it until the link has been idle gives the same rate at any distance.
   */
  private void completeWhenIdle(String member, CompletableFuture<Void> idle) {
    long dueMs = appendedAtMs.getOrDefault(member, 0L) + node.settings.profile().heartbeatMs;
    if (dueMs > clock.nowMs()) {
      node.peers.schedule(() -> completeWhenIdle(member, idle), dueMs - clock.nowMs());
    } else {
      idle.complete(null);
    }
  }

  private CompletableFuture<byte[]> append(
      String member, AppendEntriesRequest append, long timeoutMs) {
    int count = append.getEntriesCount();
    if (count > 0) {
      long term = append.getEntries(count - 1).getTerm();
      node.monitor.sending(new LogPosition(term, append.getPrevLogIndex() + count));
    }
    appendedAtMs.put(member, clock.nowMs());
    // The connection already says whose message this is.
    Message brief = append.toBuilder().setGroupId("").setServerId("").setPeerId("").build();
    return call(member, RaftCall.of(Call.APPEND_ENTRIES), brief, timeoutMs);
  }

  private CompletableFuture<byte[]> call(
      String member, RaftCall kind, Message request, long timeoutMs) {
    return node.peers
        .call(member, kind.call(), request.toByteArray())
        .orTimeout(timeoutMs, TimeUnit.MILLISECONDS);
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
