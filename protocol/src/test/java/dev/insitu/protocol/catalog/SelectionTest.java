package dev.insitu.protocol.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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
          a IN (1, 2)        | a = 2                       | true
          a = 1 OR a = 2     | a IN (2, 1)                 | true
          a + b > 5          | a + b IN (6, 7)             | true
          a > 5              | 7 < a                       | true
          NOT a > 5          | a BETWEEN 1 AND 5           | true
          a NOT IN (1, 2)    | a NOT IN (1, 2, 3)          | true
          a NOT IN (1, 2)    | a <> 1                      | false
          a IS NOT NULL      | a > 5                       | true
          t LIKE 'LT%'       | t LIKE 'LT3%'               | true
          t LIKE 'LT3%'      | t LIKE 'LT%'                | false
          t LIKE 'LT%'       | t IN ('LT1', 'LT2')         | true
          t NOT LIKE 'LT3%'  | t NOT LIKE 'LT%'            | true
          """)
  void aRuleIsCoveredIfItNeedsNoOtherEventsOrColumns(String kept, String other, boolean covered) {
    assertThat(Selection.covers(rule(kept), rule(other))).isEqualTo(covered);
  }

  @Test
  void aCoveredRuleReadsNoEventThatIsNotKept() {
    SplittableRandom random = new SplittableRandom(1);
    List<Rule> rules = Stream.generate(() -> rule(anyTest(random, 2))).limit(400).toList();
    List<Event> events = Stream.generate(() -> anyEvent(random)).limit(300).toList();
    List<List<Event>> read =
        rules.stream()
            .map(rule -> events.stream().filter(Evaluator.of(rule)::isRelevant).toList())
            .toList();
    int covered = 0;
    for (int kept = 0; kept < rules.size(); kept++) {
      Set<Event> archived = new HashSet<>(read.get(kept));
      for (int other = 0; other < rules.size(); other++) {
        if (Selection.covers(rules.get(kept), rules.get(other))) {
          covered++;
          assertThat(archived.containsAll(read.get(other)))
              .as("%s covers %s", rules.get(kept).text(), rules.get(other).text())
              .isTrue();
        }
      }
    }
    assertThat(covered).isGreaterThan(5 * rules.size());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          t <> 'x' AND t NOT IN LIST l                 | true
          NOT (t = 'x' AND LOWER(t) STARTS WITH LIST l) | true
          t <> 'x' AND t IN LIST l                     | false
          t <> 'x' AND NOT (a > 1 AND t NOT IN LIST l) | false
          t NOT IN LIST l                              | true
          """)
  void anArchiveOutlastsAListThatOnlyExcuses(String where, boolean outlasts) {
    Rule rule = rule(where);

    assertThat(new Selection(rule, Evaluator.of(rule)).outlastsFillingOf("l")).isEqualTo(outlasts);
  }

  private static String anyTest(SplittableRandom random, int depth) {
    List<String> forms =
        List.of(
            "a = %d",
            "a <> %d",
            "a < %d.5",
            "%d <= a",
            "a IN (%d, %d)",
            "a IS NULL",
            "a / 2 > %d",
            "a / 2 = %d",
            "a / 2 = %d.5",
            "d IN (0.%d, %d)",
            "d = 0.%d",
            "d = 0.%d5",
            "d > 0.%d",
            "t = '%d'",
            "t < '%d'",
            "t IN ('%d', '%d')",
            "t LIKE '%d%%'",
            "t LIKE '%d%d%%'");
    return switch (depth == 0 ? 0 : random.nextInt(5)) {
      case 2 -> "NOT (" + anyTest(random, depth - 1) + ")";
      case 3 -> "(" + anyTest(random, depth - 1) + " AND " + anyTest(random, depth - 1) + ")";
      case 4 -> "(" + anyTest(random, depth - 1) + " OR " + anyTest(random, depth - 1) + ")";
      default ->
          forms.get(random.nextInt(forms.size())).formatted(random.nextInt(3), random.nextInt(3));
    };
  }

  private static Event anyEvent(SplittableRandom random) {
    return new Event(
        0,
        "s0",
        Stream.<Value>of(
                new Value.Int(random.nextInt(-1, 6)),
                new Value.Int(0),
                new Value.Text("" + random.nextInt(24)),
                new Value.Int(random.nextInt(-1, 22)))
            .map(value -> random.nextInt(8) == 0 ? Value.ABSENT : value)
            .toList());
  }

  private static Rule rule(String where) {
    return Script.parse(
            "CREATE STREAM s (a INT NULL, b INT, t TEXT NULL, d DECIMAL(4, 1) NULL); CREATE LIST l; CREATE RULE r ON s WITHIN 2 DAYS WHERE "
                + where
                + " HAVING COUNT(*) > 1")
        .rules()
        .get(0);
  }
}
