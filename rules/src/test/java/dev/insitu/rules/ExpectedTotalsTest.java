package dev.insitu.rules;

import static dev.insitu.rules.Calls.premium;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.offset;
import static org.assertj.core.api.Assertions.tuple;

import dev.insitu.rules.probability.ExpectedTotals;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExpectedTotalsTest {
  private static final List<Event> CALLS =
      List.of(premium("s0", 900, 0.5), premium("s0", 100, 0.5), premium("s1", 3000, 0.25));

  private static final List<Schema> SALES =
      Script.parse(
              "CREATE STREAM sales (card TEXT, amount DECIMAL(9, 2) NULL, items UNCERTAIN INT);")
          .streams();

  @Test
  void totalsAreNamedAndBoundedAsTheyWereWritten() {
    Rule rule =
        Calls.rule(
            "HAVING 2400 < sum(duration\n/ 60) AND NOT COUNT(*) FILTER (WHERE abroad) < 3"
                + " OR MIN(duration) <= 5",
            0.5);

    assertThat(rule.totals())
        .extracting(Total::text, Total::comparison, Total::bound)
        .containsExactly(
            tuple("SUM(duration / 60)", ">", 2400.0),
            tuple("COUNT(*) FILTER (WHERE abroad)", ">=", 3.0),
            tuple("MIN(duration)", "<=", 5.0));
  }

  @Test
  void aSumIsNotCutOffAtItsBound() {
    assertThat(means(Calls.ROAMING, CALLS)).containsExactly(0.75 + 0.25, 450 + 50 + 750.0);
  }

  @Test
  void anExtremeIsAveragedOverTheWorldsInWhichItHasAValue() {
    Rule rule = Calls.rule("WHERE premium HAVING MAX(duration) > 5 AND MIN(duration) < 500", 0.5);
    double some = 1 - 0.5 * 0.5 * 0.75;

    List<Double> means = means(rule, CALLS);

    assertThat(means.get(0))
        .isCloseTo((0.25 * 3000 + 0.375 * 900 + 0.1875 * 100) / some, offset(1e-9));
    assertThat(means.get(1))
        .isCloseTo((0.5 * 100 + 0.25 * 900 + 0.0625 * 3000) / some, offset(1e-9));
    assertThat(means(rule, List.of())).allMatch(mean -> mean.isNaN());
  }

  @Test
  void decimalsKeepTheirScaleAndOutcomesOfOneEventExcludeEachOther() {
    Rule rule =
        Script.parseRule(
            "CREATE RULE r ON sales PARTITION BY card WITHIN 1 HOUR HAVING SUM(amount) > 10.5"
                + " AND COUNT(amount) > 0 AND MAX(items) > 1 WITH PROBABILITY >= 0.5",
            SALES);
    Value oneOrThree =
        new Value.Choice(
            List.of(
                new Value.Outcome(new Value.Int(1), 0.5),
                new Value.Outcome(new Value.Int(3), 0.5)));
    List<Event> sales =
        List.of(sale(new Value.Int(1250), oneOrThree), sale(Value.ABSENT, oneOrThree));

    assertThat(means(rule, sales)).containsExactly(12.5, 1.0, 0.75 * 3 + 0.25 * 1);
  }

  @Test
  void workThatRunsOutLeavesALowerBound() {
    List<Event> many = Collections.nCopies(10_000, premium("s0", 10, 1));

    ExpectedTotals.Result result =
        new ExpectedTotals(Calls.ROAMING).over(many, 50_000, WorkBudget.of(50_000));

    assertThat(result.complete()).isFalse();
    assertThat(result.means().get(1)).isStrictlyBetween(0.0, 100_000.0);
  }

  @Test
  void soDoMoreValuesThanAreRemembered() {
    List<Event> crowd =
        IntStream.range(0, 40_000).mapToObj(i -> Calls.call(0, "s0", "+" + i, 1, 1, 0)).toList();

    ExpectedTotals.Result result = over(Calls.HOT_NUMBER, crowd);

    assertThat(result.complete()).isFalse();
    assertThat(result.means().get(0)).isBetween(5_000.0, 40_000.0);
  }

  private static Event sale(Value amount, Value items) {
    return new Event(0, "s0", List.of(new Value.Text("card"), amount, items));
  }

  private static List<Double> means(Rule rule, List<Event> events) {
    ExpectedTotals.Result result = over(rule, events);
    assertThat(result.complete()).isTrue();
    return result.means();
  }

  private static ExpectedTotals.Result over(Rule rule, List<Event> events) {
    long units = WorkBudget.MOST_UNCANCELLABLE;
    return new ExpectedTotals(rule).over(events, units, WorkBudget.of(units));
  }
}
