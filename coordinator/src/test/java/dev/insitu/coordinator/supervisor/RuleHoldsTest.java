package dev.insitu.coordinator.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A coordinator is one queue, and each rule that is not held adds its cost to it. */
class RuleHoldsTest {
  private final RuleHolds holds = new RuleHolds();
  private final Delay delay = new Delay(500);
  private double[] costs = {};
  private double waitMs;
  private long nowMs;

  @ParameterizedTest
  @CsvSource({"4, 1.5", "24, 2", "24, 10", "200, 3", "200, 10"})
  void theCostliestGiveWayAndAllComeBackWithTheRoom(int rules, double overload) {
    Random random = new Random(rules);
    costs =
        IntStream.range(0, rules)
            .mapToDouble(it -> it == 0 ? 0.01 : 1 + 9 * random.nextDouble())
            .toArray();
    double capacity = IntStream.range(0, rules).mapToDouble(it -> costs[it]).sum() / overload;
    for (int second = 0; second < 30; second++) {
      pass(capacity);
    }
    int late = 0;
    double done = 0;
    for (int second = 0; second < 600; second++) {
      done += pass(capacity);
      late += waitMs > 1_000 ? 1 : 0;
      assertThat(holds.isHeld("r0")).as("the cheap rule").isFalse();
    }
    assertThat(late).isLessThan(30);
    assertThat(done / 600).isGreaterThan(capacity / 2);

    for (int second = 0; second < 35; second++) {
      pass(2 * overload * capacity);
    }
    assertThat(IntStream.range(0, rules)).noneMatch(rule -> holds.isHeld("r" + rule));
  }

  /** Returns the work that the rules have asked for in a second. */
  private double pass(double capacity) {
    nowMs += 1_000;
    double asked = IntStream.range(0, costs.length).mapToDouble(this::askedBy).sum();
    waitMs = Math.max(0, waitMs + 1_000 * (asked - capacity) / Math.max(asked, capacity));
    delay.note((long) waitMs);
    delay.endRound(0, nowMs);
    double served = Math.min(1, capacity / asked);
    List<RuleHolds.Candidate> rules =
        IntStream.range(0, costs.length)
            .mapToObj(
                rule ->
                    new RuleHolds.Candidate(
                        "r" + rule,
                        served * askedBy(rule),
                        false,
                        holds.isHeld("r" + rule),
                        delay.lastedMs() > 2_500 && delay.isHarmful()))
            .toList();
    holds.endRound(rules, delay, nowMs);
    return asked;
  }

  private double askedBy(int rule) {
    return holds.isHeld("r" + rule) ? 0 : costs[rule];
  }
}
