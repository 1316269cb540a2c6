package dev.insitu.rules;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each node derives a rule's filters for itself, and logs name them only by position. So a build
 * must derive those of the last release, in their order, or a site's ceilings would mean something
 * else to its coordinator. These are from 0.8.0: for each filter, what one event weighs, and the
 * most that any can.
 */
class ReleasedFiltersTest {
  private static final String HEAD =
      """
      CREATE STREAM s (k TEXT, x INT, y INT, risky UNCERTAIN BOOLEAN);
      CREATE TABLE t (k TEXT PRIMARY KEY, cap INT);
      CREATE RULE r ON s PARTITION BY k WITHIN 1 HOUR
      """;

  /** Its last value is the cap that is looked up. */
  private static final Event EVENT =
      new Event(
          0,
          "s0",
          List.of(
              new Value.Text("k"),
              new Value.Int(3),
              new Value.Int(7),
              new Value.Chance(0.25),
              new Value.Int(40)));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WHERE risky HAVING SUM(x) > 2400 AND COUNT(DISTINCT site) >= 2 WITH PROBABILITY >= 0.8 | 0.0003905/1.250 0.1563/0.6250
          HAVING COUNT(*) >= 3 AND COUNT(DISTINCT y) >= 2 | 0.3333/0.3333 0.5000/0.5000
          HAVING SUM(x) > 9000000 OR COUNT(*) >= 4 | 0.2500/1.000
          HAVING MAX(x) > 5 AND SUM(y) > 50 | 0.1373/1.000 0.000/1.000
          PATTERN (a b b) DEFINE a AS risky, b AS x > 1 WITH PROBABILITY >= 0.5 | 1.000/1.000 0.5000/2.000
          PATTERN (a b) DEFINE b AS b.site <> a.site | 0.5000/0.5000 0.5000/0.5000 0.5000/0.5000
          PATTERN (a NOT b) DEFINE a AS x > 1, b AS y > 9 SETTLE 1 SECOND | 1.000/1.000
          HAVING SUM(x) > 5 AND SUM(x) > 5 AND COUNT(*) < 9 SETTLE 1 SECOND | 0.5000/1.000 0.5000/1.000
          HAVING SUM(x / y) > 2 | 0.3333/1.000 0.2143/1.000
          HAVING SUM(x / y) > 0.5 AND COUNT(*) >= 2 | 0.5000/0.5000 1.000/1.000 0.8571/1.000
          HAVING AVG(x) < 8 SETTLE 1 SECOND | 1.000/1.000
          HAVING SUM(x) > MAX(LOOKUP(t.cap, k)) AND SUM(y) > 2 * MAX(LOOKUP(t.cap, k)) SETTLE 1 SECOND | 0.07500/1.000 0.08750/1.000
          """)
  void aRuleHasTheFiltersThatTheLastReleaseGaveIt(String body, String weights) {
    Rule rule = Script.parse(HEAD + body).rules().get(0);

    assertThat(
            Stream.concat(Filter.of(rule).stream(), Filter.further(rule).stream())
                .map(it -> String.format(Locale.ROOT, "%.4g/%.4g", it.weight(EVENT), it.heaviest()))
                .collect(joining(" ")))
        .isEqualTo(weights);
  }
}
