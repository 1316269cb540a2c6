package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.PendingWindow;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Promises 3 and 5, for windows whose events have expired or were sent long ago. */
class KnownEventsAndLongWindowsTest {
  private static final long MINUTE_MS = 60_000;

  @Test
  void aNewLongRuleGivesNoWrongProbability() {
    Stage stage = withNewLongRule();
    stage.call("s0", 2, 0.9);
    stage.pass(2_000);

    // Refusing the rule, or giving no verdict yet, would be right too.
    assertThat(stage.alerts())
        .filteredOn(alert -> alert.unheard().isEmpty())
        .allSatisfy(alert -> assertThat(alert.probability()).isCloseTo(0.972, within(1e-9)));
  }

  @Test
  @Tag("slow")
  void aNewLongRuleCallsNoMatchClear() {
    Stage stage = withNewLongRule();
    stage.call("s0", 1, 0.9);
    stage.pass(2_000);
    CompletableFuture<KeyStatus> status =
        stage.active().coordinator().keyStatus("long", "+1", stage.active().nowMs());
    stage.pass(2_000);

    if (status.isDone() && !status.isCompletedExceptionally()) {
      assertThat(status.join().verdict()).isNotEqualTo(KeyStatus.Verdict.CLEAR);
    }
  }

  @Test
  void aSentEventHoldsItsWindowIfItsSiteIsCutOffJustAfterATakeover() {
    Stage stage = new Stage(Stage.RULES);
    stage.call("s0", 1, 0.9);
    stage.pass(5_000);
    stage.active().kill();
    stage.pass(300);
    stage.cut("s0");
    stage.pass(10_000);
    stage.call("s1", 2, 0.9);
    stage.pass(3_000);

    assertWaitsForS0(stage);
  }

  @Test
  void aSentEventHoldsItsWindowForALateEventLongAfterATakeover() {
    Stage stage = new Stage(Stage.RULES);
    long timeMs = stage.active().nowMs();
    stage.call("s0", 1, 0.9, timeMs);
    stage.pass(15 * MINUTE_MS);
    stage.active().kill();
    stage.pass(2 * MINUTE_MS);
    stage.cut("s0");
    stage.pass(10_000);
    stage.call("s1", 2, 0.9, timeMs + 1_000);
    stage.pass(3_000);

    assertWaitsForS0(stage);
  }

  @Test
  void evictedEventsHoldTheirWindowForALateEvent() {
    Stage stage = new Stage(Stage.RULES.replace(">= 2", ">= 100"));
    long timeMs = stage.active().nowMs();
    stage.call("s0", 90, 1, timeMs);
    stage.pass(45 * MINUTE_MS);
    stage.cut("s0");
    stage.pass(10_000);
    stage.call("s1", 100, 1, timeMs + 1_000);
    stage.pass(3_000);

    assertWaitsForS0(stage);
  }

  @Test
  void aSentEventHoldsItsWindowWithoutATakeover() {
    Stage stage = new Stage(Stage.RULES);
    stage.call("s0", 1, 0.9);
    stage.pass(5_300);
    stage.cut("s0");
    stage.pass(10_000);
    stage.call("s1", 2, 0.9);
    stage.pass(3_000);

    assertWaitsForS0(stage);
  }

  @Test
  void aWindowWithASentEventIsListedWhenItsSiteIsTheSecondToBeLost() {
    Stage stage =
        new Stage(Stage.RULES.replace(">= 2", ">= 20").replace("0.6;", "0.6 QUIET 10 MINUTES;"));
    List<String> phones =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "+" + "0".repeat(200) + i)
            .filter(phone -> Shards.of(phone) == 0)
            .limit(8)
            .toList();
    phones.forEach(
        it -> stage.save("s0", Collections.nCopies(1_200, it), 0.01, stage.active().nowMs()));
    stage.pass(3 * MINUTE_MS);
    stage.cut("s0");
    stage.pass(30_000);
    phones.forEach(it -> stage.save("s1", Collections.nCopies(9, it), 1, stage.active().nowMs()));
    stage.pass(40_000);
    stage.active().kill();
    stage.pass(15 * MINUTE_MS);
    stage.cut("s1");
    stage.pass(MINUTE_MS);

    assertThat(stage.pending(stage.active(), 1_000))
        .extracting(PendingWindow::key)
        .containsAll(phones);
  }

  private static void assertWaitsForS0(Stage stage) {
    assertThat(stage.alerts()).isEmpty();
    assertThat(stage.pending(stage.active(), 10))
        .anyMatch(window -> window.waitingFor().contains("s0"));
  }

  private static Stage withNewLongRule() {
    Stage stage = new Stage("CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);");
    stage.call("s0", 1, 0.9);
    stage.pass(71 * MINUTE_MS);
    String rule =
        Stage.RULES
            .substring(Stage.RULES.indexOf("CREATE RULE"))
            .replace("busy", "long")
            .replace("10 MINUTES", "3 HOURS");
    stage.world.alertLog.append(
        stage.active(),
        CommandCodec.encode(List.of(new Command.PutRule(rule, stage.active().nowMs()))));
    stage.pass(MINUTE_MS);
    return stage;
  }
}
