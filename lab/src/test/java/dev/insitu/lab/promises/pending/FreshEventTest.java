package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.message.KeyStatus;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/**
 * A site whose clock is 100 ms ahead dates a match 80 ms after a question that followed it. All
 * clocks agree here, so the match is saved at that later time instead.
 */
class FreshEventTest {
  @Test
  void aKeysStatusCountsItIfBothAreInOneBeat() {
    assertThat(probabilityIfAskedAt(200)).isOne();
  }

  @Test
  void soItDoesIfABeatEndsBetweenThem() {
    assertThat(probabilityIfAskedAt(450)).isOne();
  }

  private static double probabilityIfAskedAt(long inBeatMs) {
    Stage stage = new Stage(Stage.RULES);
    stage.pass(5_000);
    stage.pass(500 - stage.active().nowMs() % 500 + inBeatMs);
    long askedMs = stage.active().nowMs();
    CompletableFuture<KeyStatus> answer =
        stage.active().coordinator().keyStatus("busy", "+1", askedMs);
    stage.pass(80);
    stage.call("s0", 2, 1, askedMs - 1_000);
    stage.pass(3_000);
    return answer.orTimeout(1, TimeUnit.SECONDS).join().probability();
  }
}
