package dev.insitu.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.protocol.bounds.WeightLevel;
import java.lang.management.ManagementFactory;
import java.util.function.IntFunction;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What a shard counts is within a quarter of the heap that it really holds, as each dimension grows
 * tenfold. That heap is what a full collection frees once the shard is released.
 */
@Isolated("It measures the heap of the whole process.")
class HeapCountTest {
  private static final String HIT = "WITHIN 10 MINUTES HAVING SUM(seconds) > %d";

  @ParameterizedTest
  @CsvSource({"20000, 1", "20000, 10", "300, 300"})
  void keysThatAreDecided(int keys, int calls) {
    assertCounted(shard(2, 1, rule -> HIT.formatted(1_000_000)), keys, calls);
  }

  @ParameterizedTest
  @CsvSource({"4000, 1, 1", "2000, 10, 1", "200, 100, 1", "1000, 1, 10", "1000, 10, 10"})
  void keysThatWaitForASite(int keys, int rules, int calls) {
    LoadedShard loaded =
        shard(2, rules, rule -> HIT.formatted(100 * calls - 1 - rule % 50) + " WAIT FOR ALL SITES");
    loaded.isCut = true;

    assertCounted(loaded, keys, calls);
  }

  @ParameterizedTest
  @CsvSource({"4000, 4, 1", "1000, 40, 1", "300, 40, 10"})
  void keysThatWaitForPulls(int keys, int sites, int rules) {
    LoadedShard loaded = shard(sites, rules, rule -> HIT.formatted(101 + rule));
    loaded.allowance = WeightLevel.atMost(0.5 / sites);

    assertCounted(loaded, keys, 1);
  }

  @ParameterizedTest
  @CsvSource({"20000, 1", "4000, 10"})
  void windowsThatHaveYetToFallDue(int keys, int rules) {
    assertCounted(shard(2, rules, DueWindowsOnDiskTest::neverEnded), keys, 1);
  }

  @ParameterizedTest
  @CsvSource({"100, 1", "50, 10"})
  void busyKeysNearAHit(int keys, int rules) {
    String near = "WITHIN 10 MINUTES WHERE risky HAVING SUM(seconds) > %d WITH PROBABILITY >= 0.8";

    assertCounted(shard(2, rules, rule -> near.formatted(29_000 + rule)), keys, 300);
  }

  private static LoadedShard shard(int sites, int rules, IntFunction<String> body) {
    return new LoadedShard(new MemoryBudget(Long.MAX_VALUE), sites, rules, body);
  }

  private static void assertCounted(LoadedShard loaded, int keys, int calls) {
    loaded.start().call(LoadedShard.keys(keys), calls);
    loaded.passSeconds(3);
    long counted = loaded.memory.use().totalBytes();
    long withShard = liveBytes();
    loaded.release();
    long held = withShard - liveBytes();

    assertThat(counted).isCloseTo(held, withinPercentage(25));
    assertThat(loaded.memory.use().totalBytes()).isZero();
  }

  private static long liveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
