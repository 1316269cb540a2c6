package dev.insitu.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.state.InMemoryKeyDisk;
import dev.insitu.coordinator.state.PageStore;
import dev.insitu.coordinator.work.MemoryBudget;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More windows wait for their time than the heap has room for, and then all fall due at once. */
class DueWindowsOnDiskTest {
  private static final long BUDGET_BYTES = 2 << 20;
  private static final int RULES = 4;
  private static final List<String> KEYS = LoadedShard.keys(2_500);

  /** A call that no call of 0 s follows within three minutes or more. */
  static String neverEnded(int rule) {
    return "WITHIN %d SECONDS PATTERN (opened NOT closed) DEFINE opened AS seconds > 0, closed AS seconds = 0 SETTLE 1 SECOND"
        .formatted(180 + 5 * rule);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.01})
  void eachIsAlertedWithinTheBudget(double failingWrites) {
    LoadedShard loaded = loaded(failingWrites);
    loaded.passSeconds(60);
    assertThat(loaded.memory.use().totalBytes()).isLessThan(BUDGET_BYTES);

    long mostParked = 0;
    for (int second = 0; second < 600; second++) {
      loaded.passSeconds(1);
      mostParked = Math.max(mostParked, loaded.shard.stats().parkedKeys());
      assertThat(loaded.memory.use().totalBytes()).isLessThan(2 * BUDGET_BYTES);
    }

    assertThat(mostParked).isGreaterThan(KEYS.size() / 2);
    assertThat(IntStream.range(0, RULES))
        .allSatisfy(
            rule ->
                assertThat(KEYS)
                    .allMatch(key -> loaded.log.alertedEnds("r" + rule, key).higher(0L) != null));
    assertThat(loaded.log.records().nextOffset()).isEqualTo((long) RULES * KEYS.size());
  }

  @Test
  void noCheckpointPassesThoseOnTheDisk() {
    LoadedShard loaded = loaded(0);
    long dueBeat = loaded.nowBeat() + 2 * 179;
    loaded.passSeconds(100);
    assertThat(loaded.checkpoint().beat()).isEqualTo(loaded.nowBeat());

    loaded.passSeconds(70);
    assertThat(loaded.checkpoint().beat()).isLessThan(dueBeat - 100);
  }

  @Test
  void withoutADiskTheyCountAgainstTheSitesThatBringThem() {
    LoadedShard loaded = loaded(1);

    assertThat(loaded.shard.stats().totalHeldBytes()).isGreaterThan(BUDGET_BYTES);
  }

  private static LoadedShard loaded(double failingWrites) {
    SplittableRandom random = new SplittableRandom(1);
    InMemoryKeyDisk disk =
        new InMemoryKeyDisk() {
          @Override
          public boolean put(byte[] name, byte[] value) {
            return random.nextDouble() >= failingWrites && super.put(name, value);
          }

          @Override
          public boolean delete(byte[] name) {
            return random.nextDouble() >= failingWrites && super.delete(name);
          }
        };
    MemoryBudget memory =
        new MemoryBudget(BUDGET_BYTES, disk, PageStore.SIMULATED).withLeastQuota(BUDGET_BYTES);
    LoadedShard loaded =
        new LoadedShard(memory, 2, RULES, DueWindowsOnDiskTest::neverEnded).start();
    loaded.call(KEYS, 1);
    return loaded;
  }
}
