package dev.insitu.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WorkerPoolTest {
  private final WorkerPool pool = new WorkerPool(2, 1 << 20, Throwable::printStackTrace);
  private final CompletableFuture<Void> disk = new CompletableFuture<>();
  private long nowMs;

  @AfterEach
  void stop() {
    disk.complete(null);
    pool.close();
  }

  @Test
  void oneBlockedTurnIsAHindranceUntilItGoesOn() {
    pool.execute(disk::join);
    while (pool.hindrance().isEmpty()) {
      pool.execute(() -> {});
      watchAfter(50);
    }

    disk.complete(null);
    while (pool.hindrance().isPresent()) {
      watchAfter(50);
    }
  }

  @Test
  void aLongTurnIsNone() {
    AtomicLong steps = new AtomicLong();
    pool.execute(
        () -> {
          while (!disk.isDone()) {
            steps.incrementAndGet();
          }
        });
    for (int i = 0; i < 40; i++) {
      long until = steps.get() + 1_000_000;
      while (steps.get() < until) {
        Thread.yield();
      }
      watchAfter(50);
      assertThat(pool.hindrance()).isEmpty();
    }
  }

  @Test
  void norIsAPauseOfTheWholeProcess() {
    pool.execute(disk::join);
    for (int i = 0; i < 10; i++) {
      watchAfter(60_000);
    }

    assertThat(pool.hindrance()).isEmpty();
  }

  private void watchAfter(long passedMs) {
    nowMs += passedMs;
    pool.watch(nowMs);
  }
}
