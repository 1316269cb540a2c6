package dev.insitu.replication;

import dev.insitu.replication.ReplicatedLog.Replica;
import dev.insitu.replication.disk.LogFolder;
import dev.insitu.replication.election.Rank;
import dev.insitu.replication.election.VoteGate;
import dev.insitu.replication.jraft.SnapshotFiles;
import dev.insitu.replication.jraft.SnapshotMender;
import dev.insitu.replication.peers.Peers;
import dev.insitu.transport.LinkCounters;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link ReplicatedLog} that Raft keeps. If its disk fails, the member leaves its group, says why
 * in {@link #failure}, and comes back by itself once the disk takes writes again.
 *
 * <p>Entries hold 1 to {@link #MAX_ENTRY_BYTES} bytes. Those given to {@link #appendAsLeader} enter
 * the log in the order of the calls. With 1,024 entries or 32 MB in flight, a further one fails at
 * once with a {@link java.util.concurrent.RejectedExecutionException}.
 */
public final class RaftLog implements ReplicatedLog {
  public static final int MAX_ENTRY_BYTES = 4 << 20;
  public static final long MAX_IN_FLIGHT_BYTES = 32 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(RaftLog.class);

  private static final String STALLED = "this node's disk or its core has stalled";

  private static final String CATCHING_UP = "this node is catching up with the others of its group";

  private static final String OTHER_LOG =
      "this member's disk holds another log than %s, and either may have the only copy of"
          + " acknowledged data, so empty no disk. Start all members on the disks of one log. To"
          + " give up the log that only one member has, run 'insitu force-vote' for the others";

  private final LogSettings settings;
  private final IntFunction<VoteGate> gates;
  private final LogFolder folder;
  private final FileChannel lock;
  private final ApplyQueue queue;
  private final Thread keeper;
  private final CountDownLatch stopping = new CountDownLatch(1);
  private final Semaphore stopped = new Semaphore(0);
  private final LinkCounters counters = new LinkCounters();
  private volatile @Nullable Member member;
  private volatile @Nullable String failure;
  private volatile Optional<SnapshotMender> mender = Optional.empty();

  /**
   * Starts this member, without waiting for the others.
   *
   * @throws IOException with a message for the operator, if the directory, the certificates or the
   *     address cannot be used
   */
  public static RaftLog open(LogSettings settings, Replica replica, Executor replicaExecutor)
      throws IOException {
    // The sites remember what the coordinators' log was, but nobody can refill a site's.
    boolean restorable = settings.profile() == LogSettings.Profile.WIDE;
    return open(
        settings,
        new LogFolder(settings.directory()),
        replica,
        replicaExecutor,
        members -> new VoteGate(members, restorable));
  }

  static RaftLog open(
      LogSettings settings,
      LogFolder folder,
      Replica replica,
      Executor executor,
      IntFunction<VoteGate> gates)
      throws IOException {
    RaftLog log = new RaftLog(settings, folder, replica, executor, gates);
    try {
      log.startMember();
    } catch (DamagedSnapshotException damage) {
      // The keeper finds it too, and mends it.
      log.failure = damage.getMessage();
    } catch (IOException e) {
      log.lock.close();
      throw new IOException(
          "cannot open the log in %s at %s: %s"
              .formatted(settings.directory(), settings.listen(), reason(e)),
          e);
    }
    log.keeper.start();
    return log;
  }

  private RaftLog(
      LogSettings settings,
      LogFolder folder,
      Replica replica,
      Executor executor,
      IntFunction<VoteGate> gates)
      throws IOException {
    this.settings = settings;
    this.gates = gates;
    this.folder = folder;
    this.lock = folder.lock();
    this.queue = new ApplyQueue(replica, executor, this::halt);
    this.keeper = new Thread(this::keep, "log-keeper");
  }

  @Override
  public CompletableFuture<byte[]> append(byte[] entry) {
    return submit(entry, running -> running.appends.append(entry));
  }

  @Override
  public CompletableFuture<byte[]> appendAsLeader(byte[] entry) {
    return submit(
        entry,
        running -> {
          long term = queue.leadingTerm();
          return term == ApplyQueue.NOT_LEADING
              ? CompletableFuture.failedFuture(new IOException(settings.self() + " does not lead"))
              : running.appends.appendInTerm(entry, term);
        });
  }

  @Override
  public CompletableFuture<Void> barrier() {
    return withMember(running -> running.barriers.await());
  }

  @Override
  public boolean isCaughtUp() {
    return Optional.ofNullable(member)
        .filter(running -> running.gate.isOpen() && !running.monitor.isStalled())
        .filter(running -> running.fetchProgress().isEmpty())
        .isPresent();
  }

  @Override
  public void trimBefore(long index) {
    Optional.ofNullable(member).ifPresent(running -> running.trimBefore(index));
  }

  @Override
  public Optional<String> leader() {
    return Optional.ofNullable(member).flatMap(running -> running.monitor.leader());
  }

  @Override
  public boolean reachesLeader(long withinMs) {
    Member running = member;
    return running != null && running.reachesLeader(withinMs);
  }

  @Override
  public void handOver(String successor) {
    Optional.ofNullable(member).ifPresent(running -> running.handOver(successor));
  }

  @Override
  public void doubt(String suspect) {
    Optional.ofNullable(member).ifPresent(running -> running.monitor.doubt(suspect));
  }

  @Override
  public void setRank(Rank rank) {
    Optional.ofNullable(member).ifPresent(running -> running.monitor.setRank(rank));
  }

  @Override
  public void spare(Optional<String> name) {
    Optional.ofNullable(member).ifPresent(running -> running.spare(name));
  }

  @Override
  public long term() {
    return Optional.ofNullable(member).map(Member::term).orElse(0L);
  }

  @Override
  public long logId() {
    return Optional.ofNullable(member).map(Member::logId).orElse(0L);
  }

  @Override
  public boolean knowsOfOtherLog() {
    Member running = member;
    return running != null && !running.monitor.identities.withOtherLogs().isEmpty();
  }

  @Override
  public int format() {
    return Optional.ofNullable(member).map(Member::commonFormat).orElse(Peers.FORMATS.oldest());
  }

  @Override
  public LinkCounters counters() {
    return counters;
  }

  @Override
  public Optional<String> failure() {
    return Optional.ofNullable(failure)
        .map(
            reason ->
                reason + mender.flatMap(SnapshotMender::progress).map(". It "::concat).orElse(""))
        .or(
            () ->
                Optional.ofNullable(member)
                    .filter(running -> running.monitor.isStalled())
                    .map(stalled -> STALLED));
  }

  @Override
  public Optional<String> unavailability() {
    Member running = member;
    if (running == null || failure().isPresent()) {
      return failure().or(() -> Optional.of("the log is closed"));
    }
    List<String> strangers = running.monitor.identities.withOtherLogs();
    if (!strangers.isEmpty() && !running.monitor.hasLeader() && !running.gate.isRestorable()) {
      return Optional.of(OTHER_LOG.formatted(String.join(" and ", strangers)));
    }
    List<String> lost = running.monitor.hasLeader() ? List.of() : running.monitor.withLostDisks();
    if (!lost.isEmpty() && running.monitor.unreachable().isEmpty()) {
      return Optional.of(
          ("the disks of %s are empty, copied or damaged, and may have held the only copies of acknowledged data."
                  + " Put back the disks that they last ran on, or accept the loss with 'insitu force-vote %s'")
              .formatted(String.join(" and ", lost), lost.get(0)));
    } else if (running.monitor.hasLeader() || running.monitor.unreachable().isEmpty()) {
      Optional<String> fetched = running.fetchProgress();
      if (fetched.isPresent()) {
        return fetched.map(progress -> CATCHING_UP + ", and " + progress);
      }
      return running.gate.isOpen() && running.monitor.hasLeader()
          ? Optional.empty()
          : Optional.of(
              running.gate.isOpen() ? "this node's group is electing a leader" : CATCHING_UP);
    }
    List<String> absent = running.monitor.unreachable();
    String names = String.join(" and ", absent);
    List<String> gated =
        running.gate.admitsSomeCandidate() ? running.monitor.gated() : List.of(settings.self());
    if (gated.isEmpty() || settings.members().size() - absent.size() < settings.majority()) {
      return Optional.of(
          "this node's group has no leader, and can't reach %s. It needs %d of its %d members, so start or reconnect %1$s"
              .formatted(names, settings.majority(), settings.members().size()));
    }
    return Optional.of(
        ("%s can't prove that its disk is current, so it may not vote until it hears"
                + " from %s. Start %2$s on its own disk, which may hold the only copy of acknowledged"
                + " data. If that disk is gone, accept the loss with 'insitu force-vote %1$s'")
            .formatted(gated.get(0), names));
  }

  @Override
  public boolean forceVote() {
    Member running = member;
    if (running == null || running.gate.trustsDisk() || running.monitor.hasLeader()) {
      return false;
    }
    List<String> lost = running.monitor.withLostDisks();
    List<String> absent = running.monitor.unreachable();
    if (absent.isEmpty() && !lost.contains(settings.self())) {
      return false;
    }
    LOG.warn(
        "{}: the operator accepts the loss of acknowledged entries. Lost disks: {}. Absent members: {}",
        settings.self(),
        lost,
        absent);
    running.gate.override();
    return true;
  }

  @Override
  public void snapshot() {
    Optional.ofNullable(member).ifPresent(Member::snapshot);
  }

  @Override
  public void rejectSnapshot() throws IOException {
    SnapshotFiles.reject(folder);
  }

  @Override
  public boolean hasLaggard() {
    return Optional.ofNullable(member).filter(Member::hasLaggard).isPresent();
  }

  @Override
  public void close() {
    stopping.countDown();
    queue.close();
    stopped.acquireUninterruptibly();
    stopped.release();
  }

  private CompletableFuture<byte[]> submit(
      byte[] entry, Function<Member, CompletableFuture<byte[]>> way) {
    if (entry.length == 0 || entry.length > MAX_ENTRY_BYTES) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException("an entry cannot have " + entry.length + " bytes"));
    }
    return withMember(way).copy();
  }

  private <T> CompletableFuture<T> withMember(Function<Member, CompletableFuture<T>> call) {
    Member running = member;
    return running == null
        ? CompletableFuture.failedFuture(new IOException(failure().orElse("the log is closed")))
        : call.apply(running);
  }

  private void keep() {
    try (lock) {
      for (long pauseMs = pauseMs();
          !stopping.await(pauseMs, TimeUnit.MILLISECONDS);
          pauseMs = pauseMs()) {
        step(pauseMs);
      }
      stopMember();
    } catch (IOException | InterruptedException e) {
      LOG.error("{}: the log did not close cleanly: {}", settings.self(), reason(e));
    } finally {
      stopped.release();
    }
  }

  private long pauseMs() {
    Member running = member;
    return running == null ? LogSettings.ELECTION_TIMEOUT_MS : running.pauseMs();
  }

  private void step(long pausedMs) throws IOException, InterruptedException {
    Member running = member;
    try {
      if (running != null) {
        running.tick(pausedMs);
        if (running.givesWay()) {
          giveWay();
        }
      } else {
        folder.proveWritable();
        restartMember();
        failure = null;
        LOG.info("{}: the log works again, and is catching up", settings.self());
      }
    } catch (IOException | RuntimeException e) {
      String report = "the log in " + settings.directory() + " has failed: " + reason(e);
      if (!report.equals(failure) && stopping.getCount() > 0) {
        LOG.error(
            "{}: {}. This member is out of service until that is mended", settings.self(), report);
      }
      failure = report;
      stopMember();
    }
  }

  private void restartMember() throws IOException, InterruptedException {
    try {
      startMember();
    } catch (DamagedSnapshotException damage) {
      failure = damage.getMessage();
      LOG.error("{}: {}", settings.self(), failure);
      queue.onSnapshotDamaged(damage);
      // No backup has a site's archives, so even damaged ones are kept.
      boolean keepsDamaged = !gates.apply(settings.members().size()).isRestorable();
      mender = Optional.of(new SnapshotMender(settings, folder, stopping));
      mender.orElseThrow().mend(counters, keepsDamaged);
      startMember();
    }
  }

  private void giveWay() throws IOException {
    stopMember();
    LOG.warn(
        "{}: its group goes on with another log than the one on this disk, which is kept in {}",
        settings.self(),
        folder.keepSuperseded());
    queue.forget();
    startMember();
  }

  private void startMember() throws IOException {
    member = new Member(settings, folder, queue, gates.apply(settings.members().size()), counters);
  }

  private void stopMember() throws IOException {
    Member running = member;
    member = null;
    if (running != null) {
      running.close();
    }
  }

  /** A replica that threw is in an unknown state, and could only give wrong answers from now on. */
  private void halt(Throwable cause) {
    StackTraceElement[] trace = cause.getStackTrace();
    failure =
        "an entry could not be applied: " + cause + (trace.length > 0 ? " at " + trace[0] : "");
    LOG.error("{}: {}. This member has stopped", settings.self(), failure);
    stopping.countDown();
  }

  private static String reason(Throwable failure) {
    Throwable root = failure;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    return root.getMessage() == null ? root.toString() : root.getMessage();
  }
}
