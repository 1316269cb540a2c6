package dev.insitu.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GatheringExecutorTest {
  private final List<Runnable> thread = new ArrayList<>();
  private final List<Integer> done = new ArrayList<>();
  private final GatheringExecutor executor = new GatheringExecutor(thread::add);

  @Test
  void aTaskThatWakesTheThreadDoesNotPassTheGatheredOnes() {
    executor.gather(() -> done.add(1));
    executor.gather(() -> done.add(2));
    assertThat(thread).isEmpty();

    executor.execute(() -> done.add(3));
    thread.forEach(Runnable::run);

    assertThat(done).containsExactly(1, 2, 3);
    assertThat(executor.release()).isFalse();
  }

  @Test
  void manyTasksComeInShortRuns() {
    IntStream.range(0, 1_000).forEach(task -> executor.gather(() -> done.add(task)));

    assertThat(executor.release()).isTrue();
    thread.forEach(Runnable::run);

    assertThat(thread).hasSize(16);
    assertThat(done).hasSize(1_000).isSorted();
  }
}
