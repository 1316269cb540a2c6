package dev.insitu.node.replication;

import dev.insitu.node.replication.disk.LogFiles;
import dev.insitu.node.replication.disk.LogRepair;
import dev.insitu.node.replication.election.VoteGate;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link ReplicatedLog} on Apache Ratis. If its disk fails, the member leaves its group, says why
 * in {@link #failure}, and comes back by itself once the disk takes writes again.
 *
 * <p>Entries hold 1 to {@link #MAX_ENTRY_BYTES} bytes. Those given to {@link #appendAsLeader} enter
 * the log in the order of the calls. With 1,024 entries or 32 MB in flight, a further one fails at
 * once with a {@link java.util.concurrent.RejectedExecutionException}.
 */
public final class RatisLog implements ReplicatedLog {
  public static final int MAX_ENTRY_BYTES = 4 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
  private static final long TICK_MS = 20;
  private static final long REOPEN_EVERY_MS = 1000;

  private static final String STALLED = "this node's disk or its core has stalled";

  private final LogSettings settings;
  private final IntFunction<VoteGate> gates;
  private final LogFiles files;
  private final FileChannel lock;
  private final ReplicaFeed feed;
  private final Thread keeper;
  private final CountDownLatch stopping = new CountDownLatch(1);
  private final AtomicLong trimBefore = new AtomicLong();
  private volatile @Nullable Member member;
  private volatile @Nullable String failure;

  /**
   * Starts this member, without waiting for the others.
   *
   * @throws IOException with a message for the operator, if the directory, the certificates or the
   *     address cannot be used
   */
  public static RatisLog open(LogSettings settings, Replica replica, Executor replicaExecutor)
      throws IOException {
    return open(settings, new LogFiles(settings), replica, replicaExecutor, VoteGate::new);
  }

  static RatisLog open(
      LogSettings settings,
      LogFiles files,
      Replica replica,
      Executor executor,
      IntFunction<VoteGate> gates)
      throws IOException {
    RatisOptions.prepareProcess();
    RatisLog log = new RatisLog(settings, files, replica, executor, gates);
    try {
      log.startMember();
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

  private RatisLog(
      LogSettings settings,
      LogFiles files,
      Replica replica,
      Executor executor,
      IntFunction<VoteGate> gates)
      throws IOException {
    this.settings = settings;
    this.gates = gates;
    this.files = files;
    this.lock = files.lock();
    this.feed = new ReplicaFeed(replica, executor, this::halt);
    this.keeper = new Thread(this::keep, settings.self() + "-log-keeper");
  }

  @Override
  public CompletableFuture<byte[]> append(byte[] entry) {
    return submit(entry, Member::append);
  }

  @Override
  public CompletableFuture<byte[]> appendAsLeader(byte[] entry) {
    return submit(entry, Member::appendAsLeader);
  }

  @Override
  public CompletableFuture<Void> barrier() {
    return withMember(Member::barrier);
  }

  @Override
  public boolean isCaughtUp() {
    return Optional.ofNullable(member).filter(Member::isCaughtUp).isPresent();
  }

  @Override
  public void trimBefore(long index) {
    trimBefore.accumulateAndGet(index, Math::max);
  }

  @Override
  public Optional<String> leader() {
    return Optional.ofNullable(member).flatMap(Member::leader);
  }

  @Override
  public long term() {
    return Optional.ofNullable(member).map(Member::term).orElse(0L);
  }

  @Override
  public Optional<String> failure() {
    return Optional.ofNullable(failure)
        .or(() -> Optional.ofNullable(member).filter(Member::isStalled).map(stalled -> STALLED));
  }

  @Override
  public void close() {
    stopping.countDown();
    feed.close();
    Uninterruptibles.joinUninterruptibly(keeper);
  }

  private CompletableFuture<byte[]> submit(
      byte[] entry, BiFunction<Member, ByteString, CompletableFuture<ByteString>> way) {
    if (entry.length == 0 || entry.length > MAX_ENTRY_BYTES) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException("an entry cannot have " + entry.length + " bytes"));
    }
    return withMember(running -> way.apply(running, ByteString.copyFrom(entry)))
        .thenApply(ByteString::toByteArray);
  }

  private <T> CompletableFuture<T> withMember(Function<Member, CompletableFuture<T>> call) {
    Member running = member;
    return running == null
        ? CompletableFuture.failedFuture(new IOException(failure().orElse("the log is closed")))
        : call.apply(running);
  }

  private void keep() {
    try (lock) {
      while (!stopping.await(member == null ? REOPEN_EVERY_MS : TICK_MS, TimeUnit.MILLISECONDS)) {
        step();
      }
      stopMember();
    } catch (IOException | InterruptedException e) {
      LOG.error("{}: the log did not close cleanly: {}", settings.self(), reason(e));
    }
  }

  private void step() throws IOException {
    Member running = member;
    try {
      if (running != null) {
        running.tick();
      } else {
        files.proveWritable();
        startMember();
        failure = null;
        LOG.info("{}: the log works again, and is catching up", settings.self());
      }
    } catch (IOException | RuntimeException e) {
      String report = "the log in " + settings.directory() + " has failed: " + reason(e);
      if (!report.equals(failure)) {
        LOG.error(
            "{}: {}. This member is out of service until that is mended", settings.self(), report);
      }
      failure = report;
      stopMember();
    }
  }

  private void startMember() throws IOException {
    new LogRepair(settings, files).run();
    Member started =
        new Member(settings, files, feed, trimBefore::get, gates.apply(settings.members().size()));
    started.start();
    member = started;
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
    Throwable root = Throwables.getRootCause(failure);
    return root.getMessage() == null ? root.toString() : root.getMessage();
  }
}
