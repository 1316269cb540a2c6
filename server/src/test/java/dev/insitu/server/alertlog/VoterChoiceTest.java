package dev.insitu.server.alertlog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoterChoiceTest {
  private final VoterChoice choice = new VoterChoice("lead", () -> "distant");

  @ParameterizedTest
  @CsvSource({
    "false, 4000, lead",
    "false, 6000, distant",
    "true, 29000, lead",
    "true, 31000, distant"
  })
  void aMirrorThatStartsWaitsAWhileForItsLead(boolean isAnswered, long runningMs, String voter) {
    choice.update(false, isAnswered, runningMs);

    assertThat(choice.voter()).isEqualTo(voter);
  }

  @Test
  void oneThatHasServedNeverWaitsAgain() {
    choice.update(true, true, 1_000);
    choice.update(false, true, 2_000);

    assertThat(choice.voter()).isEqualTo("distant");
  }
}
