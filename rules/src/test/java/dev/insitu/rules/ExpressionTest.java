package dev.insitu.rules;

import static dev.insitu.rules.Budgets.ample;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the text of a rule means, held against values that were worked out by hand. */
class ExpressionTest {
  private static final Schema PAYMENTS =
      Script.parseStream(
          """
          CREATE STREAM payments (card TEXT, n INT, amount DECIMAL(14, 2) DEFAULT 0.5,
            declined BOOLEAN DEFAULT FALSE, note TEXT NULL)""");

  /** Half past midnight on a Sunday in Zagreb, which is still Saturday in UTC. */
  private static final long TIME = Instant.parse("2025-07-05T22:30:00Z").toEpochMilli();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 + n * 2 = 15 AND (1 + n) * 2 = 16 AND n-1-1 = 5 AND -n = 0 - 7 AND n - -1 = 8",
        "n / 2 = 3.5 AND n / 3 * 3 = 7 AND 14 / n / 2 = 1",
        "amount = 12.1 AND amount + 0.2 = 12.3 AND amount > 12.099 AND amount IN (12.10, 3)",
        "amount BETWEEN 12.1 AND 12.1 AND n NOT BETWEEN 8 AND 9 AND amount > n",
        "n * 9223372036854775807 > 9223372036854775807 AND n + 9223372036854775807 > 0",
        "ABS(-amount) = amount AND SQRT(n + 2) = 3 AND SQRT(n) BETWEEN 2.6457 AND 2.6458",
        "n / (n - 7) IS NULL AND SQRT(-n) IS NULL AND LOWER(note) IS NULL",
        "LEFT(card, 2) = 'A\"' AND LEFT(card, 3) = 'A\"🙂' AND LEFT(card, 99) = card",
        "LOWER(card) LIKE 'a%b' AND card LIKE '%🙂%' AND card NOT LIKE '%b%b'",
        "HOUR(time, 'Europe/Zagreb') = 0 AND HOUR(time, 'UTC') = 22",
        "DAYOFWEEK(time, 'Europe/Zagreb') = 1 AND DAYOFWEEK(time, 'UTC') = 7",
        "declined AND declined = TRUE AND declined <> FALSE"
      })
  void holds(String test) {
    assertThat(isHit("WHERE " + test + " HAVING COUNT(*) > 0", 1210)).isTrue();
    assertThat(isHit("WHERE NOT (" + test + ") HAVING COUNT(*) > 0", 1210)).isFalse();
  }

  @Test
  void aDivisionByZeroIsNeitherTrueNorFalse() {
    assertThat(isHit("WHERE 1 / (n - 7) > 0 OR NOT 1 / (n - 7) > 0 HAVING COUNT(*) > 0", 1))
        .isFalse();
  }

  /** The amounts are 0.10, 0.20 and 0.20. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SUM(amount) >= 0.5                            | SUM(amount) > 0.5
          SUM(amount) > 0.499                           | SUM(amount) >= 0.501
          SUM(amount / 3) >= 1 / 6                      | SUM(amount / 3) > 1 / 6
          SUM(amount * n + 0.001) >= 3.503              | SUM(amount * n + 0.001) > 3.503
          SUM(n * 1e17) >= 2.1e18                       | SUM(n * 1e17) > 2.1e18
          2 < COUNT(*)                                  | 3 < COUNT(*)
          NOT COUNT(*) < 3                              | NOT COUNT(*) <= 3
          COUNT(card) >= 2.5                            | COUNT(note) >= 1
          MAX(amount) >= 0.2                            | MAX(amount) > 0.2
          MIN(amount) <= 0.1                            | MIN(amount) < 0.1
          NOT MIN(amount) > 0.1                         | NOT MIN(amount) >= 0.1
          COUNT(*) FILTER (WHERE amount > 0.1) >= 2     | COUNT(*) FILTER (WHERE amount > 0.1) > 2
          COUNT(*) > 9 OR COUNT(DISTINCT amount) > 1    | COUNT(DISTINCT amount) > 1 AND COUNT(DISTINCT n) > 1
          NOT (COUNT(*) < 9 AND MAX(n) < 7)             | NOT (COUNT(*) < 9 OR MAX(n) < 7)
          """)
  void boundsAreExact(String reached, String missed) {
    assertThat(isHit("HAVING " + reached, 10, 20, 20)).isTrue();
    assertThat(isHit("HAVING " + missed, 10, 20, 20)).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          PARTITION BY LEFT(card, 1)             | A
          PARTITION BY amount                    | 12.10
          PARTITION BY n / 2                     | 3.5
          PARTITION BY card, n, amount, declined | ["A\\"🙂b",7,12.10,true]
          PARTITION BY site, HOUR(time, 'UTC')   | ["s0",22]
          ``                                     | []
          """)
  void writesKeys(String clause, String key) {
    assertThat(rule(clause, "HAVING COUNT(*) > 1").keyOf(payment(1210))).isEqualTo(key);
  }

  @Test
  void anEventHasNoKeyIfAPartIsMissing() {
    assertThat(rule("PARTITION BY card, note", "HAVING COUNT(*) > 1").hasKey(payment(1))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "12.1,1210", "-0.05,-5", "12.1000,1210", "1.21e1,1210", "0,0", "999999999999.99,99999999999999",
    "12.101,", "1000000000000,", "1e999999999,", "NaN,", "' 1',", "true,"
  })
  void aDecimalIsNeverRounded(String text, Long held) {
    assertThat(PAYMENTS.columns().get(2).parse(text).map(Value.Int::number).orElse(null))
        .isEqualTo(held);
  }

  @Test
  void aStreamsTextParsesToAnEqualStream() {
    assertThat(Script.parseStream(PAYMENTS.text())).isEqualTo(PAYMENTS);
  }

  @Test
  void filtersRuleOutWhatTheImpliedBoundsDo() {
    List<Event> known = List.of(payment(100), payment(100));
    Filter travel = Filter.of(rule("", "PATTERN (a b) DEFINE b AS b.site <> a.site")).get(0);
    assertThat(travel.weight(known)).isCloseTo(0.5, within(1e-6));
    assertThat(travel.mayHit(known, Map.of("s0", 9.0), ample())).isFalse();
    assertThat(travel.mayHit(known, Map.of("s1", 9.0), ample())).isTrue();
    Filter either = Filter.of(rule("", "HAVING SUM(amount) > 9000000 OR COUNT(*) >= 4")).get(0);
    assertThat(either.mayHit(known, Map.of("s1", 0.3), ample())).isFalse();
    assertThat(either.mayHit(known, Map.of("s1", 0.6), ample())).isTrue();
  }

  private static boolean isHit(String body, int... cents) {
    Evaluator evaluator = Evaluator.of(rule("PARTITION BY card", body));
    List<Event> window = new ArrayList<>();
    for (int amount : cents) {
      window.add(payment(amount));
    }
    return evaluator.isHit(window.stream().filter(evaluator::isRelevant).toList(), ample());
  }

  private static Rule rule(String key, String body) {
    return Script.parseRule(
        "CREATE RULE r ON payments " + key + " WITHIN 1 DAY " + body, List.of(PAYMENTS));
  }

  private static Event payment(int cents) {
    return new Event(
        TIME,
        "s0",
        List.of(
            new Value.Text("A\"🙂b"),
            new Value.Int(7),
            new Value.Int(cents),
            new Value.Int(1),
            Value.ABSENT));
  }
}
