package dev.insitu.site.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.site.admission.AdmissionControl;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RuleThrottleTest {
  private final AdmissionControl admission =
      new AdmissionControl(
          new Topology(
              List.of(new Topology.Group("s0", List.of("a", "b", "c"))),
              List.of(new Topology.Group("team", List.of("coordinator"))),
              Topology.DEFAULT_BEAT_MS));
  private final RuleThrottle throttle = new RuleThrottle(admission, () -> 1_000);
  private final RuleThrottle.Account account = new RuleThrottle.Account();
  private final List<RuleThrottle.Account> lagging = new ArrayList<>(List.of(account));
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
  void aThousandSitesTellOfFewWatermarksHoweverManyRulesLag() {
    int told = 0;
    for (int beat = 0; beat < 200; beat++) {
      pass(500);
      for (int rule = 0; rule < 200; rule++) {
        told += throttle.takeWatermark() ? 1 : 0;
      }
    }

    assertThat(told).isBetween(300, 400);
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

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 512})
  void thePaceRecoversHoweverShortTheReportsAre(int statements) {
    for (int pauses = 0; pauses < 10; pauses++) {
      pass(1_000);
      throttle.pause(account);
    }
    paceOfReports(statements, 25);

    assertThat(paceOfReports(statements, 30) / admission.mostRulePace()).isBetween(0.9, 1.05);
  }

  @Test
  void pausingOneRuleDoesNotSlowAnother() {
    RuleThrottle.Account other = new RuleThrottle.Account();
    lagging.add(other);
    for (int pauses = 0; pauses < 10; pauses++) {
      pass(1_000);
      throttle.pause(other);
    }
    throttle.chargeLagging(account, 2_000);

    pass(2_000);

    assertThat(throttle.mayStart(account)).isTrue();
  }

  @Test
  void allRulesTogetherKeepToTheHighestPace() {
    Stream.generate(RuleThrottle.Account::new).limit(9).forEach(lagging::add);
    double said = 0;

    for (int step = 0; step < 600; step++) {
      pass(100);
      for (RuleThrottle.Account each : lagging) {
        for (; throttle.mayGoOn(each); said += 10) {
          throttle.chargeLagging(each, 10);
        }
      }
    }

    assertThat(said / 60 / admission.mostRulePace()).isBetween(0.9, 1.05);
  }

  private double paceOfReports(int statements, int seconds) {
    double said = 0;
    for (int step = 0; step < 10 * seconds; step++) {
      pass(100);
      for (; throttle.mayStart(account); said += statements) {
        throttle.chargeLagging(account, statements);
        throttle.poll(List.of(), lagging, nowMs);
      }
    }
    return said / seconds;
  }

  private void pass(long spanMs) {
    for (long untilMs = nowMs + spanMs; nowMs < untilMs; ) {
      nowMs += 100;
      throttle.poll(List.of(), lagging, nowMs);
    }
  }
}
