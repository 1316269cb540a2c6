package dev.insitu.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.alerts.RecordLog;
import org.junit.jupiter.api.Test;

class CollidingTermsTest {
  @Test
  void aSearchForOneKeyDoesNotReadTheAlertsOfAllWithItsHashCode() {
    assertThat(RecordLog.keyTerm("Aa")).isNotEqualTo(RecordLog.keyTerm("BB"));
  }
}
