package dev.insitu.node.alertlog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.insitu.coordinator.alertlog.AlertFilter;
import dev.insitu.coordinator.alertlog.AlertPage;
import dev.insitu.coordinator.alertlog.RecordLog;
import dev.insitu.node.http.Problem;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * Serves reads and long polls of the alert log on threads of its own. A read runs in steps of
 * bounded effort, and goes to the back of the queue after each, so none holds up another for long.
 * Every read belongs to a connection or a connector, which bounds their number.
 */
public final class AlertReader implements AutoCloseable {
  private static final int THREADS = 2;

  private final RecordLog records;
  private final Set<Read> waiting = ConcurrentHashMap.newKeySet();
  private final ScheduledThreadPoolExecutor threads =
      new ScheduledThreadPoolExecutor(
          THREADS,
          new DefaultThreadFactory("alert-reader", true),
          new ThreadPoolExecutor.DiscardPolicy());

  public AlertReader(RecordLog records) {
    this.records = records;
    threads.setRemoveOnCancelPolicy(true);
  }

  /**
   * The first matching records from an offset on. If there are none, it waits up to so long for
   * one. It fails with a 410 if retention has removed the offset.
   */
  public CompletableFuture<AlertPage> read(
      AlertFilter filter, long offset, int limit, long waitMs) {
    Read read = new Read(filter, offset, limit);
    if (waitMs > 0) {
      Future<?> timer = threads.schedule(read::expire, waitMs, MILLISECONDS);
      read.result.whenComplete((page, failure) -> timer.cancel(false));
    } else {
      read.expired = true;
    }
    threads.execute(read);
    return read.result;
  }

  /** Call it whenever the log has grown. */
  public void wake() {
    waiting.forEach(Read::resume);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private final class Read implements Runnable {
    final CompletableFuture<AlertPage> result = new CompletableFuture<>();
    volatile boolean expired;
    private final AlertFilter filter;
    private final int limit;
    private long offset;

    Read(AlertFilter filter, long offset, int limit) {
      this.filter = filter;
      this.offset = offset;
      this.limit = limit;
    }

    @Override
    public void run() {
      try {
        step();
      } catch (RuntimeException failure) {
        result.completeExceptionally(failure);
      }
    }

    private void step() {
      long end = records.nextOffset();
      AlertPage page = records.read(filter, offset, limit);
      long first = records.firstOffset();
      if (offset < first) {
        throw new Problem(410, "retention has removed the records before offset " + first)
            .with("first", first);
      }
      offset = page.next();
      if (!page.items().isEmpty() || (page.next() >= end && expired)) {
        result.complete(page);
      } else {
        waiting.add(this);
        if (expired || page.next() < records.nextOffset()) {
          resume();
        }
      }
    }

    void expire() {
      expired = true;
      resume();
    }

    void resume() {
      if (waiting.remove(this)) {
        threads.execute(this);
      }
    }
  }
}
