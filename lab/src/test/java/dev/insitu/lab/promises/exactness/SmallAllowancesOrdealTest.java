package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.simulator.Ordeal;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A seed of {@link OrdealTest} whose few sites filter as those of a large cluster do. */
@Tag("slow")
class SmallAllowancesOrdealTest {
  @Test
  void everyPromiseHolds() {
    Ordeal ordeal = new Ordeal(Ordeal.WITH_SMALL_ALLOWANCES + 7_700_001, true, null);

    assertThat(ordeal.run().verdict().violations()).isEmpty();
  }
}
