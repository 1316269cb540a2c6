package dev.insitu.coordinator.alertlog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CollidingTermsTest {
  @Test
  void aSearchForOneKeyDoesNotReadTheAlertsOfAllWithItsHashCode() {
    assertThat(RecordLog.keyTerm("Aa")).isNotEqualTo(RecordLog.keyTerm("BB"));
  }
}
