package dev.insitu.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EventLoopWatchdogTest {
  private final CoreThread core = new CoreThread();

  private final EventLoopWatchdog watchdog = new EventLoopWatchdog(core);
  private final CompletableFuture<Void> release = new CompletableFuture<>();

  @AfterEach
  void stop() {
    release.complete(null);
    watchdog.close();
    core.close();
  }

  @Test
  void aCoreThatWorksThroughABacklogIsLeftAlone() {
    for (int i = 0; i < 2 * EventLoopWatchdog.STUCK_TICKS; i++) {
      finishATask();
      watchdog.tick();
    }

    assertThat(watchdog.hindrance()).isEmpty();
  }

  @Test
  void aStuckCoreIsNotReadyUntilItGoesOn() {
    hang();
    tick(EventLoopWatchdog.STUCK_TICKS);

    assertThat(watchdog.hindrance()).isPresent();

    release.complete(null);
    finishATask();
    watchdog.tick();
    assertThat(watchdog.hindrance()).isEmpty();
  }

  @Test
  void theLongestTaskIsRememberedForAWhile() {
    hang();
    tick(11);
    release.complete(null);
    finishATask();
    watchdog.tick();

    assertThat(watchdog.longestTaskSeconds()).isEqualTo(0.5);
    for (int i = 0; i < 200; i++) {
      finishATask();
      watchdog.tick();
    }
    assertThat(watchdog.longestTaskSeconds()).isZero();
  }

  @Test
  void aHungCoreEndsTheNode() {
    hang();
    tick(EventLoopWatchdog.HUNG_TICKS);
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
      watchdog.tick();
    }
  }
}
