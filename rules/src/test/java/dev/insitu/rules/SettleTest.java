package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.rules.probability.ExpectedTotals;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SettleTest {
  private static final String HEAD =
      "CREATE STREAM s (n INT, m INT, b UNCERTAIN BOOLEAN); CREATE RULE r ON s WITHIN 1 HOUR\n";

  private static Rule rule(String body) {
    return Script.parse(HEAD + body + " WITH PROBABILITY >= 0.5 SETTLE 1 SECOND").rules().get(0);
  }

  private static List<Event> events(double chance, long... amounts) {
    return LongStream.of(amounts)
        .mapToObj(
            n ->
                new Event(
                    0, "s0", List.of(new Value.Int(n), new Value.Int(3), new Value.Chance(chance))))
        .toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      PATTERN (^NOT x y)                                  | begin with NOT        | put a step before it
      PATTERN (x NOT y ^NOT z x)                          | two NOT in a row      | with OR
      PATTERN (x ^NOT y{2})                               | a single step         | with OR
      PATTERN (x ^NOT PERMUTE(y, z))                      | a single step         | with OR
      PATTERN (x NOT y z) DEFINE z AS n > ^y.n            | not an earlier step   | name of its own
      PATTERN (x NOT y) DEFINE y AS b AND n > ^x.n        | step y is uncertain   | last step that compares
      STRICT PATTERN (x y) DEFINE x AS b, y AS n > ^x.n   | step x is uncertain   | last step that compares
      ^STRICT PATTERN (x y{17}) DEFINE x AS b             | partial matches       | fewer steps
      HAVING COUNT(*) < ^n                                | not inside an aggregate | WHERE
      HAVING MAX(^COUNT(*)) < 1                           | inside another        | COUNT(*) >= 10
      HAVING MIN(^b) = TRUE                               | no order              | FILTER
      HAVING ^SUM(n) FILTER (WHERE b) > SUM(n) / 2        | no constant limits    | with a constant
      WHERE b HAVING ^SUM(n - m) > 5                      | no constant limits    | subtract no column
      WHERE b HAVING ^MAX(n) > 3 * AVG(n)                 | no constant limits    | with a constant
      WHERE b HAVING ^AVG(n) > 1000000                    | 16,777,216 states     | coarser units
      """)
  void pointsAtWhatItRefuses(String body, String reason, String hint) {
    assertThatThrownBy(() -> rule(body.replace("^", "")))
        .isInstanceOfSatisfying(
            RuleException.class,
            refusal -> {
              assertThat(List.of(refusal.line(), refusal.column()))
                  .containsExactly(2, body.indexOf('^') + 1);
              assertThat(refusal.reason()).contains(reason);
              assertThat(refusal.hint()).contains(hint);
            });
  }

  @Test
  void aRuleWithoutAFilterGetsAWarning() {
    assertThat(RuleNotes.of(rule("HAVING COUNT(*) < 3")))
        .singleElement()
        .asString()
        .contains("sends all of its events");
    assertThat(RuleNotes.of(rule("HAVING COUNT(*) BETWEEN 20 AND 30"))).isEmpty();
  }

  @Test
  void sumsBeyond64BitsAreExact() {
    List<Event> events =
        events(0.5, Long.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE, Long.MIN_VALUE);

    assertThat(Judge.of(rule("HAVING SUM(n) = -2")).probability(events, Budgets.ample()))
        .isEqualTo(1);
    assertThat(Judge.of(rule("WHERE b HAVING SUM(n) = -1")).probability(events, Budgets.ample()))
        .isEqualTo(0.25);
  }

  /** Each subset of these amounts has a sum of its own, and only the empty one has 0. */
  @Test
  void aTableThatOutgrowsItsRoomIsGoneThroughInParts() {
    long[] amounts =
        LongStream.rangeClosed(0, 23).map(bit -> bit < 23 ? 1L << bit : -1L << bit).toArray();

    assertThat(
            Judge.of(rule("WHERE b HAVING SUM(n) > 0"))
                .probability(events(0.5, amounts), Budgets.ample()))
        .isCloseTo(0.5 - Math.pow(2, -24), within(1e-12));
  }

  @Test
  @ExpectedToFail(
      value = "Large amounts of both signs give a sum exponentially many values",
      withExceptions = WorkBudget.Exceeded.class)
  void anUncertainSumOfLargeAmountsOfBothSignsIsFoundInASecond() {
    long[] amounts = new SplittableRandom(1).longs(60, -1L << 30, 1L << 30).toArray();

    assertThat(
            Judge.of(rule("WHERE b HAVING SUM(n) > 0"))
                .probability(events(0.5, amounts), WorkBudget.of(WorkBudget.MOST_UNCANCELLABLE)))
        .isStrictlyBetween(0.0, 1.0);
  }

  /** Each amount has its opposite, and no other subsets cancel. So the sum is 0 in 2^20 worlds. */
  @Test
  void fortyLargeAmountsOfBothSignsAreSummedInASecond() {
    long[] amounts =
        LongStream.range(0, 40).map(i -> (i < 20 ? 1 : -1) * (long) Math.pow(3, i % 20)).toArray();

    assertThat(
            Judge.of(rule("WHERE b HAVING SUM(n) <= 0"))
                .probability(events(0.5, amounts), WorkBudget.of(WorkBudget.MOST_UNCANCELLABLE)))
        .isCloseTo(0.5 + Math.pow(2, -21), within(1e-12));
  }

  @Test
  void hundredsOfSuchAmountsAreRuledOutInASecond() {
    long[] amounts =
        new SplittableRandom(2)
            .longs(100, 1, 1L << 30)
            .flatMap(it -> LongStream.of(it, -it - it / 20))
            .toArray();

    assertThat(
            Judge.of(rule("WHERE b HAVING SUM(n) > 0"))
                .over(events(0.5, amounts), WorkBudget.of(WorkBudget.MOST_UNCANCELLABLE))
                .isHit(0, amounts.length))
        .isFalse();
  }

  @Test
  void roundingRulesOutNoHit() {
    Rule rule = rule("WHERE b HAVING SUM(n) < 7");
    Set<Boolean> verdicts = new HashSet<>();
    for (int seed = 0; seed < 8; seed++) {
      List<Event> events =
          events(0.5, new SplittableRandom(seed).longs(23, -1L << 30, 1L << 30).toArray());
      Judge.Series series = Judge.of(rule).over(events, Budgets.ample());
      boolean isHit = series.isHit(0, events.size());
      assertThat(isHit).isEqualTo(series.probability(0, events.size()) >= rule.threshold());
      verdicts.add(isHit);
    }
    assertThat(verdicts).hasSize(2);
  }

  @Test
  void totalsAreSignedAndAnAverageIsOverTheWorldsThatHaveOne() {
    Rule rule = rule("WHERE b HAVING 5 > AVG(n) AND SUM(n) + COUNT(*) > 0");

    assertThat(rule.totals())
        .extracting(it -> it.text() + it.comparison())
        .containsExactly("AVG(n)<", "SUM(n)", "COUNT(*)");
    assertThat(
            new ExpectedTotals(rule)
                .over(events(0.5, -4, 10), Long.MAX_VALUE, Budgets.ample())
                .means())
        .containsExactly(3.0, 3.0, 1.0);
  }
}
