package dev.insitu.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.work.MemoryBudget;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Keys come faster than a shard evaluates them, and queue for their turns under several rules. */
class QueuedKeysTest {
  private static final long BUDGET_BYTES = 2 << 20;
  private static final int RULES = 5;

  @Test
  void theQueueStaysWithinTheBudgetAndLosesNoMatch() {
    MemoryBudget memory = new MemoryBudget(BUDGET_BYTES).withLeastQuota(BUDGET_BYTES);
    LoadedShard loaded =
        new LoadedShard(memory, 2, RULES, rule -> "WITHIN 30 MINUTES HAVING COUNT(*) >= 1").start();
    List<String> keys = LoadedShard.keys(4_000);
    loaded.mostTurns = 2;
    for (int first = 0; first < keys.size(); first += 100) {
      loaded.call(keys.subList(first, first + 100), 1);
      assertThat(memory.use().totalBytes()).isLessThan(2 * BUDGET_BYTES);
    }

    loaded.mostTurns = Integer.MAX_VALUE;
    loaded.passSeconds(600);

    assertThat(loaded.log.records().nextOffset()).isEqualTo((long) RULES * keys.size());
  }
}
