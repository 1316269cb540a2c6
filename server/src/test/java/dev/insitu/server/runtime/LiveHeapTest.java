package dev.insitu.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import org.junit.jupiter.api.Test;

class LiveHeapTest {
  private static final long MB = 1 << 20;
  private static final long PAUSE_MS = 500;

  private long nowMs;
  private long liveMb;
  private long garbageMb;
  private int collections;
  private final LiveHeap heap =
      new LiveHeap(1000 * MB, () -> (liveMb + garbageMb) * MB, this::collect, () -> nowMs);

  private void collect() {
    collections++;
    garbageMb = 0;
    nowMs += PAUSE_MS;
  }

  private void run(long ms) {
    for (long untilMs = nowMs + ms; nowMs < untilMs; nowMs += LiveHeap.POLL_MS) {
      heap.poll();
    }
  }

  @Test
  void garbageNeverMakesItFull() {
    liveMb = 400;
    garbageMb = 550;
    for (int polls = 0; polls < 100; polls++) {
      run(LiveHeap.POLL_MS);
      assertThat(heap.isFull()).isFalse();
    }
    assertThat(heap.bytes()).isEqualTo(400 * MB);
  }

  @Test
  void aCollectorThatKeepsUpIsLeftAlone() {
    liveMb = 400;
    for (int cycles = 0; cycles < 10; cycles++) {
      garbageMb = 440;
      run(60_000);
      garbageMb = 500;
      run(500);
    }
    assertThat(collections).isZero();
  }

  @Test
  void isFullUntilWhatFilledItHasDied() {
    liveMb = 900;
    run(2_000);
    assertThat(heap.isFull()).isTrue();
    assertThat(heap.warning()).isPresent();

    run(600_000);
    assertThat(heap.isFull()).isTrue();
    assertThat(collections * PAUSE_MS).isLessThan(600_000 / 25);

    liveMb = 500;
    garbageMb = 300;
    run(20_000);
    assertThat(heap.isFull()).isFalse();
    assertThat(heap.warning()).isEmpty();
  }

  @Test
  void hasRoomByWhatIsAliveAndCollectsOnlyBeforeItSaysNo() {
    liveMb = 400;
    garbageMb = 300;
    assertThat(heap.hasRoomFor(150 * MB)).isTrue();
    assertThat(collections).isZero();

    assertThat(heap.hasRoomFor(350 * MB)).isTrue();
    assertThat(collections).isOne();

    garbageMb = 300;
    assertThat(heap.hasRoomFor(351 * MB)).isFalse();
  }

  @Test
  void seesWhatThisProcessHolds() {
    LiveHeap real = LiveHeap.ofThisProcess(() -> 0);
    byte[][] held = new byte[64 << 10][1 << 10];
    ManagementFactory.getMemoryMXBean().gc();
    real.poll();
    assertThat(real.bytes()).isBetween(64 * MB, Runtime.getRuntime().totalMemory());
    Reference.reachabilityFence(held);
  }
}
