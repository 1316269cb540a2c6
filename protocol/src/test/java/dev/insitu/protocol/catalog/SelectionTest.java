package dev.insitu.protocol.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SelectionTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a > 5              | a > 5                       | true
          a >= 5             | a > 5                       | true
          a > 5              | a >= 5                      | false
          a > 5              | a > 4.5                     | false
          a < 5              | a <= 4                      | true
          a < 5              | a > 6                       | false
          a > 5 AND b > 5    | b > 6 AND a > 5             | true
          a > 5 AND b > 5    | a > 5 OR b > 5              | false
          a > 5 OR b > 5     | b > 7                       | true
          a > 5 OR b > 5     | (a > 5 OR b > 5) AND a <> b | true
          a IN (1, 2, 3)     | a IN (3, 1)                 | true
          a IN (1, 2)        | a IN (3, 1)                 | false
          NOT a > 5          | NOT a > 6                   | false
          a > 5              | a > 5 AND b > 5             | false
          """)
  void aRuleIsCoveredIfItNeedsNoOtherEventsOrColumns(String kept, String other, boolean covered) {
    assertThat(Selection.covers(rule(kept), rule(other))).isEqualTo(covered);
  }

  private static Rule rule(String where) {
    return Script.parse(
            "CREATE STREAM s (a INT, b INT); CREATE RULE r ON s WITHIN 2 DAYS WHERE "
                + where
                + " HAVING COUNT(*) > 1")
        .rules()
        .get(0);
  }
}
