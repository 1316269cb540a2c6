package dev.insitu.replication.jraft;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RaftServerService;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import dev.insitu.replication.disk.DamagedFileException;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.disk.LogStore;
import dev.insitu.replication.election.ElectionMonitor;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.peers.Peers;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Hands other members' calls to the library, and holds each request for a vote to the gate. */
final class IncomingCalls {
  private final Node node;
  private final RaftServerService raft;
  private final LogStore store;
  private final ElectionMonitor monitor;
  private final SnapshotInstaller installer;
  private final Consumer<Throwable> onFailure;
  private final Executor workers;
  private final Supplier<LogPosition> applied;
  private volatile boolean diverged;
  private volatile long committedIndex;
  private final AtomicBoolean servedSnapshot = new AtomicBoolean();

  /** Entries must reach the library in the order in which they were sent. */
  private final ExecutorService inOrder =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("log-follower", true));

  IncomingCalls(
      Node node,
      LogStore store,
      ElectionMonitor monitor,
      SnapshotInstaller installer,
      Supplier<LogPosition> applied,
      Executor workers,
      Consumer<Throwable> onFailure) {
    this.node = node;
    this.raft = (RaftServerService) node;
    this.store = store;
    this.monitor = monitor;
    this.installer = installer;
    this.applied = applied;
    this.workers = workers;
    this.onFailure = onFailure;
  }

  /** Does not block, though the library's handlers may wait for its lock or for the disk. */
  CompletableFuture<byte[]> serve(String caller, Call call, byte[] body) {
    if (monitor.isDiskStalled()) {
      return Peers.refuse("this member's disk has stalled");
    }
    if (call == Call.INSTALL_SNAPSHOT) {
      return CompletableFuture.completedFuture(body)
          .thenComposeAsync(order -> takeOrder(caller, order), workers);
    }
    RaftCall kind = RaftCall.of(call);
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    RpcRequestClosure done = new RpcRequestClosure(new Reply(answer));
    (call == Call.APPEND_ENTRIES ? inOrder : workers)
        .execute(
            () -> {
              try {
                Message request = kind.request().getParserForType().parseFrom(body);
                Message atOnce = handle(caller, request, done);
                if (atOnce != null) {
                  done.sendResponse(atOnce);
                }
              } catch (IOException | RuntimeException e) {
                answer.completeExceptionally(e);
              }
            });
    return answer;
  }

  private CompletableFuture<byte[]> takeOrder(String leader, byte[] body) {
    try {
      InstallSnapshotRequest order = InstallSnapshotRequest.parseFrom(body);
      LogPosition last = RaftCall.lastEntryOf(order);
      refuseOtherHistory(order.getTerm(), prefix -> prefix.conflictsWith(last));
      return installer.take(leader, order);
    } catch (IOException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }

  /** Has the library install the snapshot that the {@link SnapshotInstaller} has fetched. */
  static CompletableFuture<byte[]> install(Node node, InstallSnapshotRequest order) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    RpcRequestClosure done = new RpcRequestClosure(new Reply(answer));
    Message atOnce = ((RaftServerService) node).handleInstallSnapshot(order, done);
    if (atOnce != null) {
      done.sendResponse(atOnce);
    }
    return answer;
  }

  /** Returns null if the library will answer later. */
  private @Nullable Message handle(String caller, Message request, RpcRequestClosure done)
      throws IOException {
    if (request instanceof AppendEntriesRequest append) {
      return append(caller, append, done);
    } else if (request instanceof RequestVoteRequest vote) {
      return vote(vote);
    } else if (request instanceof GetFileRequest file) {
      // Only 0.8.0 fetches a snapshot so.
      onSnapshotServed();
      if (file.getOffset() == 0) {
        checkBeforeSending(file.getFilename());
      }
      return FileService.getInstance().handleGetFile(file, done);
    } else if (!monitor.mayStand(store.last())) {
      throw new IOException("this member may not stand");
    }
    monitor.voted();
    return raft.handleTimeoutNowRequest((TimeoutNowRequest) request, done);
  }

  private @Nullable Message append(
      String leader, AppendEntriesRequest brief, RpcRequestClosure done) throws IOException {
    refuseOtherHistory(brief.getTerm(), prefix -> prefix.conflictsWith(brief));
    var request =
        new CommittedPrefix(store.snapshot())
            .skipIn(brief).toBuilder().setServerId(RaftNode.idOf(leader).toString()).build();
    if (request.getTerm() >= store.term()) {
      monitor.heardLeader(leader, request.getTerm());
      committedIndex = request.getCommittedIndex();
    }
    Message answer = raft.handleAppendEntriesRequest(request, done);
    // The library keeps entries in memory until they are applied, and refuses more at our limit.
    // A restarted leader commits nothing until a majority has its whole log, so if this member is
    // far behind, neither can go on. Reopening the log empties the memory and keeps the files.
    if (answer instanceof ErrorResponse refusal
        && refusal.getErrorCode() == RaftError.EBUSY.getNumber()
        && request.getCommittedIndex() <= node.getLastAppliedLogIndex()
        && store.log.last().index() >= request.getPrevLogIndex()) {
      onFailure.accept(new IOException("it holds too many entries that are not yet committed"));
    }
    return answer;
  }

  private void refuseOtherHistory(long leadersTerm, Predicate<CommittedPrefix> conflict)
      throws IOException {
    // The term is read last, so that it is no older than the leader who committed that entry.
    if (conflict.test(new CommittedPrefix(applied.get())) && leadersTerm >= store.term()) {
      diverged = true;
    }
    if (diverged) {
      throw new IOException("this member has applied entries that its group has lost");
    }
  }

  /** As a leader has last told this member. */
  long committedIndex() {
    return committedIndex;
  }

  boolean hasDiverged() {
    return diverged;
  }

  private Message vote(RequestVoteRequest request) throws IOException {
    if (!monitor.mayVoteFor(RaftCall.lastEntryOf(request))) {
      throw new IOException("this member may have forgotten entries that the candidate lacks");
    }
    if (request.getPreVote()) {
      return raft.handlePreVoteRequest(request);
    }
    Message answer = raft.handleRequestVoteRequest(request);
    if (answer instanceof RequestVoteResponse response && response.getGranted()) {
      monitor.voted();
    }
    return answer;
  }

  /** Has the library call an election, as if the leader of that term had handed over. */
  void stand(long term) {
    var request = TimeoutNowRequest.newBuilder().setGroupId("").setServerId("").setPeerId("");
    RpcRequestClosure nobody = new RpcRequestClosure(new Reply(new CompletableFuture<>()));
    inOrder.execute(() -> raft.handleTimeoutNowRequest(request.setTerm(term).build(), nobody));
  }

  /** The receiver would refuse a damaged file, but this member must learn of the damage too. */
  private void checkBeforeSending(String name) throws IOException {
    LatestSnapshot latest = new LatestSnapshot(store.folder);
    try {
      latest.check(latest.folder().resolve(name));
    } catch (DamagedFileException damage) {
      onFailure.accept(damage);
      throw damage;
    }
  }

  void onSnapshotServed() {
    servedSnapshot.set(true);
  }

  /** Whether another member has fetched part of a snapshot since this was last asked. */
  boolean takeServedSnapshot() {
    return servedSnapshot.getAndSet(false);
  }

  void close() {
    inOrder.shutdown();
  }

  private record Reply(CompletableFuture<byte[]> answer) implements RpcContext {
    @Override
    public void sendResponse(Object response) {
      if (response instanceof ErrorResponse error) {
        answer.completeExceptionally(new IOException(error.getErrorMsg()));
      } else {
        answer.complete(((Message) response).toByteArray());
      }
    }

    @Override
    public Connection getConnection() {
      throw new UnsupportedOperationException("only the library's own server asks for it");
    }

    @Override
    public String getRemoteAddress() {
      return "";
    }
  }
}
