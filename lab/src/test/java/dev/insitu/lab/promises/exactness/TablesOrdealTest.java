package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.history.Checker;
import dev.insitu.lab.simulator.Ordeal;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeds of {@link OrdealTest} whose rules look values up in tables that keep changing. */
@Tag("slow")
class TablesOrdealTest {
  @ParameterizedTest
  @ValueSource(longs = {Ordeal.FIRST_JOIN_SEED, Ordeal.FIRST_SETTLE_SEED})
  void everyPromiseHolds(long range) {
    Checker.Verdict verdict =
        new Ordeal(Ordeal.WITH_TABLES + range + 8_000_003, false, null).run().verdict();

    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.alerts()).isPositive();
  }

  /** One of its rules has two bounds for each key. */
  @Test
  void everyPromiseHoldsUnderEachFilter() {
    long seed = Ordeal.WITH_FILTER_CHANGES + Ordeal.WITH_TABLES + Ordeal.FIRST_SETTLE_SEED + 146;

    assertThat(new Ordeal(seed, false, null).run().verdict().violations()).isEmpty();
  }
}
