package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.history.Violation;
import dev.insitu.lab.history.Violation.Kind;
import dev.insitu.lab.simulator.Ordeal;
import dev.insitu.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds of the ordeal that show a bug, open or mended, for which there is no smaller case. */
@Tag("slow")
class OpenSeedsTest {
  /** It is mended: that key holds a known hit, and now gets its lookup. */
  @Test
  void noRuleSaysLiveWhileOneSmallKeyWaitsForALoad() {
    assertThat(violationsBesideLateness(Ordeal.WITHOUT_STANDBY + 980_800_010_390L, true)).isEmpty();
  }

  /** It once had a revision that lacked a step, too. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void noNeedlessHoldLetsALaterHitBeAlertedFirst() {
    List<Violation> found = violationsBesideLateness(2_000_800_020_068L, false);

    assertThat(found).allMatch(it -> it.detail().matches("widened/.* was raised in place of .*"));
    KnownBug.breaks(() -> assertThat(found).isEmpty());
  }

  /**
   * It is mended. The first lookups of its cold load cost a hundred times their budget, and its
   * known hits then got none for 80 s.
   */
  @Test
  void knownHitsAreLookedUpHoweverMuchTheFirstLookupsHaveCost() {
    Ordeal ordeal = new Ordeal(Ordeal.WITHOUT_STANDBY + 970_000_077_102L, true, null);

    assertThat(ordeal.run().verdict().violations()).isEmpty();
  }

  /** It is mended. A promoted gateway judged a site between two reports of what it had missed. */
  @Test
  void aSiteIsNotHeldUpOnItsLineWhileANewGatewayCatchesUp() {
    assertThat(violationsBesideLateness(12_010_950_003_310_001L, false)).isEmpty();
  }

  /** It is mended. The log refused an alert, and took the next, which had counted on that one. */
  @Test
  void theEarliestHitIsAlertedWhileSitesAreSlowThroughATakeover() {
    assertThat(violationsBesideLateness(10_100_001_003_310_006L, false)).isEmpty();
  }

  /** It is mended. A standby had taken an exhibit of a widened join for a plain push. */
  @Test
  void aPromotedStandbyHasTheExhibitsOfAWidenedJoin() {
    assertThat(violationsBesideLateness(10_113_000_551_700_053L, true)).isEmpty();
  }

  /**
   * It is mended. A slow site kept a window from falling due while another was cut off. One of its
   * alerts once named two healthy sites, too.
   */
  @Test
  void thePendingListLeavesOutNoWindow() {
    assertThat(violationsBesideLateness(10_113_000_551_700_111L, true)).isEmpty();
  }

  /** The checker had counted an alert's wait from an event that its site had lost since. */
  @Test
  void noRuleSaysLiveWhileAnAlertWaitsForMinutes() {
    assertThat(violationsBesideLateness(1_023_000_551_710_061L, true)).isEmpty();
  }

  private static List<Violation> violationsBesideLateness(long seed, boolean apart) {
    return new Ordeal(seed, apart, null)
        .run().verdict().violations().stream().filter(it -> it.kind() != Kind.LATE).toList();
  }
}
