package dev.insitu.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class CodecQueueTest {
  private final Queue<Runnable> loop = new ArrayDeque<>();
  private final Queue<Runnable> pool = new ArrayDeque<>();
  private final List<Integer> delivered = new ArrayList<>();
  private final CodecQueue queue = new CodecQueue(loop::add, pool::add, failure -> drop());

  @Test
  void queuedMessagesShareOneChangeOfThreadsAndKeepTheirOrder() {
    for (int number = 0; number < 5; number++) {
      decode(number % 2 == 0, number);
    }
    pool.remove().run();
    decode(false, 5);
    runLoop();

    assertThat(delivered).containsExactly(0, 1, 2, 3, 4, 5);
    assertThat(pool).isEmpty();
  }

  @Test
  void nothingIsDeliveredAfterABadMessage() {
    decode(true, 0);
    queue.decode(true, () -> Integer.parseInt("bad"), delivered::add);
    decode(true, 2);
    pool.remove().run();
    runLoop();

    assertThat(delivered).containsExactly(0);
  }

  private void decode(boolean large, int number) {
    queue.decode(large, () -> number, delivered::add);
  }

  private void drop() {
    queue.dropIncoming();
  }

  private void runLoop() {
    while (!loop.isEmpty()) {
      loop.remove().run();
    }
  }
}
