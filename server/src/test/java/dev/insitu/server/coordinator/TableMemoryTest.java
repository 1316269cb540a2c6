package dev.insitu.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.work.Workers;
import dev.insitu.rules.WorkBudget;
import dev.insitu.server.runtime.LiveHeap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Clients' evaluations and live work share one allowance for their tables. */
@Timeout(60)
class TableMemoryTest {
  private static final long ROOM_BYTES = 64 << 20;
  private static final long LARGE_BYTES = 2 * ROOM_BYTES;
  private static final long UNITS = 1L << 40;

  private final WorkerPool pool = new WorkerPool(2, ROOM_BYTES, Throwable::printStackTrace);

  @AfterEach
  void stop() {
    pool.close();
  }

  @Test
  void aSecondLargeTableGetsNoRoomWhileASmallOneDoes() {
    long second = withoutWaiting(LARGE_BYTES, first -> granted(LARGE_BYTES));
    long small = withoutWaiting(LARGE_BYTES, first -> granted(ROOM_BYTES / 8));

    assertThat(WorkBudget.mostBytes(second, LARGE_BYTES)).isLessThan(ROOM_BYTES / 16);
    assertThat(small).isEqualTo(UNITS);
    assertThat(granted(LARGE_BYTES)).isEqualTo(UNITS);
  }

  @Test
  void aTableThatCouldOutgrowTheHeapGetsOnlyTheWorkThatFits() {
    long tableBytes = 8 * ROOM_BYTES;

    assertThat(WorkBudget.mostBytes(granted(tableBytes), tableBytes))
        .isBetween(LARGE_BYTES, 3 * ROOM_BYTES);
  }

  @Test
  void aClientWaitsForLiveWorkAndThenGetsAllThatItAskedFor() {
    CompletableFuture<Void> begun = new CompletableFuture<>();
    CompletableFuture<Void> mayEnd = new CompletableFuture<>();
    startLiveWork(
        () -> {
          begun.complete(null);
          mayEnd.join();
        });
    begun.join();
    AtomicInteger waits = new AtomicInteger();

    long units =
        pool.reserving(
            LARGE_BYTES,
            UNITS,
            () -> {
              waits.incrementAndGet();
              mayEnd.complete(null);
              return false;
            },
            given -> given);

    assertThat(waits).hasPositiveValue();
    assertThat(units).isEqualTo(UNITS);
  }

  @Test
  void liveWorkThatWaitedForAClientGoesBeforeItsNextKey() {
    CompletableFuture<Void> live = new CompletableFuture<>();
    withoutWaiting(
        LARGE_BYTES,
        units -> {
          startLiveWork(() -> live.complete(null));
          while (granted(ROOM_BYTES / 8) == UNITS) {
            Thread.yield();
          }
          return assertThat(live).isNotDone();
        });

    boolean wasDone = pool.reserving(LARGE_BYTES, UNITS, () -> false, units -> live.isDone());

    assertThat(wasDone).isTrue();
  }

  @Test
  void liveWorkWhoseTableExceedsItsRoomTakesOnlyWhatTheHeapHas() {
    pool.measureRoomBy(bytes -> bytes <= ROOM_BYTES / 2);

    assertThat(pool.hasRoomFor(task(LARGE_BYTES, () -> {}), ROOM_BYTES)).isFalse();
    assertThat(pool.hasRoomFor(task(LARGE_BYTES, () -> {}), ROOM_BYTES / 2)).isTrue();
    assertThat(pool.hasRoomFor(task(ROOM_BYTES, () -> {}), ROOM_BYTES)).isTrue();
  }

  @Test
  void liveWorkWhoseTableExceedsTheRealHeapDoesNotGetIt() {
    pool.measureRoomBy(LiveHeap.ofThisProcess(() -> 0)::hasRoomFor);
    long heapBytes = Runtime.getRuntime().maxMemory();
    Workers.CostlyTask task = task(2 * heapBytes, () -> {});

    assertThat(pool.hasRoomFor(task, heapBytes)).isFalse();
    assertThat(pool.hasRoomFor(task, heapBytes / 100)).isTrue();
  }

  @Test
  void aFailedEvaluationIsToldOfUntilNoneHasFollowedForAWhile() {
    pool.onFailure("spend", new IllegalStateException("no room"));
    pool.watch(0);
    assertThat(pool.warning())
        .hasValueSatisfying(it -> assertThat(it).contains("spend", "no room"));

    pool.watch(600_000);
    assertThat(pool.warning()).isEmpty();
  }

  private long granted(long tableBytes) {
    return withoutWaiting(tableBytes, units -> units);
  }

  private <T> T withoutWaiting(long tableBytes, LongFunction<T> evaluation) {
    return pool.reserving(tableBytes, UNITS, () -> true, evaluation);
  }

  private void startLiveWork(Runnable work) {
    pool.executeCostly(1, "rule", task(LARGE_BYTES, work));
  }

  private static Workers.CostlyTask task(long tableBytes, Runnable work) {
    return new Workers.CostlyTask() {
      @Override
      public long mostBytes() {
        return tableBytes;
      }

      @Override
      public long run() {
        work.run();
        return 0;
      }

      @Override
      public void finish() {}
    };
  }
}
