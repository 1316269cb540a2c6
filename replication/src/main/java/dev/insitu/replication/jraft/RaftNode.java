package dev.insitu.replication.jraft;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.RaftServiceFactory;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import dev.insitu.replication.ApplyQueue;
import dev.insitu.replication.LogSettings;
import dev.insitu.replication.RaftLog;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.disk.LogStore;
import dev.insitu.replication.election.ElectionMonitor;
import dev.insitu.replication.election.ElectionMonitor.Role;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.peers.Peers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** One run of a SOFAJRaft node. Only starting and closing it can block. */
public final class RaftNode {
  /** Stands for whatever term this member leads in. */
  public static final long ANY_TERM = -1;

  static {
    ProcessSetup.setProperties();
  }

  private final LogStore store;
  private final StateMachineBridge stateMachine;
  private final Followers followers;
  private final Node node;
  private final SnapshotInstaller installer;
  private final IncomingCalls incoming;
  private final AtomicBoolean savingSnapshot = new AtomicBoolean();

  /** Starts the node, which includes giving the latest snapshot to the replica. */
  public RaftNode(
      LogSettings settings,
      LogStore store,
      Peers peers,
      ElectionMonitor monitor,
      ApplyQueue queue,
      Executor workers,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.store = store;
    this.stateMachine = new StateMachineBridge(settings, store, queue, workers, onFailure);
    this.followers = new Followers(settings, peers, monitor, stateMachine::applied);
    stateMachine.onCommitted = followers::onProgress;
    NodeOptions options = new OutgoingCalls.Options(settings, peers, monitor, followers);
    options.setInitialConf(new Configuration(idsOf(settings)));
    options.setFsm(stateMachine);
    FetchedSnapshots snapshots = new FetchedSnapshots(settings, store.folder.snapshots());
    options.setServiceFactory(new StorageAdapter(store, snapshots, onFailure));
    options.setSnapshotUri(store.folder.snapshots().toString());
    configure(options, settings.profile());
    PeerId self = idOf(settings.self());
    NodeManager.getInstance().addAddress(self.getEndpoint());
    // The group's name stays in this process, where it only has to be unique.
    this.node = RaftServiceFactory.createRaftNode("run" + store.run, self);
    this.installer =
        new SnapshotInstaller(
            settings,
            store,
            peers,
            snapshots,
            this::appliedIndex,
            request -> IncomingCalls.install(node, request));
    this.incoming =
        new IncomingCalls(
            node, store, monitor, installer, stateMachine::applied, workers, onFailure);
    if (!node.init(options)) {
      node.shutdown(null);
      throw new IOException("the Raft library could not start from these files");
    }
    stateMachine.hasStarted = true;
  }

  private static void configure(NodeOptions options, LogSettings.Profile profile) {
    options.setElectionTimeoutMs(LogSettings.ELECTION_TIMEOUT_MS);
    options.setSnapshotIntervalSecs(0);
    // The unshared timers each wake a thread every millisecond.
    options.setSharedElectionTimer(true);
    options.setSharedVoteTimer(true);
    options.setSharedStepDownTimer(true);
    options.setSharedSnapshotTimer(true);
    options.setTimerPoolSize(1);
    options.setRpcProcessorThreadPoolSize(3);
    RaftOptions raft = options.getRaftOptions();
    // Where heartbeats are held back to save bytes, the library need only be early enough.
    raft.setElectionHeartbeatFactor(
        (int) (LogSettings.ELECTION_TIMEOUT_MS / LogSettings.Profile.LOCAL.heartbeatMs));
    raft.setMaxElectionDelayMs(LogSettings.ELECTION_TIMEOUT_MS / 2);
    raft.setSyncMeta(true);
    raft.setMaxBodySize(profile.batchBytes);
    raft.setMaxByteCountPerRpc(profile.batchBytes * profile.batchesInFlight);
    raft.setMaxReplicatorInflightMsgs(profile.batchesInFlight);
    raft.setMaxAppendBufferSize(RaftLog.MAX_ENTRY_BYTES);
    raft.setMaxLogsInMemoryBytes(RaftLog.MAX_IN_FLIGHT_BYTES + 2L * RaftLog.MAX_ENTRY_BYTES);
  }

  /** The library wants a host and a port, but only {@link Peers} knows where a member is. */
  static PeerId idOf(String member) {
    return new PeerId(member, 1);
  }

  static SnapshotMeta metaOf(LogSettings settings, LogPosition last) {
    return SnapshotMeta.newBuilder()
        .setLastIncludedIndex(last.index())
        .setLastIncludedTerm(last.term())
        .addAllPeers(idsOf(settings).stream().map(Object::toString).toList())
        .build();
  }

  private static List<PeerId> idsOf(LogSettings settings) {
    return settings.members().keySet().stream().sorted().map(RaftNode::idOf).toList();
  }

  public Role role() {
    return switch (node.getNodeState()) {
      case STATE_LEADER, STATE_TRANSFERRING -> Role.LEADER;
      case STATE_CANDIDATE -> Role.CANDIDATE;
      case STATE_FOLLOWER -> Role.FOLLOWER;
      default -> Role.NOT_STARTED;
    };
  }

  /** Fails unless this member leads in that term. Entries enter the log in the calls' order. */
  public CompletableFuture<byte[]> propose(byte[] entry, long term) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    try {
      node.apply(new Task(ByteBuffer.wrap(entry), new StateMachineBridge.Proposal(answer), term));
    } catch (RuntimeException stopping) {
      answer.completeExceptionally(new IOException(stopping.getMessage()));
    }
    return answer;
  }

  /** Tells the followers what this leader has applied, without waiting for the next entry. */
  public void announceCommit() {
    followers.announceCommit();
  }

  /** See {@link dev.insitu.replication.ReplicatedLog#spare}. */
  public void spare(Optional<String> member) {
    followers.spare(member);
  }

  /** See {@link dev.insitu.replication.ReplicatedLog#hasLaggard}. */
  public boolean hasLaggard() {
    return role() == Role.LEADER
        ? followers.mayLack(store.snapshot().index())
        : followers.isAnyAway();
  }

  /** Answers one of the library's own calls. */
  public CompletableFuture<byte[]> serve(String caller, Call call, byte[] body) {
    return incoming.serve(caller, call, body);
  }

  /**
   * Calls an election for the next term. If this member is not in that term yet, it only joins it.
   */
  public void stand(long term) {
    incoming.stand(term);
  }

  /** Has a follower call an election once it has every entry. It does nothing unless this leads. */
  public void handOver(String successor) {
    node.transferLeadershipTo(idOf(successor));
  }

  /** The last entry that was handed to the replica, all of which are committed. */
  public long appliedIndex() {
    return stateMachine.applied().index();
  }

  /** The same index, while a leader has said that later entries are committed. */
  public OptionalLong progress() {
    long applied = appliedIndex();
    return applied < incoming.committedIndex() ? OptionalLong.of(applied) : OptionalLong.empty();
  }

  /** Whether the leader's log lacks entries that were applied here, which Raft can't take back. */
  public boolean hasDiverged() {
    return incoming.hasDiverged();
  }

  /**
   * Moves the marker towards this index, if that entry is applied and on the disk, and no member is
   * fetching the last one.
   */
  public void trimBefore(long index) {
    long last = Math.min(index - 1, Math.min(appliedIndex() - 1, store.log.last().index()));
    long marker = store.snapshot().index();
    if (last == index - 1 && last > marker && !incoming.takeServedSnapshot()) {
      // The library trims only up to the snapshot before the latest, so it takes two in a row.
      snapshot(marker < last - 1 ? last - 1 : last);
    }
  }

  /**
   * Has the replica save its state, unless a snapshot is under way. It is also left out while
   * another member fetches one, who would otherwise find the entries after it trimmed, and start
   * over.
   */
  public void snapshot() {
    if (!incoming.takeServedSnapshot()) {
      snapshot(0);
    }
  }

  /** How far this member has come with a snapshot that it needs, if it needs one. */
  public Optional<String> fetchProgress() {
    return installer.progress();
  }

  /** Call it now and then while this member is caught up. */
  public void dropUnusedFiles() throws IOException {
    installer.dropUnusedFiles();
  }

  /** Another member is fetching the latest snapshot. */
  public void onSnapshotServed() {
    incoming.onSnapshotServed();
  }

  private void snapshot(long markerIndex) {
    if (savingSnapshot.compareAndSet(false, true)) {
      stateMachine.markerIndex = markerIndex;
      node.snapshot(
          status -> {
            if (status.isOk()) {
              store.onSnapshot(stateMachine.written);
            }
            savingSnapshot.set(false);
          });
    }
  }

  /** A leader first asks its best follower to take over. */
  public void shutDown() {
    node.shutdown(null);
  }

  public void awaitShutdown() throws InterruptedException {
    installer.close();
    incoming.close();
    node.join();
  }
}
