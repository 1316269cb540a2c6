package dev.insitu.replication;

import dev.insitu.replication.disk.DamagedFileException;
import dev.insitu.replication.disk.FileScrubber;
import dev.insitu.replication.disk.LogFolder;
import dev.insitu.replication.disk.LogIdentity;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.disk.LogStore;
import dev.insitu.replication.disk.Scrubber;
import dev.insitu.replication.election.ElectionMonitor;
import dev.insitu.replication.election.ElectionMonitor.Role;
import dev.insitu.replication.election.VoteGate;
import dev.insitu.replication.jraft.CompactFrameCodec;
import dev.insitu.replication.jraft.LatestSnapshot;
import dev.insitu.replication.jraft.RaftNode;
import dev.insitu.replication.jraft.SnapshotFiles;
import dev.insitu.replication.jraft.SnapshotServer;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.peers.Peers;
import dev.insitu.transport.LinkCounters;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a member, from its start to a close or a fault. It opens its files and answers the
 * others at once, but starts its Raft node only when the {@link VoteGate} allows.
 */
final class Member {
  private static final Logger LOG = LoggerFactory.getLogger(Member.class);
  private static final long MAINTAIN_EVERY_MS = 1000;

  final Appends appends;
  final Barriers barriers;
  final ElectionMonitor monitor;
  final VoteGate gate;
  private final LogSettings settings;
  private final ApplyQueue queue;
  private final LogStore store;
  private final Peers peers;
  private final Scrubber scrubber;
  private final SnapshotServer snapshotServer;
  private final FileScrubber snapshotScrubber;
  private final AtomicReference<Throwable> fault = new AtomicReference<>();

  /** It ends with this run, since the next may follow another log with the same indexes. */
  private final AtomicLong trimBefore = new AtomicLong();

  private final ExecutorService workers =
      Executors.newCachedThreadPool(new DefaultThreadFactory("log-worker", true));

  /** A transfer asks for many pieces at once, and a disk reads them best in their order. */
  private final ExecutorService reader =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("snapshot-reader", true));

  private volatile Optional<RaftNode> raft = Optional.empty();
  private CompletableFuture<Boolean> caughtUp = CompletableFuture.completedFuture(false);
  private CompletableFuture<Void> scrub = CompletableFuture.completedFuture(null);
  private OptionalLong restoredAt = OptionalLong.empty();
  private boolean looksLikeReboot;
  private boolean givesWay;
  private long unmaintainedMs;

  Member(
      LogSettings settings,
      LogFolder folder,
      ApplyQueue queue,
      VoteGate gate,
      LinkCounters counters)
      throws IOException {
    this.settings = settings;
    this.queue = queue;
    this.gate = gate;
    peers =
        new Peers(
            settings,
            workers,
            format -> new CompactFrameCodec(format, counters.byKind()),
            counters);
    try {
      store = openStore(folder);
    } catch (IOException e) {
      peers.close();
      throw e;
    }
    monitor = new ElectionMonitor(settings, store, peers, gate, queue::progress);
    appends = new Appends(settings, () -> raft, peers, monitor);
    barriers = new Barriers(appends, queue);
    scrubber =
        new Scrubber(store.log, () -> raft.map(RaftNode::appliedIndex).orElse(0L), this::fetch);
    LatestSnapshot latestSnapshot = new LatestSnapshot(folder);
    snapshotServer =
        new SnapshotServer(
            latestSnapshot, this::snapshot, () -> raft.ifPresent(RaftNode::onSnapshotServed));
    snapshotScrubber = new FileScrubber(latestSnapshot::replicaFiles, latestSnapshot::check);
    try {
      peers.setLogId(store.identity().id());
      peers.open(this::serve);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Dropping damaged files makes the disk an empty one, which the gate allows for. */
  private LogStore openStore(LogFolder folder) throws IOException {
    boolean hasPeers = !settings.others().isEmpty();
    folder.create();
    try {
      LogPosition snapshot = checkSnapshot(folder, hasPeers);
      LogStore opened = new LogStore(folder, snapshot, hasPeers, gate.isRestorable(), this::fail);
      if (opened.identity().id() == 0 && !opened.last().equals(LogPosition.NONE)) {
        opened.close();
        throw new DamagedFileException(folder.current(), "the log's identity is missing");
      }
      return opened;
    } catch (DamagedFileException damage) {
      if (!hasPeers) {
        throw damage;
      }
      LOG.error(
          "{}. Moving the log to {} and rebuilding it from the other members",
          damage.getMessage(),
          folder.damaged());
      folder.setAside();
      return new LogStore(folder, LogPosition.NONE, true, gate.isRestorable(), this::fail);
    }
  }

  /**
   * A damaged snapshot is mended from a peer, and nothing is dropped. So the log stays whole even
   * if the snapshots of most members are damaged at once.
   */
  private static LogPosition checkSnapshot(LogFolder folder, boolean hasPeers) throws IOException {
    try {
      return SnapshotFiles.checkLatest(folder);
    } catch (DamagedFileException damage) {
      throw hasPeers ? new DamagedSnapshotException(damage) : damage;
    }
  }

  /** Throws once this member cannot go on. */
  void tick(long pausedMs) throws IOException {
    if (fault.get() != null) {
      throw new IOException(fault.get());
    }
    updateIdentity();
    OptionalLong commits = raft.map(RaftNode::progress).orElse(OptionalLong.empty());
    monitor
        .tick(raft.map(RaftNode::role).orElse(Role.NOT_STARTED), commits, pausedMs)
        .ifPresent(term -> raft.orElseThrow().stand(term));
    givesWay =
        monitor.identities.mustGiveWay(raft.isPresent())
            || raft.filter(RaftNode::hasDiverged).isPresent();
    if (givesWay) {
      return;
    }
    if (raft.isEmpty() && gate.termFloor().isPresent()) {
      if (!monitor.identities.mayHaveMissedTerms()) {
        startRaft(Math.max(gate.termFloor().getAsLong(), monitor.identities.highestTerm()));
      }
    } else if (gate.termFloor().orElse(0) > store.term()) {
      // An override has raised the floor since Raft started.
      restoredAt = monitor.restores.restoredAt(true);
      looksLikeReboot = false;
      caughtUp = CompletableFuture.completedFuture(false);
      long term = LogPosition.freshTerm(gate.termFloor().getAsLong(), System.currentTimeMillis());
      store.saveIdentity(store.identity().restoredIn(term - 1));
      raft.orElseThrow().stand(term);
    }
    appends.tick();
    if (raft.isPresent() && !gate.isOpen() && caughtUp.isDone()) {
      if (caughtUp.join()) {
        store.clearForced();
        // The mark comes first, so that a member that has ever served is intact after any crash.
        store.markAsCurrent();
        gate.open();
      } else {
        caughtUp =
            announceRestore()
                .thenCompose(announced -> barriers.await())
                .handle((applied, failure) -> failure == null);
      }
    }
    if (gate.trustsDisk()) {
      store.markAsCurrent();
    } else if (gate.isForced()
        && !gate.isRestorable()
        && store.term() >= gate.termFloor().orElseThrow()) {
      // The new generation is on the disk, so a restart need not ask the operator again. A
      // restorable group records a loss by an entry instead, which may not be committed yet.
      store.markAsIntact();
    }
    unmaintainedMs += pausedMs;
    if (unmaintainedMs >= MAINTAIN_EVERY_MS && gate.isOpen() && scrub.isDone()) {
      unmaintainedMs = 0;
      scrub = CompletableFuture.runAsync(this::maintain, workers);
    }
  }

  /** How long the next tick can wait. */
  long pauseMs() {
    return gate.isOpen() && monitor.isCalm() && !appends.hasWaiting()
        ? ElectionMonitor.CALM_TICK_MS
        : ElectionMonitor.TICK_MS;
  }

  private void updateIdentity() throws IOException {
    LogIdentity known = monitor.identities.identity(gate.isOverridden());
    store.saveIdentity(
        queue
            .incarnation()
            .map(used -> known.usedSince(used.sinceMs(), used.followsLoss()))
            .orElse(known));
    peers.setLogId(known.id());
  }

  /** Whether the last tick has found that the group goes on with another log than this one. */
  boolean givesWay() {
    return givesWay;
  }

  /** Until this is done the member does not serve, and its files show that it is still owed. */
  private CompletableFuture<?> announceRestore() {
    return restoredAt.stream()
        .mapToObj(lastIndex -> queue.restoreEntry(lastIndex, store.term(), looksLikeReboot))
        .flatMap(Optional::stream)
        .map(appends::append)
        .findAny()
        .orElseGet(() -> CompletableFuture.completedFuture(new byte[0]));
  }

  private void startRaft(long termFloor) throws IOException {
    boolean forced = store.isForced() || monitor.identities.hasMetOtherLog();
    restoredAt = monitor.restores.restoredAt(forced);
    looksLikeReboot = !forced && monitor.restores.looksLikeReboot(store.wasOnlyRebooted());
    long term =
        mayRepeatTerms(termFloor)
            ? LogPosition.freshTerm(Math.max(termFloor, store.term()), System.currentTimeMillis())
            : termFloor;
    if (restoredAt.isPresent()) {
      store.saveIdentity(store.identity().restoredIn(term - 1));
    }
    // A vote for itself stands in for any that this member may have cast in that term.
    if (term == 0 || term < store.term() || store.saveTerm(term, settings.self())) {
      raft = Optional.of(new RaftNode(settings, store, peers, monitor, queue, workers, this::fail));
    }
  }

  /** Even a member that has stayed up may have missed terms that only the lost disks knew of. */
  private boolean mayRepeatTerms(long termFloor) {
    return gate.isForced()
        || !monitor.identities.isGroupRunning()
        || (restoredAt.isPresent() && !monitor.identities.isNewTerm(termFloor));
  }

  void trimBefore(long index) {
    trimBefore.accumulateAndGet(index, Math::max);
  }

  private void maintain() {
    try {
      store.syncMark();
      store.renewMarks();
      raft.orElseThrow().trimBefore(trimBefore.get());
      raft.orElseThrow().dropUnusedFiles();
      scrubber.step();
      if (snapshotScrubber.step()) {
        SnapshotFiles.markChecked(store.folder);
      }
    } catch (RuntimeException e) {
      LOG.error("{}: the log could not be trimmed or checked", settings.self(), e);
    } catch (IOException e) {
      fail(e);
    }
  }

  private List<CompletableFuture<byte[]>> fetch(long index) {
    byte[] request = ByteBuffer.allocate(Long.BYTES).putLong(index).array();
    return settings.others().stream()
        .map(name -> peers.call(name, Call.READ_ENTRY, request))
        .toList();
  }

  private CompletableFuture<byte[]> serve(String caller, Call call, byte[] body) {
    return switch (call) {
      case STATUS -> CompletableFuture.completedFuture(monitor.exchangeStatus(caller, body));
      case FORWARD -> appends.appendInTerm(body, RaftNode.ANY_TERM);
      case READ_ENTRY ->
          CompletableFuture.supplyAsync(
              () -> scrubber.copyOf(ByteBuffer.wrap(body).getLong()), workers);
      case READ_SNAPSHOT -> CompletableFuture.supplyAsync(() -> readSnapshot(call, body), workers);
      case READ_PIECE -> CompletableFuture.supplyAsync(() -> readSnapshot(call, body), reader);
      case PULSE -> serve(caller, Call.APPEND_ENTRIES, body);
      default ->
          raft.map(node -> node.serve(caller, call, body))
              .orElseGet(() -> Peers.refuse("this member has yet to hear from the others"));
    };
  }

  private byte[] readSnapshot(Call call, byte[] request) {
    try {
      return snapshotServer.answer(call, request);
    } catch (IOException failure) {
      if (failure instanceof DamagedFileException) {
        fail(failure);
      }
      throw new UncheckedIOException(failure);
    }
  }

  void snapshot() {
    try {
      raft.ifPresent(node -> workers.execute(node::snapshot));
    } catch (RejectedExecutionException closed) {
      LOG.debug("No snapshot is taken, as this member has just closed");
    }
  }

  void spare(Optional<String> name) {
    raft.ifPresent(node -> node.spare(name));
  }

  Optional<String> fetchProgress() {
    return raft.flatMap(RaftNode::fetchProgress);
  }

  boolean hasLaggard() {
    return raft.filter(RaftNode::hasLaggard).isPresent();
  }

  boolean reachesLeader(long withinMs) {
    return monitor.leaderSilenceMs() < withinMs
        && monitor
            .leader()
            .filter(name -> name.equals(settings.self()) || peers.isConnected(name))
            .isPresent();
  }

  void handOver(String successor) {
    try {
      raft.ifPresent(node -> workers.execute(() -> node.handOver(successor)));
    } catch (RejectedExecutionException closed) {
      LOG.debug("There is nothing to hand over, as this member has just closed");
    }
  }

  int commonFormat() {
    return peers.commonFormat();
  }

  long logId() {
    return store.identity().id();
  }

  long term() {
    return store.term();
  }

  private void fail(Throwable cause) {
    fault.compareAndSet(null, cause);
  }

  void close() throws IOException {
    appends.close();
    raft.ifPresent(RaftNode::shutDown);
    peers.close();
    try (store) {
      if (raft.isPresent()) {
        raft.get().awaitShutdown();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      workers.shutdown();
      reader.shutdown();
      queue.lead(ApplyQueue.NOT_LEADING);
    }
  }
}
