package dev.insitu.server.alertlog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.Problem;
import dev.insitu.host.Timers;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Supplier;

/**
 * Serves reads and long polls of the alert log on threads of its own. Each read is first tried with
 * very little effort, which is enough for a client who keeps up with the log. Only a read that
 * needs more goes to the bulk threads, a bounded step at a time. So clients who page through
 * history delay no new alert. A client may hang up unnoticed while its read waits, so there is a
 * limit on the open reads, at which the oldest is ended.
 */
public final class AlertReader implements AutoCloseable {
  private static final int QUICK_BYTES = 16 << 10;

  /** A read that is sure to find more records than this is not even tried with little effort. */
  private static final int QUICK_RECORDS = 16;

  /** One for each connection, and some for the connectors. */
  private static final int MOST_OPEN = HttpLimits.DEFAULT.connections() + 16;

  private final RecordLog records;
  private final Set<Read> oldestFirst = new LinkedHashSet<>();
  private final Supplier<CompletableFuture<?>> barrier;
  private final Set<Read> waiting = ConcurrentHashMap.newKeySet();
  private final ScheduledThreadPoolExecutor quick = threads(1, "alert-reader");
  private final ScheduledThreadPoolExecutor bulk = threads(2, "alert-bulk-reader");

  /** The barrier completes once the records hold all that is committed, or fails in time. */
  public AlertReader(RecordLog records, Supplier<CompletableFuture<?>> barrier) {
    this.barrier = barrier;
    this.records = records;
    quick.setRemoveOnCancelPolicy(true);
  }

  private static ScheduledThreadPoolExecutor threads(int count, String name) {
    return new ScheduledThreadPoolExecutor(
        count, new DefaultThreadFactory(name, true), new ThreadPoolExecutor.DiscardPolicy());
  }

  /**
   * The first matching records from an offset on. If there are none, it waits up to so long for
   * one. It fails with a 410 if retention has removed the offset, and with a 416 if the offset lies
   * past the next to be written. A coordinator that can't tell the latter from being behind finds
   * no records.
   */
  public CompletableFuture<AlertPage> read(
      AlertFilter filter, long offset, int limit, long waitMs) {
    if (offset <= records.nextOffset()) {
      return start(filter, offset, limit, waitMs);
    }
    return barrier
        .get()
        .handle((passed, failure) -> failure == null)
        .thenCompose(
            upToDate -> {
              long next = records.nextOffset();
              if (upToDate && offset > next) {
                throw new Problem(
                        416,
                        "offset %d is past the end of the log, whose next offset is %d"
                            .formatted(offset, next))
                    .with("next", next);
              }
              return start(filter, offset, limit, waitMs);
            });
  }

  private CompletableFuture<AlertPage> start(
      AlertFilter filter, long offset, int limit, long waitMs) {
    Read read = new Read(filter, offset, limit);
    if (waitMs > 0) {
      Future<?> timer = Timers.schedule(quick, read::expire, waitMs, MILLISECONDS);
      read.result.whenComplete((page, failure) -> timer.cancel(false));
    } else {
      read.expired = true;
    }
    open(read).ifPresent(Read::cutShort);
    read.result.whenComplete((page, failure) -> forget(read));
    quick.execute(() -> read.step(false));
    return read.result;
  }

  /** Returns the read that has to make room for this one, if any. */
  private synchronized Optional<Read> open(Read read) {
    oldestFirst.add(read);
    if (oldestFirst.size() <= MOST_OPEN) {
      return Optional.empty();
    }
    Read oldest = oldestFirst.iterator().next();
    oldestFirst.remove(oldest);
    return Optional.of(oldest);
  }

  private synchronized void forget(Read read) {
    oldestFirst.remove(read);
  }

  /** Answers a question that reads one row, off the caller's thread. */
  <T> CompletableFuture<T> ask(Supplier<T> question) {
    return CompletableFuture.supplyAsync(question, quick);
  }

  /** Ends the waits that are under way, as if their time were up. */
  void endWaits() {
    waiting.forEach(Read::expire);
  }

  /** Call it whenever the log has grown. */
  public void wake() {
    waiting.forEach(Read::resume);
  }

  @Override
  public void close() {
    quick.shutdownNow();
    bulk.shutdownNow();
  }

  private final class Read {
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

    void step(boolean inBulk) {
      try {
        if (!result.isDone()) {
          search(inBulk);
        }
      } catch (UncheckedIOException storeFailure) {
        result.completeExceptionally(Problem.unavailable("this node's alert store has failed"));
      } catch (RuntimeException failure) {
        result.completeExceptionally(failure);
      }
    }

    private void search(boolean inBulk) {
      long end = records.nextOffset();
      if (!inBulk
          && filter.rule() == null
          && filter.key() == null
          && Math.min(limit, end - offset) > QUICK_RECORDS) {
        bulk.execute(() -> step(true));
        return;
      }
      AlertPage page =
          inBulk
              ? records.read(filter, offset, limit)
              : records.read(filter, offset, limit, QUICK_BYTES);
      long first = records.firstOffset();
      if (offset < first) {
        throw new Problem(410, "retention has removed the records before offset " + first)
            .with("first", first);
      }
      if (!inBulk && page.next() < end && page.items().size() < limit) {
        bulk.execute(() -> step(true));
        return;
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

    void cutShort() {
      expired = true;
      if (waiting.remove(this)) {
        result.complete(new AlertPage(List.of(), offset));
      } else {
        result.completeExceptionally(
            Problem.overloaded("too many reads of the alert log are open"));
      }
    }

    void expire() {
      expired = true;
      resume();
    }

    void resume() {
      if (waiting.remove(this)) {
        quick.execute(() -> step(false));
      }
    }
  }
}
