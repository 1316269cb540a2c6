package dev.insitu.server;

import dev.insitu.host.DataFormat;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.replication.disk.LogFolder;
import dev.insitu.server.coordinator.CoordinatorNode;
import dev.insitu.server.runtime.NodeRuntime;
import dev.insitu.server.site.SiteNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.time.Clock;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One running process of a cluster: a member of a site, or a coordinator.
 *
 * <p>A node whose working files fail, because its disk is full or a file has rotted, starts anew
 * within its process. A start rebuilds them from the log, so no other recovery is needed.
 */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final long RETRY_MS = 1000;

  private final NodeConfig config;
  private final Clock wall;
  private final CompletableFuture<Void> end = new CompletableFuture<>();

  /** Keeps a second start out of the data folder, of which a start empties some parts. */
  private final FileChannel lock;

  /** Absent between two runs, and once the node is closed. */
  private volatile Optional<NodeRuntime> runtime = Optional.empty();

  private Node(NodeConfig config, Clock wall, FileChannel lock) {
    this.lock = lock;
    this.config = config;
    this.wall = wall;
  }

  /**
   * Starts a node, without waiting for it to be ready.
   *
   * @throws IOException with a message for the operator, if a file or an address can't be used
   */
  public static Node start(NodeConfig config) throws IOException {
    return start(config, Clock.systemUTC());
  }

  /** Starts a node on a machine whose wall clock is this one. */
  public static Node start(NodeConfig config, Clock wall) throws IOException {
    DataFormat.claim(config.data());
    Node node = new Node(config, wall, new LogFolder(config.data()).lock());
    try {
      node.run();
    } catch (IOException | RuntimeException failure) {
      node.close();
      throw failure;
    }
    return node;
  }

  private synchronized void run() throws IOException {
    DataFormat.claim(config.data());
    DataFormat.claimBeat(config.data(), config.topology().beatMs());
    DataFormat.claimShares(config.data(), config.topology().roster().shares());
    if (config.isCoordinator()) {
      DataFormat.claimSharding(config.data(), config.shardSecret());
    }
    NodeRuntime fresh = new NodeRuntime(config, wall);
    try {
      fresh.start(config.isCoordinator() ? new CoordinatorNode(fresh) : new SiteNode(fresh));
    } catch (IOException | RuntimeException failure) {
      fresh.close();
      throw failure;
    }
    runtime = Optional.of(fresh);
    fresh
        .core()
        .end()
        .exceptionally(
            failure -> {
              onFailure(failure);
              return null;
            });
  }

  private void onFailure(Throwable failure) {
    if (failure instanceof UncheckedIOException) {
      new Thread(this::recover, config.name() + "-recovery").start();
    } else {
      end.completeExceptionally(failure);
    }
  }

  private void recover() {
    try {
      do {
        Thread.sleep(RETRY_MS);
      } while (!end.isDone() && !tryToRunAnew());
    } catch (InterruptedException | RuntimeException | Error failure) {
      end.completeExceptionally(failure);
    }
  }

  /** Until the disk takes writes, the failed run stays, to tell clients what is wrong. */
  private synchronized boolean tryToRunAnew() {
    if (end.isDone() || !isDiskWritable()) {
      return false;
    }
    stop();
    try {
      LOG.info("{} starts anew, to rebuild its files from its log", config.name());
      run();
      return true;
    } catch (IOException | UncheckedIOException failure) {
      LOG.error("{} can't start yet: {}", config.name(), failure.getMessage());
      return false;
    }
  }

  private boolean isDiskWritable() {
    try {
      new LogFolder(config.isCoordinator() ? config.data().resolve("alerts") : config.data())
          .proveWritable();
      return true;
    } catch (IOException full) {
      return false;
    }
  }

  private void stop() {
    runtime.ifPresent(NodeRuntime::close);
    runtime = Optional.empty();
  }

  /** Hands its work to others before a planned stop. It takes three seconds at most. */
  public void leave() {
    if (!end.isDone()) {
      runtime.ifPresent(running -> running.leave().join());
    }
  }

  /** The present run, for tests. */
  synchronized Optional<NodeRuntime> runtime() {
    return runtime;
  }

  /** Completes once the node is closed. If it fails, the process must end and start anew. */
  public CompletableFuture<Void> end() {
    return end.copy();
  }

  @Override
  public synchronized void close() {
    stop();
    try {
      lock.close();
    } catch (IOException failure) {
      LOG.warn("{} can't unlock its data folder: {}", config.name(), failure.getMessage());
    }
    end.complete(null);
  }
}
