package dev.insitu.alertlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.records.TermIndex;
import org.junit.jupiter.api.Test;

class CollidingTermsTest {
  @Test
  void aSearchForOneKeyDoesNotReadTheAlertsOfAllWithItsHashCode() {
    assertThat(TermIndex.keyTerm("Aa")).isNotEqualTo(TermIndex.keyTerm("BB"));
  }
}
