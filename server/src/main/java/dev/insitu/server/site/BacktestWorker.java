package dev.insitu.server.site;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.proto.BacktestQuestion;
import dev.insitu.site.Site;
import dev.insitu.site.backtest.BacktestServer;
import dev.insitu.site.backtest.SiteAccess;
import dev.insitu.site.log.SiteState;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins a {@link BacktestServer} to a site and its links. All calls must come from the site's
 * thread.
 */
public final class BacktestWorker {
  private static final Logger LOG = LoggerFactory.getLogger(BacktestWorker.class);

  /** The site's thread has stopped if it takes longer. */
  private static final long LONGEST_WAIT_SECONDS = 30;

  private static final long PROMPT_NANOS = 5_000_000;
  private static final long LONGEST_PAUSE_NANOS = 2_000_000_000;

  private final BacktestServer server;
  private final Network links;

  private record Access(Site site, Executor core, Supplier<CompletableFuture<?>> barrier)
      implements SiteAccess {
    @Override
    public void catchUp() {
      barrier.get().join();
    }

    @Override
    public <T> Optional<T> ask(Function<SiteState, Optional<T>> question) {
      long askedNanos = System.nanoTime();
      Optional<T> answer =
          CompletableFuture.supplyAsync(() -> site.inspect(question), core)
              .orTimeout(LONGEST_WAIT_SECONDS, SECONDS)
              .join();
      // A slow answer shows that the member is short of time, which its live work needs more.
      LockSupport.parkNanos(
          Math.min(LONGEST_PAUSE_NANOS, 4 * (System.nanoTime() - askedNanos - PROMPT_NANOS)));
      return answer;
    }
  }

  /**
   * The barrier completes once the member has all that its site has acknowledged, or fails in time.
   */
  public BacktestWorker(
      Site site,
      Executor core,
      Supplier<CompletableFuture<?>> barrier,
      Executor worker,
      Network links) {
    this.links = links;
    long memoryBytes = Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 10);
    server =
        new BacktestServer(
            new BacktestServer.Host(
                new Access(site, core, barrier), worker, System::nanoTime, memoryBytes),
            failure ->
                LOG.warn("This member leaves a backtest to the others: {}", failure.toString()));
  }

  /** One thread, which ends when it is idle. The server bounds what waits for it. */
  public static Executor newThread() {
    return new ThreadPoolExecutor(
        0, 1, 10, SECONDS, new LinkedBlockingQueue<>(), new DefaultThreadFactory("backtest", true));
  }

  public void receive(String coordinator, BacktestQuestion question) {
    server
        .answer(question, links.isCongested(coordinator))
        .ifPresent(answer -> links.send(coordinator, answer));
  }

  public void poll() {
    server.poll();
  }
}
