package dev.insitu.replication.mirror;

import dev.insitu.replication.LogSettings;
import dev.insitu.replication.peers.BulkLines;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.transfer.SnapshotFetch;
import dev.insitu.replication.transfer.Source;
import dev.insitu.transport.LinkCounters;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches a voter's latest snapshot for a mirror, as another voter would, on a thread of its own.
 * The files stay until the mirror is level, so a second snapshot costs only what is new in it.
 */
public final class BulkDownload implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BulkDownload.class);

  /** An offer that was sent before the last snapshot was loaded is withdrawn within this time. */
  private static final long PAUSE_MS = 2 * MirrorLog.HEARTBEAT_MS;

  private final LogSettings settings;
  private final Path folder;
  private final LinkCounters counters = new LinkCounters();
  private final SnapshotFetch fetch;
  private final ExecutorService thread =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("snapshot-fetch", true),
          new ThreadPoolExecutor.DiscardPolicy());

  /** The settings name the voters and this node. The folder must outlast a restart. */
  public BulkDownload(LogSettings settings, Path folder) {
    this.settings = settings;
    this.folder = folder;
    fetch = new SnapshotFetch(settings.self(), folder);
  }

  /**
   * Tries until it has a snapshot that ends no earlier than this index, or the result is cancelled.
   * That is empty if this voter takes no connection from here.
   */
  public CompletableFuture<Optional<SnapshotFetch.Whole>> start(String voter, long leastIndex) {
    CompletableFuture<Optional<SnapshotFetch.Whole>> result = new CompletableFuture<>();
    thread.execute(
        () -> {
          try {
            tryUntilDone(voter, leastIndex, result);
          } catch (IOException | InterruptedException | RuntimeException failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }

  private void tryUntilDone(
      String voter, long leastIndex, CompletableFuture<Optional<SnapshotFetch.Whole>> result)
      throws IOException, InterruptedException {
    String source = fetch.lastSource().filter(settings.others()::contains).orElse(voter);
    Set<String> logged = new HashSet<>();
    for (Thread.sleep(PAUSE_MS); !result.isDone(); Thread.sleep(PAUSE_MS)) {
      BulkLines line = new BulkLines(settings, source, 0, counters, 1);
      try (line) {
        result.complete(
            Optional.of(
                fetch.fetch(
                    sourceOf(source, line), leastIndex, Optional.empty(), () -> !result.isDone())));
        return;
      } catch (IOException failure) {
        String reason = String.valueOf(failure.getMessage());
        if (!result.isDone() && logged.add(reason)) {
          LOG.info("{} gives no snapshot just now: {}", source, reason);
        }
      }
      if (!fetch.isWorthWaitingFor(source)) {
        if (!line.wereTaken() && source.equals(voter)) {
          result.complete(Optional.empty());
        }
        source = voter;
      }
    }
  }

  private Source sourceOf(String voter, BulkLines line) {
    return new Source() {
      @Override
      public String name() {
        return voter;
      }

      @Override
      public CompletableFuture<byte[]> call(Call call, byte[] body) {
        return line.call(call, body);
      }

      @Override
      public BulkLines dial(int lines) throws IOException {
        return new BulkLines(settings, voter, 0, counters, lines);
      }
    };
  }

  Optional<String> progress() {
    return fetch.progress();
  }

  /** Deletes the files. Cancel a fetch first. */
  void discard() {
    thread.execute(
        () -> {
          try {
            fetch.discard();
          } catch (IOException failure) {
            LOG.warn("The files in {} could not be deleted: {}", folder, failure.getMessage());
          }
        });
  }

  /** Returns once the files are left alone. */
  @Override
  public void close() {
    thread.shutdownNow();
    try {
      thread.awaitTermination(1, TimeUnit.MINUTES);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
