package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.simulator.Ordeal;
import dev.insitu.protocol.proto.ActionOutcome.Result;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Seeds of {@link OrdealTest} whose rules act, while a desk lifts their bars. */
@Tag("slow")
class ActingOrdealTest {
  /** It mixes lists that rules test, edits of rules, a limit and a restored log. */
  @Test
  void everyActingAlertHasItsEntryAndNoLiftedBarComesBack() {
    Ordeal ordeal =
        new Ordeal(Ordeal.WITH_ACTIONS + Ordeal.FIRST_MIXED_SEED + 7_900_001, false, null);

    assertThat(ordeal.run().verdict().violations()).isEmpty();
    assertThat(ordeal.actions()).containsKeys(Result.ADDED, Result.EXTENDED, Result.RESTORED);
  }

  @Test
  void barsThatARestoredLogHasLostComeBackUnderLaterOnes() {
    long seed = Ordeal.WITH_LOST_LISTS + Ordeal.WITH_ACTIONS + Ordeal.FIRST_MIXED_SEED + 7_900_003;
    Ordeal ordeal = new Ordeal(seed, false, null);

    assertThat(ordeal.run().verdict().violations()).isEmpty();
    assertThat(ordeal.recoveredLists()).isPositive();
  }
}
