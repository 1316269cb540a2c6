package dev.insitu.api.routes;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.insitu.api.http.Problem;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;

/** Threads for what people ask, so that no alert waits for it. They end when they are idle. */
public final class SideThreads {
  private SideThreads() {}

  /** A task for which the queue has no room is refused with 429 and this reason. */
  public static Executor of(String name, int threads, int mostWaiting, String whyFull) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            10,
            SECONDS,
            new ArrayBlockingQueue<>(mostWaiting),
            new DefaultThreadFactory(name, true),
            (task, full) -> {
              throw Problem.overloaded(whyFull);
            });
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
