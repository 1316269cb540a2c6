package dev.insitu.lab.promises.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.message.Command;
import dev.insitu.testing.KnownBug;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** Claims for late events reach back twice as far as the events, and s2 is cut off meanwhile. */
class NeedlessGapTest {
  private static final long MINUTE_MS = 60_000;

  private final Stage stage =
      new Stage(
          """
          CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
          CREATE RULE spread ON calls PARTITION BY caller WITHIN 10 SECONDS
          WHERE premium HAVING COUNT(DISTINCT site) >= 3 WITH PROBABILITY >= 0.3;
          """);

  @ParameterizedTest
  @CsvSource({"30, 50, false", "30, 50, true", "25, 600, false"})
  void noGapIsWrittenWhileNoEventHasExpired(int lateMinutes, int cutSeconds, boolean takeover) {
    cutWithLateEvents(lateMinutes, cutSeconds, takeover);

    assertThat(stage.gaps()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aGapCoversTheEventsThatHave(boolean takeover) {
    long oldestMs = cutWithLateEvents(54, 600, takeover);

    assertThat(stage.gaps())
        .anyMatch(
            gap ->
                gap.site().equals("s2") && gap.fromMs() <= oldestMs && oldestMs <= gap.untilMs());
  }

  /** The shorter returns end before the next checkpoints. */
  @CartesianTest
  @Tag("slow")
  void twoCutsWithAShortReturnBetweenThemDoNotAddUp(
      @CartesianTest.Values(longs = {4_000, 15_000}) long returnMs,
      @CartesianTest.Values(booleans = {false, true}) boolean isAnotherAway) {
    // An alert that left the other site out would owe a revision, and so a gap.
    double premium = isAnotherAway ? 0.001 : 1;
    Stage plain = new Stage(Stage.RULES);
    plain.pass(2 * MINUTE_MS);
    for (int cut = 0; cut < 2; cut++) {
      plain.cut("s0");
      plain.call("s0", 2, premium);
      plain.pass(30 * MINUTE_MS);
      if (isAnotherAway && cut == 0) {
        plain.cut("s1");
      }
      plain.pass(5 * MINUTE_MS);
      plain.heal("s0");
      plain.pass(cut == 0 ? returnMs : 15_000);
    }
    if (isAnotherAway) {
      plain.heal("s1");
      plain.pass(15_000);
    }

    assertThat(plain.alerts()).hasSize(isAnotherAway ? 0 : 2);
    assertThat(plain.gaps()).isEmpty();
  }

  @Test
  void norDoTheyIfTheOwnerFailsSomeSecondsAfterTheFirst() {
    assertThat(gapsOfTwoCutsAroundATakeover(4_000)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Only the next checkpoints tell the log that the first backlog was decided.",
      withExceptions = KnownBug.class)
  void norDoTheyIfTheOwnerFailsBetweenThem() {
    List<Command.Gap> gaps = gapsOfTwoCutsAroundATakeover(3_000);

    KnownBug.breaks(() -> assertThat(gaps).isEmpty());
  }

  private static List<Command.Gap> gapsOfTwoCutsAroundATakeover(long returnMs) {
    Stage plain = new Stage(Stage.RULES);
    plain.pass(2 * MINUTE_MS);
    plain.cut("s0");
    plain.call("s0", 2, 1);
    plain.pass(MINUTE_MS);
    standStill(plain, 35 * MINUTE_MS);
    plain.heal("s0");
    plain.pass(returnMs);
    assertThat(plain.alerts()).hasSize(1);

    plain.cut("s0");
    plain.restartCoordinators();
    plain.pass(MINUTE_MS);
    standStill(plain, 35 * MINUTE_MS);
    plain.heal("s0");
    plain.pass(15_000);

    return plain.gaps();
  }

  /** Each new owner passes the debt of the site that has just returned on to the next to leave. */
  @Test
  @Tag("slow")
  void aRowOfCutsAndTakeoversDoesNotAgeEventsThatWereLongDecided() {
    Stage plain = new Stage(Stage.RULES);
    plain.pass(2 * MINUTE_MS);
    int rounds = 15;
    for (int round = 0; round < rounds; round++) {
      String away = "s" + round % 3;
      plain.cut(away);
      plain.restartCoordinators();
      for (String site : List.of("s0", "s1", "s2")) {
        long timeMs = plain.world.sites.get(site).get(0).nowMs() - 58 * MINUTE_MS;
        plain.save(site, Collections.nCopies(2, site + "/" + round), 1, timeMs);
      }
      plain.pass(20_000);
      plain.heal(away);
      plain.pass(10_000);
    }
    plain.pass(MINUTE_MS);

    assertThat(plain.alerts()).hasSize(3 * rounds);
    assertThat(plain.gaps()).isEmpty();
  }

  private static void standStill(Stage stage, long spanMs) {
    stage.world.machines().forEach(Machine::pause);
    stage.pass(spanMs);
    stage.world.machines().forEach(Machine::resume);
    stage.pass(5_000);
  }

  /** The first site's backlog has a window that only the second could decide. */
  @CartesianTest
  @Tag("slow")
  void aBacklogThatWaitsForAnotherSiteStillGetsItsGap(
      @CartesianTest.Values(booleans = {false, true}) boolean isCutAgain,
      @CartesianTest.Values(booleans = {false, true}) boolean takeover) {
    Stage plain = new Stage(Stage.RULES);
    plain.pass(2 * MINUTE_MS);
    plain.call("s1", 1, 0.9);
    plain.pass(3_000);
    plain.cut("s0");
    long endMs = plain.active().nowMs();
    plain.call("s0", 1, 0.9, endMs);
    plain.pass(30 * MINUTE_MS);
    plain.cut("s1");
    plain.pass(5 * MINUTE_MS);
    plain.heal("s0");
    plain.pass(4_000);
    if (isCutAgain) {
      plain.cut("s0");
    }
    plain.pass(MINUTE_MS);
    if (takeover) {
      plain.restartCoordinators();
    }
    plain.pass(35 * MINUTE_MS);
    if (isCutAgain) {
      plain.heal("s0");
    }
    plain.heal("s1");
    plain.pass(15_000);

    assertThat(plain.alerts()).isEmpty();
    assertThat(plain.gaps())
        .anyMatch(
            gap -> gap.site().equals("s1") && gap.fromMs() <= endMs && endMs <= gap.untilMs());
  }

  /** Returns the time of the oldest event, which is five minutes later still. */
  private long cutWithLateEvents(int lateMinutes, int cutSeconds, boolean takeover) {
    stage.pass(2 * MINUTE_MS);
    long newestMs = stage.active().nowMs() - lateMinutes * MINUTE_MS;
    saveLightEvents("s2", newestMs);
    saveLightEvents("s1", newestMs);
    stage.pass(3_000);
    stage.cut("s2");
    stage.pass(3_000);
    saveLightEvents("s0", newestMs);
    stage.pass(3_000);
    if (takeover) {
      stage.restartCoordinators();
    }
    stage.pass(cutSeconds * 1_000L - 6_000);
    stage.heal("s2");
    stage.pass(15_000);
    return newestMs - 5 * MINUTE_MS;
  }

  private void saveLightEvents(String site, long newestMs) {
    IntStream.rangeClosed(0, 30)
        .forEach(
            key ->
                stage.save(
                    site, Collections.nCopies(12, "k" + key), 0.1, newestMs - key * 10_000L));
  }

  @Test
  void noGapIsWrittenForASecondCut() {
    cutLongAndThenAnotherSite(false);

    assertThat(stage.gaps()).isEmpty();
  }

  @Test
  void noGapIsWrittenForASecondCutAfterATakeover() {
    cutLongAndThenAnotherSite(true);

    assertThat(stage.gaps()).isEmpty();
  }

  @Test
  void aSecondCutAfterATakeoverStillGetsTheGapForSettledEventsThatExpireInIt() {
    stage.pass(2 * MINUTE_MS);
    long newestMs = stage.active().nowMs() - 54 * MINUTE_MS;
    saveLightEvents("s2", newestMs);
    saveLightEvents("s1", newestMs);
    stage.pass(3_000);
    stage.cut("s2");
    stage.pass(3_000);
    saveLightEvents("s0", newestMs);
    stage.pass(2 * MINUTE_MS);
    stage.restartCoordinators();
    stage.pass(10_000);
    stage.cut("s1");
    stage.pass(5_000);
    stage.heal("s2");
    stage.pass(6 * MINUTE_MS);
    stage.heal("s1");
    stage.pass(15_000);

    long oldestMs = newestMs - 5 * MINUTE_MS;
    assertThat(stage.gaps())
        .anyMatch(
            gap ->
                gap.site().equals("s1") && gap.fromMs() <= oldestMs && oldestMs <= gap.untilMs());
  }

  /** The events of s0 and s1 are settled during the first cut. None gets older than 40 minutes. */
  private void cutLongAndThenAnotherSite(boolean takeover) {
    stage.pass(2 * MINUTE_MS);
    long newestMs = stage.active().nowMs() - 30 * MINUTE_MS;
    saveLightEvents("s2", newestMs);
    saveLightEvents("s1", newestMs);
    stage.pass(3_000);
    stage.cut("s2");
    stage.pass(3_000);
    saveLightEvents("s0", newestMs);
    stage.pass(2 * MINUTE_MS);
    if (takeover) {
      stage.restartCoordinators();
    }
    stage.pass(10_000);
    stage.cut("s1");
    stage.pass(5_000);
    stage.heal("s2");
    stage.pass(MINUTE_MS);
    stage.heal("s1");
    stage.pass(15_000);
  }
}
