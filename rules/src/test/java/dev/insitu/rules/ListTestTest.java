package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ListTestTest {
  private static final String STREAM =
      "CREATE STREAM s (a TEXT, b TEXT NULL, n INT, u UNCERTAIN TEXT, v UNCERTAIN TEXT, end INT, case INT); CREATE LIST hot;\n";

  private static Rule rule(String where) {
    return Script.parse(
            STREAM
                + "CREATE RULE r ON s PARTITION BY a WITHIN 1 HOUR\nWHERE "
                + where
                + " HAVING COUNT(*) >= 1 WITH PROBABILITY >= 0.5")
        .rules()
        .get(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      a IN LIST hott                               | 17 | there is no list hott        | use hot
      n IN LIST hot                                |  7 | a list holds texts           | TEXT column
      'a' STARTS WITH LIST hot                     |  7 | against a column             | its name
      COALESCE(u, v) IN LIST hot                   |  7 | only one uncertain column    | by itself
      CASE WHEN a IN LIST hot THEN b END IN LIST hot | 17 | part of another            | AND and OR
      a STARTS WITH hot                            | 21 | unexpected hot               | LIST
      CASE WHEN n > 1 THEN a ELSE 2 END = 2        | 35 | 2 is a number, but a is text | one kind
      CASE WHEN n > 1 THEN 1 = 1                   |  7 | this CASE is not complete    | END
      CASE WHEN n THEN 1 END = 1                   | 17 | not true or false            | compare it
      CASE a WHEN 1 THEN 1 END = 1                 | 19 | can't be compared            | single quotes
      CASE WHEN n > 1 THEN NULL END = 1            |  7 | never has a value            | not NULL
      COALESCE(b) = 'x'                            | 15 | arguments of COALESCE        | two or more
      LENGTH(n) = 1                                | 14 | n is not text                | single quotes
      """)
  void aMistakeHasItsPlaceAndAHint(String where, int column, String reason, String hint) {
    assertThatThrownBy(() -> rule(where))
        .isInstanceOfSatisfying(
            RuleException.class,
            mistake -> {
              assertThat(mistake.reason()).contains(reason);
              assertThat(mistake.hint()).contains(hint);
              assertThat(List.of(mistake.line(), mistake.column())).containsExactly(3, column);
            });
  }

  @Test
  void nestingThatDoublesAtEachLevelIsRefused() {
    assertThatThrownBy(() -> rule("COALESCE(".repeat(35) + "b" + ", a)".repeat(35) + " = 'x'"))
        .hasMessageContaining("too large");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "end - case > 0",
        "case - 1 < end",
        "CASE case WHEN 2 THEN end END = 3",
        "LENGTH(a) = 2",
        "COALESCE(b, NULL, a) = a",
        "CASE WHEN b = 'x' THEN 1 WHEN NOT b = 'x' THEN 2 ELSE 3 END = 3",
        "CASE WHEN n < 0 THEN 1 END IS NULL"
      })
  void expressionsMeanWhatTheyDoInSql(String where) {
    Value text = new Value.Text("x\uD83D\uDE00");
    Event event =
        new Event(
            0,
            "s0",
            List.of(
                text,
                Value.ABSENT,
                new Value.Int(1),
                text,
                text,
                new Value.Int(3),
                new Value.Int(2)));
    assertThat(Evaluator.of(rule(where)).isRelevant(event)).isTrue();
  }

  @Test
  void equalTestsShareAColumnThatKeepsItsPlace() {
    Rule first =
        rule(
            "left(a, 1 - -1) IN LIST hot OR LEFT(a,2) NOT IN LIST hot OR COALESCE(u, ' ( ') STARTS WITH LIST hot");
    Schema wider = first.stream().with(new Schema.Column("later", Schema.Type.TEXT, Value.ABSENT));
    Rule second =
        Script.parseRule(
            "CREATE RULE q ON s WITHIN 1 HOUR PATTERN (x y) DEFINE y AS x.later IN LIST hot AND LEFT(y.a, 2) IN LIST hot",
            List.of(wider));

    assertThat(second.stream().columns().stream().skip(7).map(Schema.Column::name))
        .containsExactly(
            "left(a, 1 - - 1) IN LIST hot",
            "COALESCE(u, ' ( ') STARTS WITH LIST hot",
            "later",
            "later IN LIST hot");
    assertThat(Script.parseStoredStream(second.stream().storedText())).isEqualTo(second.stream());
    assertThat(Script.parseStream(second.stream().text())).isEqualTo(wider.declared());
    assertThat(second.lists()).containsExactly("hot");
  }
}
