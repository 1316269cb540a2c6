package dev.insitu.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.work.MemoryBudget;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The real heap is full, although what is counted is well within the budget. */
class FullHeapTest {
  private static final long BUDGET_BYTES = 16 << 20;

  @Test
  void keysLeaveTheHeapUntilItHasRoomAndNoneIsLost() {
    AtomicBoolean isFull = new AtomicBoolean();
    MemoryBudget memory = new MemoryBudget(BUDGET_BYTES).shrinkingWhile(isFull::get);
    LoadedShard loaded =
        new LoadedShard(
            memory, 2, 3, rule -> "WITHIN 30 MINUTES HAVING COUNT(*) >= 1 WAIT FOR ALL SITES");
    loaded.isCut = true;
    List<String> keys = LoadedShard.keys(2_000);
    loaded.start().call(keys, 1);
    pass(loaded, 3);
    long before = memory.use().totalBytes();
    assertThat(loaded.shard.stats().parkedKeys()).isZero();

    isFull.set(true);
    pass(loaded, 5);
    assertThat(memory.use().totalBytes()).isLessThan(before / 2);

    isFull.set(false);
    loaded.isCut = false;
    pass(loaded, 300);
    assertThat(memory.bytes()).isEqualTo(BUDGET_BYTES);
    assertThat(loaded.log.records().nextOffset()).isEqualTo(3L * keys.size());
  }

  private static void pass(LoadedShard loaded, int seconds) {
    for (int second = 0; second < seconds; second++) {
      loaded.memory.update(List.of(loaded.shard.stats()));
      loaded.passSeconds(1);
    }
  }
}
