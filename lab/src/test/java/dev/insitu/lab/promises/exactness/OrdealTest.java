package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.history.Violation;
import dev.insitu.lab.simulator.Ordeal;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A sample of what {@code insitu ordeal} runs by the thousand. Of those, about 6% have a late
 * alert: see journal/new-seeds.md.
 */
@Tag("slow")
class OrdealTest {
  /** Seed 3 floods a key beyond what a coordinator holds. */
  static LongStream seeds() {
    return LongStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyPromiseHoldsWhileFaultsBeginApart(long seed) {
    assertThat(new Ordeal(seed, true, null).run().verdict().violations()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyPromiseHolds(long seed) {
    assertThat(new Ordeal(seed, false, null).run().verdict().violations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5})
  void everyPromiseHoldsWhileListsChange(long offset) {
    assertThat(
            new Ordeal(Ordeal.FIRST_LIST_SEED + offset, false, null).run().verdict().violations())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        Ordeal.FIRST_JOIN_SEED + 1000,
        Ordeal.FIRST_JOIN_SEED + 1001,
        Ordeal.FIRST_JOIN_SEED + 770_085, // A stream gains columns after an event of a join.
        Ordeal.FIRST_LONG_SEED + 2000
      })
  void everyPromiseHoldsOverTwoStreamsAndLongWindows(long seed) {
    assertThat(new Ordeal(seed, false, null).run().verdict().violations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 10, 18, 20, 149, 275})
  void everyPromiseHoldsForRulesThatSettle(long number) {
    assertThat(
            new Ordeal(Ordeal.FIRST_SETTLE_SEED + number, false, null).run().verdict().violations())
        .isEmpty();
  }

  static LongStream extendedSeeds() {
    return LongStream.range(0, 10).map(seed -> Ordeal.FIRST_EXTENDED_SEED + seed);
  }

  @ParameterizedTest
  @MethodSource("extendedSeeds")
  void everyPromiseHoldsForTheRestOfTheLanguage(long seed) {
    assertThat(new Ordeal(seed, false, null).run().verdict().violations()).isEmpty();
  }

  static LongStream crampedSeeds() {
    return LongStream.range(10, 16).map(seed -> Ordeal.FIRST_CRAMPED_SEED + seed);
  }

  /**
   * A site that needs a commit for each note of a burst can't be on time, but must be right. No
   * real site has such limits, so a seed that is late must be on time without them.
   */
  @ParameterizedTest
  @MethodSource("crampedSeeds")
  void everyAnswerIsRightWhileSitesWorkInTinyPieces(long seed) {
    List<Violation> violations = new Ordeal(seed, false, null).run().verdict().violations();
    assertThat(violations).allMatch(it -> it.kind() == Violation.Kind.LATE);
    if (!violations.isEmpty()) {
      assertThat(new Ordeal(seed, false, null).withUsualLimits().run().verdict().violations())
          .isEmpty();
    }
  }

  /** A key that is parked for lack of heap waits for its turn, so these may be late too. */
  @ParameterizedTest
  @ValueSource(longs = {6, 7, 10, 12, 13})
  void everyAnswerIsRightWhileCoordinatorsWorkInTinyPieces(long offset) {
    everyAnswerIsRightWhileSitesWorkInTinyPieces(Ordeal.FIRST_CRAMPED_COORDINATOR_SEED + offset);
  }

  /** Seeds that once gave a wrong answer. */
  @ParameterizedTest
  @ValueSource(
      longs = {
        400_674,
        600_049,
        7_100_344,
        12_000_345,
        21_000_008,
        21_000_195,
        1_000_007_024,
        1_000_049_007
      })
  void anOldWrongAnswerStaysMended(long seed) {
    assertThat(new Ordeal(seed, false, null).run().verdict().violations()).isEmpty();
  }

  /** The site had long caught up with the rule that it missed, and lags since a later cut. */
  @Test
  void aNewOwnerLeavesNoSiteOutForAnEarlierAbsence() {
    assertAtWorstLate(950_610_000_565L, true);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 6})
  void everyAnswerIsRightWhileTakeoversComeFasterThanLoadsEnd(long offset) {
    assertAtWorstLate(Ordeal.FIRST_TAKEOVER_SEED + offset, offset % 2 == 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 7, 10})
  void everyAnswerIsRightWhileProposalsAreLost(long offset) {
    assertAtWorstLate(Ordeal.FIRST_LOST_PROPOSAL_SEED + offset, false);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 8})
  void everyAnswerIsRightWhileFeaturesAndLossesMix(long offset) {
    assertAtWorstLate(Ordeal.FIRST_MIXED_SEED + offset, false);
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 9})
  void eachRecordIsSavedOnceAmidAllThat(long offset) {
    assertAtWorstLate(Ordeal.FIRST_REPEAT_SEED + offset, false);
  }

  @Test
  void noSiteIsNamedAfterItsFault() {
    assertAtWorstLate(40_610_000_263L, false);
    assertAtWorstLate(900_610_020_065L, true);
  }

  @Test
  void norIsOneThatANewOwnerMustFirstDialAgain() {
    assertAtWorstLate(900_610_000_442L, false);
  }

  @Test
  void aNewOwnerListsTheOverdueVerdictOfAFloodingKey() {
    assertAtWorstLate(40_610_000_469L, true);
  }

  @Test
  void aFloodingKeyIsListedIfItsWindowsWereOldWhenTheyOpened() {
    assertAtWorstLate(100_610_020_173L, true);
  }

  /** A rule has lagged for half an hour, and the lead settles the sites as it wakes. */
  @Test
  void aLeadThatHearsNoSiteForAMomentCausesNoGap() {
    assertAtWorstLate(970_610_000_608L, false);
  }

  @Test
  void noPendingWindowHasTooHighAProbability() {
    assertAtWorstLate(1_610_020_154, false);
  }

  private static void assertAtWorstLate(long seed, boolean apart) {
    assertThat(new Ordeal(seed, apart, null).run().verdict().violations())
        .allMatch(it -> it.kind() == Violation.Kind.LATE);
  }

  /** It once had a late alert, while faults overlapped. */
  @Test
  void anOldLateAlertStaysOnTime() {
    assertThat(new Ordeal(1_051_300_767, false, null).run().verdict().violations()).isEmpty();
  }

  @Test
  void aSeedReplaysExactly() {
    for (long seed = 0; seed < 4; seed++) {
      assertThat(new Ordeal(seed, false, null).run().fingerprint())
          .isEqualTo(new Ordeal(seed, false, null).run().fingerprint());
    }
  }
}
