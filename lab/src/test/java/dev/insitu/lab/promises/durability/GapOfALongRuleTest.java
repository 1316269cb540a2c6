package dev.insitu.lab.promises.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The keys' events are an hour old and long judged when s2 is cut off. New events then have some of
 * them sent again for one rule, which leaves their windows pending under the other.
 */
class GapOfALongRuleTest {
  private static final long MINUTE_MS = 60_000;
  private static final int KEYS = 80;
  private static final double[] CHANCES = {0, 0.3, 0.6, 0.9, 0.97, 1};

  private final Random random = new Random(1);
  private final Stage stage =
      new Stage(
          """
          CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
          CREATE RULE busy ON calls PARTITION BY caller WITHIN 3 DAYS
          WHERE premium HAVING COUNT(DISTINCT site) >= 2 AND COUNT(*) >= 5 WITH PROBABILITY >= 0.6;
          CREATE RULE exact ON calls PARTITION BY caller WITHIN 7 DAYS
          HAVING COUNT(*) = 6 WITH PROBABILITY >= 0.8 SETTLE 10 SECONDS;
          """);

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void windowsThatWereJudgedGetNoGap(boolean takeover) {
    cutWhileOldWindowsReopen();
    healAfter(4 * MINUTE_MS, takeover);

    assertThat(stage.gaps()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"s0, false", "s0, true", "s2, false", "s2, true"})
  void thoseThatALateEventChangesStillDo(String site, boolean takeover) {
    cutWhileOldWindowsReopen();
    long lateMs = stage.active().nowMs() - 59 * MINUTE_MS;
    stage.save(site, List.of("k0"), 1, lateMs);
    stage.pass(30_000);
    healAfter(8 * MINUTE_MS, takeover);

    assertThat(stage.gaps())
        .anyMatch(
            gap -> gap.site().equals("s2") && gap.fromMs() <= lateMs && lateMs <= gap.untilMs());
  }

  @ParameterizedTest
  @CsvSource({"0", "3000", "8000"})
  void norDoTheyAfterATakeoverEarlyInTheOutage(long takeoverAfterMs) {
    cutAndReopenOldWindows();
    stage.pass(takeoverAfterMs);
    healAfter(4 * MINUTE_MS, true);

    assertThat(stage.gaps()).isEmpty();
  }

  /** The log settles the other sites once a minute, which may be just after the cut. */
  @ParameterizedTest
  @ValueSource(longs = {0, 6, 12, 18, 24, 30, 36, 42, 48, 54})
  void norAtAnyTimeOfTheMinute(long second) {
    cutAndReopenOldWindows(second * 1_000);
    stage.pass(6_000);
    healAfter(4 * MINUTE_MS, true);

    assertThat(stage.gaps()).isEmpty();
  }

  private void cutWhileOldWindowsReopen() {
    cutAndReopenOldWindows();
    stage.pass(30_000);

    long oldMs = stage.active().nowMs() - 62 * MINUTE_MS;
    assertThat(stage.pending(stage.active(), 500)).anyMatch(window -> window.endMs() < oldMs);
  }

  private void cutAndReopenOldWindows() {
    cutAndReopenOldWindows(0);
  }

  private void cutAndReopenOldWindows(long delayMs) {
    stage.pass(2 * MINUTE_MS);
    for (int i = 0; i < 600; i++) {
      call(random.nextInt(KEYS), random.nextInt(3), 55 * MINUTE_MS);
      stage.pass(100);
    }
    stage.pass(7 * MINUTE_MS + delayMs);
    stage.cut("s2");
    stage.pass(3_000);
    for (int key = 0; key < KEYS; key++) {
      call(key, random.nextInt(2), 0);
    }
  }

  private void call(int key, int site, long lateMs) {
    double chance = CHANCES[random.nextInt(CHANCES.length)];
    stage.save("s" + site, List.of("k" + key), chance, stage.active().nowMs() - lateMs);
  }

  private void healAfter(long spanMs, boolean takeover) {
    if (takeover) {
      stage.restartCoordinators();
    }
    stage.pass(spanMs);
    stage.heal("s2");
    stage.pass(15_000);
  }
}
