package dev.insitu.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.alerts.TermIndex;
import org.junit.jupiter.api.Test;

class CollidingTermsTest {
  @Test
  void aSearchForOneKeyDoesNotReadTheAlertsOfAllWithItsHashCode() {
    assertThat(TermIndex.keyTerm("Aa")).isNotEqualTo(TermIndex.keyTerm("BB"));
  }
}
