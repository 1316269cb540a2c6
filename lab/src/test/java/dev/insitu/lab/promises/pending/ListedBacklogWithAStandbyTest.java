package dev.insitu.lab.promises.pending;

import dev.insitu.lab.simulator.World;
import dev.insitu.testing.KnownBug;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The same tests with a standby. An override without an annotation is not run. */
class ListedBacklogWithAStandbyTest extends ListedBacklogTest {
  private static final String IN_ORDER =
      "An owner that loads nothing reads a returning site's backlog in order.";
  private static final String STILL_LAGS = "It says so for a moment after the last alert.";

  @Override
  Consumer<World> standby() {
    return world -> {};
  }

  @Override
  @Test
  @ExpectedToFail(value = IN_ORDER, withExceptions = KnownBug.class)
  void aFewMatchesAmongManyKeysComeWithinFiveSecondsOfTheReturn() {
    KnownBug.breaks(super::aFewMatchesAmongManyKeysComeWithinFiveSecondsOfTheReturn);
  }

  @Override
  @Test
  @ExpectedToFail(value = IN_ORDER, withExceptions = KnownBug.class)
  void aPageOfOneKeyDoesNotLeaveOutAMatchThatTheReplayHasYetToName() {
    KnownBug.breaks(super::aPageOfOneKeyDoesNotLeaveOutAMatchThatTheReplayHasYetToName);
  }

  @Test
  @ExpectedToFail(value = STILL_LAGS, withExceptions = KnownBug.class)
  void aRuleDoesNotLagOnceASmallBacklogIsWorkedOff() {
    KnownBug.breaks(() -> aRuleDoesNotLagOnceItsBacklogIsWorkedOff(800, 0));
  }

  @Test
  void norSoonAfterALargerOne() {
    aRuleDoesNotLagOnceItsBacklogIsWorkedOff(1_400, 3_500);
  }

  @Override
  void aRuleDoesNotLagOnceItsBacklogIsWorkedOff(int matches, long noticeMs) {
    super.aRuleDoesNotLagOnceItsBacklogIsWorkedOff(matches, noticeMs);
  }

  /** It asserts that a replay is under way. {@link PendingAfterAPromotionTest} has its twin. */
  @Override
  void aPageHasTheWindowsThatAReturningSiteCompletesAfterATakeover() {
    throw new UnsupportedOperationException();
  }

  /** It asserts that a replay is under way. {@link PendingAfterAPromotionTest} has its twin. */
  @Override
  void aPageSaysThatItMayLackMatchesUntilAnOverdueReplayIsDone() {
    throw new UnsupportedOperationException();
  }

  /** It asserts that a replay is under way. {@link PendingAfterAPromotionTest} has its twin. */
  @Override
  void theWholeListHasTheMatchesThatAnOverdueReplayHasYetToLookUp() {
    throw new UnsupportedOperationException();
  }

  /** It asserts that a replay is under way. {@link PendingAfterAPromotionTest} has its twin. */
  @Override
  void keysThatWaitOverAMinuteForTheirLookupsLeaveNoGap() {
    throw new UnsupportedOperationException();
  }
}
