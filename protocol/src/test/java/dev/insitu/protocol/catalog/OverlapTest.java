package dev.insitu.protocol.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverlapTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          p AND n >= 600       | n >= 500 AND p       | ALL
          p AND n >= 600       | p                    | ALL
          p                    | p OR t = 'x'         | ALL
          n > 4                | n >= 5               | ALL
          n = 1 OR n = 2       | n IN (1, 2, 3)       | ALL
          t IN ('x', 'y')      | t <> 'z'             | ALL
          u >= 600             | u >= 500             | ALL
          d >= 1.5             | d >= 1               | ALL
          p AND n >= 600       | p AND n >= 700       | UNKNOWN
          p                    | p AND n >= 700       | UNKNOWN
          p                    | NOT p                | UNKNOWN
          n >= 5               | n <= 5               | UNKNOWN
          t <> 'x'             | t <> 'y'             | UNKNOWN
          u >= 600             | u <= 5               | UNKNOWN
          n >= 600 OR p        | n <= 5               | UNKNOWN
          d > 1                | d < 2                | UNKNOWN
          p AND n >= 600       | p AND n <= 5         | NONE
          n > 4                | n < 5                | NONE
          t = 'x' AND p        | t IN ('y', 'z')      | NONE
          n = 1 AND t = 'x'    | n = 2 OR t = 'y'     | NONE
          site = 's0'          | site = 's1'          | NONE
          """)
  void ofTwoWheres(String one, String other, Overlap expected) {
    assertThat(Overlap.of(where(one), where(other))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"n > 600, ALL", "n > 100, UNKNOWN", "n = 100, NONE"})
  void aPatternReadsTheEventsOfAllItsSteps(String where, Overlap expected) {
    Rule pattern = rule("PATTERN (a b) DEFINE a AS n <= 5, b AS n >= 600");

    assertThat(Overlap.of(where(where), pattern)).isEqualTo(expected);
  }

  private static Rule where(String test) {
    return rule("WHERE " + test + " HAVING COUNT(*) >= 2");
  }

  private static Rule rule(String body) {
    String script =
        """
        CREATE STREAM s (k TEXT, t TEXT, n INT, d DECIMAL(6, 2), u UNCERTAIN INT, p UNCERTAIN BOOLEAN);
        CREATE RULE r ON s PARTITION BY k WITHIN 1 MINUTE %s WITH PROBABILITY >= 0.5;""";
    return Script.parse(script.formatted(body)).rules().get(0);
  }
}
