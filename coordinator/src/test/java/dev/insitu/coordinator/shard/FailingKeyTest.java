package dev.insitu.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.PendingPage;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key whose evaluation fails stops no other key or rule, and is not silently dropped. */
class FailingKeyTest {
  private static final List<String> KEYS = LoadedShard.keys(2);
  private static final String FAILING = KEYS.get(0);

  /** A text in a column of numbers stands for a bug. No site could send one. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE seconds * 2 > 5 HAVING COUNT(*) >= 2",
        "HAVING AVG(seconds) > 5 SETTLE 1 SECOND",
        "PATTERN (a b) DEFINE a AS seconds * 2 > 5, b AS b.seconds * 2 > a.seconds"
      })
  void aBugLeavesItsWindowsPendingUntilTheyGetAGap(String body) {
    LoadedShard loaded = shard(body);
    loaded.seconds = new Value.Text("bug");
    loaded.call(List.of(FAILING), 2);
    loaded.seconds = new Value.Int(100);
    loaded.call(List.of(KEYS.get(1)), 2);
    loaded.passSeconds(5);

    assertThat(loaded.failures).isNotEmpty().allMatch(ClassCastException.class::isInstance);
    assertThat(isAlerted(loaded, "r0", KEYS.get(1))).isTrue();
    assertThat(isAlerted(loaded, "r1", FAILING)).isTrue();
    assertIsPending(loaded);
    assertThat(loaded.owedGapMs).isEqualTo(Time.MAX_TIME);

    loaded.passSeconds((int) (Time.KEPT_MS / 1_000));
    assertThat(loaded.owedGapMs).isLessThan(61_000);
  }

  @Test
  void aTableThatHadNoRoomIsAlertedOnceThereIsSome() {
    LoadedShard loaded =
        shard(
            "WHERE risky HAVING SUM(seconds) > 269000 AND COUNT(*) >= 50 WITH PROBABILITY >= 0.5");
    loaded.hasRoom = false;
    loaded.call(List.of(FAILING), 3_000);
    loaded.passSeconds(5);
    assertThat(loaded.failures).isNotEmpty().allMatch(it -> it.getMessage().contains("heap"));
    assertIsPending(loaded);

    loaded.hasRoom = true;
    loaded.passSeconds(40);
    assertThat(isAlerted(loaded, "r0", FAILING)).isTrue();
  }

  private static LoadedShard shard(String body) {
    return new LoadedShard(
            new MemoryBudget(Long.MAX_VALUE),
            2,
            2,
            rule ->
                "WITHIN 1 MINUTE %s QUIET 1 MINUTE"
                    .formatted(rule == 0 ? body : "HAVING COUNT(*) >= 2"))
        .start();
  }

  private static void assertIsPending(LoadedShard loaded) {
    CompletableFuture<PendingPage> page = loaded.shard.pending("", PendingWindow.Cursor.START, 10);
    CompletableFuture<KeyStatus> status = loaded.shard.keyStatus("r0", FAILING, 62_000);
    loaded.passSeconds(5);

    assertThat(page.getNow(null).windows())
        .isNotEmpty()
        .allMatch(it -> it.key().equals(FAILING) && it.rule().equals("r0") && it.evaluating());
    assertThat(status.getNow(null).evaluating()).isTrue();
  }

  private static boolean isAlerted(LoadedShard loaded, String rule, String key) {
    return loaded.log.alertedEnds(rule, key).higher(0L) != null;
  }
}
