package dev.insitu.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.Topology;
import dev.insitu.site.admission.AdmissionControl;
import java.util.List;
import org.junit.jupiter.api.Test;

class RuleThrottleTest {
  private final AdmissionControl admission =
      new AdmissionControl(
          new Topology(
              List.of(new Topology.Group("s0", List.of("a", "b", "c"))),
              List.of(new Topology.Group("team", List.of("coordinator"))),
              Topology.DEFAULT_BEAT_MS));
  private final RuleThrottle throttle = new RuleThrottle(admission);
  private final RuleThrottle.Account account = new RuleThrottle.Account();
  private long nowMs;

  @Test
  void thePaceRecoversWhileALargeAnswerIsPaidOff() {
    for (int pauses = 0; pauses < 10; pauses++) {
      pass(1_000);
      throttle.pause(account);
    }
    throttle.chargeLagging(account, 8_000);

    pass(20_000);
    assertThat(throttle.mayStart(account)).isTrue();
  }

  @Test
  void thePaceIsNeverUnderAHundredthOfTheHighest() {
    admission.setMostRulePace(0.001);
    pass(1_000);
    throttle.chargeLagging(account, 10);
    admission.setMostRulePace(3_000);

    pass(1_000);
    assertThat(throttle.mayStart(account)).isTrue();
  }

  private void pass(long spanMs) {
    for (long untilMs = nowMs + spanMs; nowMs < untilMs; ) {
      nowMs += 100;
      throttle.poll(List.of(), List.of(account), nowMs);
    }
  }
}
