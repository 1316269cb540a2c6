package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Matches that need what a coordinator has evicted, or has never had because it took over. */
class ForgottenStateTest {
  private static final long MINUTE_MS = 60_000;
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE busy ON calls PARTITION BY caller WITHIN %d MINUTES
      WHERE premium HAVING COUNT(*) >= 20 WITH PROBABILITY >= 0.6 QUIET 10 MINUTES;
      """;

  private final List<Object> sent = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateEventCompletesAWindowWhoseOtherEventsWereEvicted(boolean takeover) {
    Stage stage = watched(new Stage(RULES.formatted(1)));
    long thenMs = stage.active().nowMs();
    bringNearAMatch(stage);
    stage.pass(20 * MINUTE_MS);
    if (takeover) {
      stage.active().kill();
      stage.pass(10_000);
    }
    sent.clear();

    stage.call("s1", 1, 1, thenMs + 1_000);
    stage.pass(2_000);

    assertThat(sent).anyMatch(Request.Fetch.class::isInstance);
    assertThat(stage.alerts())
        .singleElement()
        .satisfies(it -> assertThat(it.probability()).isEqualTo(1));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void aGiantKeyComesBackInSlicesAndHoldsUpNoOther(boolean coldStart, boolean hasStandby) {
    Stage stage =
        watched(
            new Stage(
                RULES.formatted(10).replace(">= 20", ">= 20001"),
                1,
                world -> world.hasStandby = hasStandby));
    long thenMs = stage.active().nowMs();
    for (int batch = 0; batch < 40; batch++) {
      stage.call("s0", 500, 1, thenMs - batch);
      stage.pass(500);
    }
    stage.call("s0", 1, 0.5995);
    stage.pass(10_000);
    List<Integer> sizes = new ArrayList<>();
    stage.world.fabric.tap(
        (atMs, from, to, message) -> {
          if (message instanceof Message.Restatements restated) {
            sizes.add(restated.statements().size());
          }
        });

    if (coldStart) {
      stage.restartCoordinators();
    } else {
      stage.active().kill();
    }
    stage.pass(2_000);
    assertThat(stage.active().coordinator().isReady()).isTrue();
    assertThat(stage.alerts()).isEmpty();
    stage.call("s1", 1, 0.5);
    stage.pass(15_000);

    if (hasStandby && !coldStart) {
      assertThat(sizes).isEmpty();
    } else {
      assertThat(sizes)
          .allMatch(size -> size < 5_000)
          .filteredOn(size -> size > 1_000)
          .hasSizeBetween(4, 6);
    }
    assertThat(stage.alerts())
        .singleElement()
        .satisfies(it -> assertThat(it.probability()).isCloseTo(0.79975, Offset.offset(1e-9)));
  }

  /** The call that completes the match is so light that its site has no reason to speak of it. */
  @Test
  void anAllowanceThatRisesAfterATakeoverReopensKeysOfTheSnapshots() {
    Stage stage = watched(new Stage(RULES.formatted(10)));
    bringNearAMatch(stage);
    stage.pass(5_000);
    stage.active().kill();
    stage.pass(5_000);
    sent.clear();

    for (int phone = 0;
        phone < 400 && sent.stream().noneMatch(ForgottenStateTest::isAllowance);
        phone++) {
      stage.save("s1", List.of("once " + phone), 0.001, stage.active().nowMs());
      stage.pass(1_000);
    }
    assertThat(sent).anyMatch(ForgottenStateTest::isAllowance);
    assertThat(stage.alerts()).isEmpty();
    stage.call("s1", 1, 0.002);
    stage.pass(2_000);

    assertThat(stage.alerts()).hasSize(1);
  }

  private static boolean isAllowance(Object sent) {
    return sent instanceof Statement.Allowance allowance
        && allowance.level().at(Time.MAX_TIME) > WeightLevel.NONE;
  }

  private static void bringNearAMatch(Stage stage) {
    stage.call("s0", 19, 1);
    stage.call("s0", 1, 0.5995);
  }

  private Stage watched(Stage stage) {
    stage.world.fabric.tap(
        (atMs, from, to, message) -> {
          if (message instanceof Message.Requests requests) {
            sent.addAll(requests.requests());
          } else if (message instanceof Message.Reports reports) {
            sent.addAll(reports.statements());
          }
        });
    return stage;
  }
}
