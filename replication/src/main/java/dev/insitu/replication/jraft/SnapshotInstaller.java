package dev.insitu.replication.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import dev.insitu.replication.LogSettings;
import dev.insitu.replication.Uptime;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.disk.LogStore;
import dev.insitu.replication.peers.Peers;
import dev.insitu.replication.transfer.SnapshotFetch;
import dev.insitu.replication.transfer.Source;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a leader's order to install its snapshot. It first fetches one, for as long as that takes,
 * and only then passes the order on to the library. The leader may repeat its order meanwhile, or
 * be replaced, and nothing that was fetched is lost.
 *
 * <p>Any member's snapshot will do that ends no earlier than the leader's, since it holds only
 * committed entries. So the fetch keeps to the member that it began with.
 */
final class SnapshotInstaller {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotInstaller.class);
  private static final long RETRY_MS = 250;

  /** Fetched files are kept so long for a further order, once this member has caught up. */
  private static final long KEPT_MS = 60_000;

  private record Order(
      String leader, InstallSnapshotRequest request, CompletableFuture<byte[]> answer) {
    LogPosition end() {
      return RaftCall.lastEntryOf(request);
    }
  }

  private final LogSettings settings;
  private final LogStore store;
  private final Peers peers;
  private final FetchedSnapshots snapshots;
  private final LongSupplier appliedIndex;
  private final Function<InstallSnapshotRequest, CompletableFuture<byte[]>> library;
  private final SnapshotFetch fetch;
  private final Uptime clock = new Uptime();
  private final CompletableFuture<byte[]> closing = new CompletableFuture<>();
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("snapshot-fetch", true));

  /** The latest that has no answer. */
  private volatile @Nullable Order order;

  private volatile long orderedMs;

  SnapshotInstaller(
      LogSettings settings,
      LogStore store,
      Peers peers,
      FetchedSnapshots snapshots,
      LongSupplier appliedIndex,
      Function<InstallSnapshotRequest, CompletableFuture<byte[]>> library) {
    this.settings = settings;
    this.store = store;
    this.peers = peers;
    this.snapshots = snapshots;
    this.appliedIndex = appliedIndex;
    this.library = library;
    fetch = new SnapshotFetch(settings.self(), store.folder.incoming());
  }

  synchronized CompletableFuture<byte[]> take(String leader, InstallSnapshotRequest request) {
    if (request.getTerm() < store.term()) {
      // The library only tells it of the later term.
      return library.apply(request);
    }
    if (closing.isDone()) {
      return closing;
    }
    Order earlier = order;
    Order later = new Order(leader, request, new CompletableFuture<>());
    order = later;
    if (earlier == null) {
      thread.execute(this::work);
    } else {
      earlier.answer().completeExceptionally(new IOException("a later order has come"));
    }
    return later.answer();
  }

  /** Empty unless this member is waiting for a snapshot. */
  Optional<String> progress() {
    return order == null
        ? Optional.empty()
        : Optional.of(fetch.progress().orElse("is asking for a snapshot"));
  }

  private void work() {
    for (Order next = order; next != null; next = finish(next)) {
      try {
        SnapshotFetch.Whole snapshot =
            next.end().index() > store.snapshot().index() ? fetchForLatestOrder() : null;
        next = Objects.requireNonNull(order);
        next.answer().complete(install(next, snapshot));
      } catch (IOException | InterruptedException | RuntimeException failure) {
        next.answer().completeExceptionally(failure);
      }
    }
  }

  /** Returns the order that has come since, if one has. */
  private synchronized @Nullable Order finish(Order done) {
    orderedMs = clock.nowMs();
    order = done.equals(order) ? null : order;
    return order;
  }

  /** It gives up only if entries are applied here, since some leader may still have them all. */
  private SnapshotFetch.Whole fetchForLatestOrder() throws IOException, InterruptedException {
    long applied = appliedIndex.getAsLong();
    BooleanSupplier isWanted = () -> !closing.isDone() && appliedIndex.getAsLong() == applied;
    String source =
        fetch.lastSource().filter(settings.others()::contains).orElse(latest().leader());
    String lastFailure = "";
    for (; ; Thread.sleep(RETRY_MS)) {
      try {
        SnapshotFetch.Whole snapshot =
            fetch.fetch(
                Source.member(peers, source),
                latest().end().index(),
                Optional.of(new LatestSnapshot(store.folder).folder()),
                isWanted);
        if (new CommittedPrefix(snapshot.position).conflictsWith(latest().end())) {
          source = latest().leader();
        } else if (snapshot.position.index() >= latest().end().index()) {
          return snapshot;
        }
      } catch (IOException failure) {
        if (!isWanted.getAsBoolean()) {
          throw failure;
        } else if (!lastFailure.equals(String.valueOf(failure.getMessage()))) {
          lastFailure = String.valueOf(failure.getMessage());
          LOG.warn(
              "{} gets no snapshot from {} just now, and will go on from where it is: {}",
              settings.self(),
              source,
              lastFailure);
        }
      }
      if (!fetch.isWorthWaitingFor(source)) {
        source = latest().leader();
      }
    }
  }

  private Order latest() {
    return Objects.requireNonNull(order);
  }

  /** Without a snapshot, this member has the entries already, and the library only says so. */
  private byte[] install(Order given, SnapshotFetch.@Nullable Whole snapshot) throws IOException {
    LogPosition end = snapshot == null ? store.snapshot() : snapshot.position;
    if (end.index() < given.end().index() || end.term() > given.request().getTerm()) {
      throw new IOException("this member's snapshot does not fit the order");
    }
    InstallSnapshotRequest request =
        snapshot == null
            ? given.request()
            : given.request().toBuilder().setMeta(RaftNode.metaOf(settings, end)).build();
    snapshots.fetched = snapshot;
    // A node that is shut down may never answer.
    byte[] answer = library.apply(request).applyToEither(closing, same -> same).join();
    if (store.snapshot().index() >= end.index()) {
      fetch.discard();
    }
    return answer;
  }

  /** Call it now and then while this member is caught up. */
  synchronized void dropUnusedFiles() throws IOException {
    if (order == null && clock.nowMs() - orderedMs > KEPT_MS) {
      fetch.discard();
    }
  }

  /** Returns once the files are left alone. */
  void close() throws InterruptedException {
    closing.completeExceptionally(new IOException("the log is closed"));
    thread.shutdown();
    thread.awaitTermination(Long.MAX_VALUE, TimeUnit.DAYS);
  }
}
