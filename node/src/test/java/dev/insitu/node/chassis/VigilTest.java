package dev.insitu.node.chassis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class VigilTest {
  private final CoreThread core = new CoreThread();
  private final AtomicInteger covered = new AtomicInteger();
  private final Vigil vigil = new Vigil(core, covered::incrementAndGet);
  private final CompletableFuture<Void> release = new CompletableFuture<>();

  @AfterEach
  void stop() {
    release.complete(null);
    vigil.close();
    core.close();
  }

  @Test
  void aCoreThatPollsIsLeftAlone() {
    for (int i = 0; i < 2 * Vigil.STUCK_TICKS; i++) {
      finishATask();
      vigil.onPoll();
      vigil.tick();
    }
    assertThat(covered).hasValue(0);
    assertThat(vigil.hindrance()).isEmpty();
  }

  @Test
  void aCoreThatWorksThroughABacklogIsCoveredThroughout() {
    for (int i = 0; i < 2 * Vigil.STUCK_TICKS; i++) {
      finishATask();
      vigil.tick();
    }
    assertThat(covered).hasValue(2 * Vigil.STUCK_TICKS / Vigil.BUSY_TICKS);
    assertThat(vigil.hindrance()).isEmpty();
  }

  @Test
  void aStuckCoreIsNeitherCoveredNorReadyUntilItGoesOn() {
    hang();
    tick(Vigil.STUCK_TICKS);
    covered.set(0);
    tick(Vigil.STUCK_TICKS);
    assertThat(covered).hasValue(0);
    assertThat(vigil.hindrance()).isPresent();

    release.complete(null);
    finishATask();
    vigil.tick();
    assertThat(vigil.hindrance()).isEmpty();
  }

  @Test
  void aHungCoreEndsTheNode() {
    hang();
    tick(Vigil.HUNG_TICKS);
    assertThatThrownBy(() -> core.end().getNow(null)).rootCause().hasMessageContaining("hangs");
  }

  /** An answer comes just before its task ends, so it takes a second one to be sure. */
  private void finishATask() {
    core.ask(() -> 1).join();
    core.ask(() -> 2).join();
  }

  private void hang() {
    CompletableFuture<Void> begun = new CompletableFuture<>();
    core.execute(
        () -> {
          begun.complete(null);
          release.join();
        });
    begun.join();
  }

  private void tick(int times) {
    for (int i = 0; i < times; i++) {
      vigil.tick();
    }
  }
}
