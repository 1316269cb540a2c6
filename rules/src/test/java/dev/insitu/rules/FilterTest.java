package dev.insitu.rules;

import static dev.insitu.rules.Budgets.ample;
import static dev.insitu.rules.Calls.call;
import static dev.insitu.rules.Calls.premium;
import static java.lang.Double.POSITIVE_INFINITY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FilterTest {
  private static final double BUDGET_SECONDS = 0.8 * 2401;

  private final Filter byDuration = Filter.of(Calls.ROAMING).get(0);
  private final Filter bySites = Filter.of(Calls.ROAMING).get(1);

  @Test
  void filtersComeInOrderOfPromiseAndExplainThemselves() {
    assertThat(Calls.EXAMPLES.rules().stream().flatMap(rule -> Filter.of(rule).stream()))
        .extracting(filter -> filter.describe().replaceAll(";.*", ""))
        .containsExactly(
            "SUM(duration) must reach 2401 with probability 0.8, so its mean must be at least 1920.8",
            "COUNT(DISTINCT site) must reach 3 with probability 0.8, so its mean must be at least 2.4",
            "COUNT(DISTINCT caller) must reach 5000 with probability 0.8, so its mean must be at least 4999",
            "the count of step pump must reach 2 with probability 0.8, so its mean must be at least 1.6",
            "the count of step probe must reach 1 with probability 0.8, so its mean must be at least 0.8");
  }

  @Test
  void weightIsCappedAndErrsUpward() {
    double share = 350 / BUDGET_SECONDS;
    assertThat(byDuration.weight(premium("s0", 700, 0.5))).isBetween(share, share + 1e-8);
    assertThat(byDuration.weight(premium("s0", Long.MAX_VALUE, 1)))
        .isEqualTo(byDuration.heaviest())
        .isCloseTo(1.25, within(1e-8));
  }

  @Test
  void aPhoneJustUnderTheThresholdIsRuledOutThoughItWeighsEnough() {
    List<Event> known = new ArrayList<>();
    for (int i = 0; i < 44; i++) {
      known.add(i < 4 ? premium("s" + i, 700, 0.93) : premium("s0", 5 * i, 0.001));
    }
    assertThat(known.stream().mapToDouble(byDuration::weight).sum()).isGreaterThan(1);
    assertThat(byDuration.mayHit(known, Map.of("s0", 30 / BUDGET_SECONDS), ample())).isFalse();
    assertThat(byDuration.mayHit(known, Map.of("s0", 80 / BUDGET_SECONDS), ample())).isTrue();
  }

  @Test
  void theLimitOnUnseenWeightIsTheWeightOfTheCheapestCallThatMakesAHit() {
    List<Event> known = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      known.add(premium("s" + i, 700, 0.93));
    }
    double allFour = Math.pow(0.93, 4);
    double justThree = 4 * Math.pow(0.93, 3) * 0.07;
    Event cheapest = premium("s9", 301, (0.8 - allFour) / justThree);
    double weight = byDuration.weight(cheapest);
    assertThat(byDuration.mayHit(known, Map.of("s9", weight), ample())).isTrue();
    assertThat(byDuration.mayHit(known, Map.of("s9", weight * 0.9999), ample())).isFalse();
  }

  @Test
  void twoSitesNeverMakeThree() {
    List<Event> known = List.of(premium("s0", 2000, 1), premium("s1", 2000, 1));
    for (Filter filter : List.of(byDuration, bySites)) {
      assertThat(
              filter.mayHit(
                  known, Map.of("s0", POSITIVE_INFINITY, "s1", POSITIVE_INFINITY), ample()))
          .isFalse();
      assertThat(filter.mayHit(known, Map.of("s2", POSITIVE_INFINITY), ample())).isTrue();
    }
  }

  @Test
  void aWeightlessCallCanSupplyASiteOnlyIfDurationIsWeighed() {
    List<Event> known = List.of(premium("s0", 2000, 1), premium("s1", 2000, 1));
    assertThat(byDuration.mayHit(known, Map.of("s2", 0.0), ample())).isTrue();
    assertThat(bySites.mayHit(known, Map.of("s2", 0.79 / 2.4), ample())).isFalse();
    assertThat(bySites.mayHit(known, Map.of("s2", bySites.weight(premium("s2", 0, 0.8))), ample()))
        .isTrue();
  }

  @Test
  void aCrowdOfSitesCountsAsEachOfThemWould() {
    List<Event> known = List.of(premium("s0", 2000, 0.9), premium("s1", 100, 0.9));
    Set<Boolean> answers = new HashSet<>();
    for (int sites : List.of(1, 2, 40, 400)) {
      for (double weight = 1e-5; weight < 2; weight *= 1.5) {
        Map<String, Double> each = new HashMap<>();
        for (int site = 0; site < sites; site++) {
          each.put("silent" + site, weight);
        }
        for (Filter filter : List.of(byDuration, bySites)) {
          boolean mayHit = filter.mayHit(known, List.of(new Unseen(null, weight, sites)), ample());
          assertThat(mayHit).isEqualTo(filter.mayHit(known, each, ample()));
          answers.add(mayHit);
        }
      }
    }
    assertThat(answers).hasSize(2);
  }

  @Test
  void theAllowancesOfManySitesAddUp() {
    Map<String, Double> unseen = new HashMap<>();
    for (int site = 0; site < 399; site++) {
      unseen.put("s" + site, 1.0 / 400);
    }
    assertThat(byDuration.mayHit(List.of(), unseen, ample())).isFalse();
    assertThat(byDuration.mayHit(List.of(premium("s0", 10, 1)), unseen, ample())).isTrue();
  }

  @Test
  void aCallerWhoRedialsCountsOnce() {
    List<Event> known = new ArrayList<>();
    for (int i = 0; i < 8000; i++) {
      known.add(call(i, "s0", "+" + i % 4000, 60, 1, 0));
    }
    Filter filter = Filter.of(Calls.HOT_NUMBER).get(0);
    assertThat(filter.mayHit(known, Map.of("s1", 0.19), ample())).isFalse();
    assertThat(filter.mayHit(known, Map.of("s1", 0.21), ample())).isTrue();
  }

  @Test
  void stepsAtOneInstantCountOnce() {
    Filter pumps = Filter.of(Calls.PROBE_THEN_PUMP).get(0);
    Event pump = call(5, "s0", "+1", 700, 1, 0);
    assertThat(pumps.mayHit(List.of(pump, pump), Map.of("s1", 0.1), ample())).isFalse();
    assertThat(
            pumps.mayHit(List.of(pump, call(6, "s0", "+1", 700, 1, 0)), Map.of("s1", 0.0), ample()))
        .isTrue();
  }

  @Test
  void demandsThatCannotFailMakeEveryEventAHit() {
    Filter filter = Filter.of(Calls.rule("WHERE premium HAVING COUNT(*) >= 0", 0.9)).get(0);
    assertThat(filter.weight(premium("s0", 1, 1e-9))).isEqualTo(1);
    assertThat(filter.mayHit(List.of(), Map.of("s0", 0.9), ample())).isFalse();
    assertThat(filter.mayHit(List.of(), Map.of("s0", 1.0), ample())).isTrue();
  }
}
