package dev.insitu.lab.client;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The threads of one run. The first failure of any is thrown at whoever waits on the crew. */
public final class Crew implements AutoCloseable {
  public interface Job {
    void run() throws IOException, InterruptedException;
  }

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();

  public CompletableFuture<Void> start(Job job) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            job.run();
          } catch (IOException | InterruptedException | RuntimeException | Error thrown) {
            failure.completeExceptionally(thrown);
          }
        },
        threads);
  }

  public void await(CompletableFuture<?> job) throws IOException, InterruptedException {
    waitFor(CompletableFuture.anyOf(failure, job), Long.MAX_VALUE);
    sleep(0);
  }

  public void sleep(long spanMs) throws IOException, InterruptedException {
    waitFor(failure, spanMs);
  }

  private static void waitFor(CompletableFuture<?> end, long limitMs)
      throws IOException, InterruptedException {
    try {
      end.get(limitMs, TimeUnit.MILLISECONDS);
    } catch (ExecutionException failed) {
      Throwable cause = Objects.requireNonNull(failed.getCause());
      throw new IOException(cause.getMessage(), cause);
    } catch (TimeoutException noFailure) {
      // The time has passed in peace.
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
