package dev.insitu.rules;

import static dev.insitu.rules.Budgets.ample;
import static dev.insitu.rules.Calls.call;
import static dev.insitu.rules.Calls.premium;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Corners, and windows too large to enumerate. Random small ones are tried in the lab. */
class EvaluatorTest {
  @Test
  void relevanceSurvivesUnderflowAndRounding() {
    Event unlikely = call(0, "s0", "+1", 1, 1e-200, 1e-200);
    for (String where :
        List.of(
            "premium AND abroad",
            "premium OR abroad",
            "NOT (NOT premium OR NOT abroad)",
            "(premium OR abroad) AND premium AND abroad")) {
      Evaluator evaluator = Evaluator.of(Calls.rule("WHERE " + where + " HAVING COUNT(*) > 0", 1));
      assertThat(evaluator.isRelevant(unlikely)).as(where).isTrue();
    }
    Rule impossible = Calls.rule("WHERE premium AND NOT premium HAVING COUNT(*) > 0", 1);
    assertThat(Evaluator.of(impossible).isRelevant(premium("s0", 1, 0.5))).isFalse();
  }

  @Test
  void readsOnlyTheColumnsThatItNames() {
    assertThat(Evaluator.of(Calls.ROAMING).columns().stream()).containsExactly(2, 3);
    assertThat(Evaluator.of(Calls.HOT_NUMBER).columns().stream()).containsExactly(0, 3);
    assertThat(Evaluator.of(Calls.PROBE_THEN_PUMP).columns().stream()).containsExactly(2, 3, 4);
  }

  @Test
  void aProbabilityAtTheThresholdIsAHit() {
    Evaluator evaluator = Evaluator.of(Calls.ROAMING);
    Event first = premium("s0", 1200, 1);
    Event second = premium("s1", 1200, 1);
    assertThat(evaluator.isHit(List.of(first, second, premium("s2", 1, 0.8 - 0.9e-12)), ample()))
        .isTrue();
    assertThat(evaluator.isHit(List.of(first, second, premium("s2", 1, 0.8 - 1.1e-12)), ample()))
        .isFalse();
    assertThat(evaluator.isHit(List.of(first, second, premium("s2", 0, 1)), ample())).isFalse();
  }

  @Test
  void anOddNumberOfFairCoinsHasAMajorityHalfTheTime() {
    List<Event> window =
        IntStream.range(0, 99_999).mapToObj(i -> call(i, "s0", "+" + i, 1, 0.5, 0)).toList();
    Rule rule = Calls.rule("WHERE premium HAVING COUNT(DISTINCT caller) >= 50000", 0.5);
    assertThat(Evaluator.of(rule).probability(window, ample())).isCloseTo(0.5, within(1e-14));
    assertThat(Evaluator.of(rule).isHit(window, ample())).isTrue();
  }

  @Test
  void aChoiceThatSumsToAHairOverOneGivesNoProbabilityOverOne() {
    Rule rule =
        Script.parse(
                """
                CREATE STREAM s (k INT, u UNCERTAIN INT);
                CREATE RULE r ON s PARTITION BY k WITHIN 1 HOUR HAVING SUM(u) > 1501
                WITH PROBABILITY >= 0.5
                """)
            .rules()
            .get(0);
    Value.Outcome one = new Value.Outcome(new Value.Int(1), 0.5 + 4e-10);
    Value.Outcome two = new Value.Outcome(new Value.Int(2), 0.5 + 4e-10);
    Event event = new Event(0, "s0", List.of(Value.ABSENT, new Value.Choice(List.of(one, two))));
    assertThat(Evaluator.of(rule).probability(Collections.nCopies(1001, event), ample()))
        .isCloseTo(0.5, within(1e-13));
  }

  @ParameterizedTest
  @CsvSource({"6000, 1, 0, 3000", "6000, 1, 0, 2900", "400, 300, 0, 30000", "90, 200, 33, 4400"})
  void agreesWithAPlainTableOnLargeWindows(int calls, int longest, int sites, int seconds) {
    SplittableRandom random = new SplittableRandom(calls);
    List<Event> window = new ArrayList<>();
    for (int i = 0; i < calls; i++) {
      window.add(premium("s" + i / 2, random.nextInt(longest) + 1, random.nextDouble()));
    }
    String body =
        "WHERE premium HAVING COUNT(DISTINCT site) >= %s AND SUM(duration) >= %s"
            .formatted(sites, seconds);
    double expected = plainTable(window, sites, seconds);
    assertThat(expected).isBetween(0.001, 0.9999);
    assertThat(Evaluator.of(Calls.rule(body, 1)).probability(window, ample()))
        .isCloseTo(expected, within(1e-13));
    for (double offset : new double[] {-0.2, -0.03, -1e-3, -1e-11, 1e-11, 1e-3, 0.03, 0.2}) {
      double threshold = expected + offset;
      if (threshold > 0 && threshold <= 1) {
        assertThat(Evaluator.of(Calls.rule(body, threshold)).isHit(window, ample()))
            .isEqualTo(offset < 0);
      }
    }
  }

  /** Every cell of sites by seconds, for calls that come two to a site. */
  private static double plainTable(List<Event> window, int sites, int seconds) {
    double[][] table = new double[sites + 1][seconds + 1];
    table[0][0] = 1;
    for (int pair = 0; pair < window.size(); pair += 2) {
      double[][] next = new double[sites + 1][seconds + 1];
      for (int chosen = 0; chosen < 4; chosen++) {
        double weight = 1;
        int talk = 0;
        for (int i = 0; i < 2; i++) {
          List<Value> values = window.get(pair + i).values();
          double chance = ((Value.Chance) values.get(3)).probability();
          boolean isPremium = (chosen >> i & 1) == 1;
          weight *= isPremium ? chance : 1 - chance;
          talk += isPremium ? (int) ((Value.Int) values.get(2)).number() : 0;
        }
        for (int seen = 0; seen <= sites; seen++) {
          double[] row = next[Math.min(sites, seen + Math.min(1, chosen))];
          for (int sum = 0; sum <= seconds; sum++) {
            row[Math.min(seconds, sum + talk)] += weight * table[seen][sum];
          }
        }
      }
      table = next;
    }
    return table[sites][seconds] / Arrays.stream(table).flatMapToDouble(Arrays::stream).sum();
  }
}
