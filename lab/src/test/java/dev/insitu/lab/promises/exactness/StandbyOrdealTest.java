package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.history.Violation;
import dev.insitu.lab.simulator.Ordeal;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeds of {@link OrdealTest} with a standby in trouble, and with none. */
@Tag("slow")
class StandbyOrdealTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 4, 5, Ordeal.FIRST_BROKEN_LINK_SEED + 1})
  void everyPromiseHoldsThroughHandoversAndFaultsOfTheStandby(long seed) {
    assertThat(violations(Ordeal.WITH_STANDBY_FAULTS + seed, true)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        Ordeal.FIRST_SETTLE_SEED + 3,
        Ordeal.FIRST_MIXED_SEED + 2,
        Ordeal.FIRST_LOST_PROPOSAL_SEED + 3 // A site returns while the standby is in mid-copy.
      })
  void everyAnswerIsRightWhileTheyOverlapWithAllElse(long seed) {
    assertThat(violations(Ordeal.WITH_STANDBY_FAULTS + seed, false))
        .allMatch(it -> it.kind() == Violation.Kind.LATE);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 4, 5})
  void everyPromiseHoldsThroughColdTakeovers(long seed) {
    assertThat(violations(Ordeal.WITHOUT_STANDBY + seed, false)).isEmpty();
  }

  private static List<Violation> violations(long seed, boolean apart) {
    return new Ordeal(seed, apart, null).run().verdict().violations();
  }
}
