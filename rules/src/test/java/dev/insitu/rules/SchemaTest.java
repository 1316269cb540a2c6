package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaTest {
  private static Schema stream(String columns) {
    return Script.parseStream("CREATE STREAM s (" + columns + ")");
  }

  @Test
  void itsTextParsesToAnEqualSchema() {
    Schema schema =
        stream(
            "a TEXT NOT NULL, b TEXT DEFAULT 'it''s', c UNCERTAIN INT NULL, d INT NULL DEFAULT -3, e UNCERTAIN BOOLEAN DEFAULT TRUE, f UNCERTAIN BOOLEAN DEFAULT 1e-7");
    assertThat(schema.columns())
        .extracting(Schema.Column::fallback)
        .containsExactly(
            null,
            new Value.Text("it's"),
            Value.ABSENT,
            new Value.Int(-3),
            new Value.Chance(1),
            new Value.Chance(1e-7));
    assertThat(Script.parseStream(schema.text())).isEqualTo(schema);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a TEXT DEFAULT 1",
        "a INT DEFAULT '1'",
        "a INT DEFAULT 1.5",
        "a INT DEFAULT TRUE",
        "a UNCERTAIN BOOLEAN DEFAULT 2"
      })
  void aDefaultMustFitItsColumn(String column) {
    assertThatThrownBy(() -> stream(column)).isInstanceOf(RuleException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          b TEXT, a TEXT, c INT NULL        | change their order
          a TEXT, c INT NULL                | b would be removed or renamed
          a TEXT, b INT, c INT NULL         | 'b TEXT' would become 'b INT'
          a TEXT, b TEXT NULL, c INT NULL   | would become 'b TEXT NULL'
          a TEXT, b TEXT, c INT DEFAULT 1   | would become 'c INT DEFAULT 1'
          a TEXT, b TEXT, c INT NULL, d INT | d needs NULL or a DEFAULT
          """)
  void anyOtherChangeIsRefusedWithItsReason(String wanted, String reason) {
    assertThat(
            SchemaEvolution.refusal(stream("a TEXT, b TEXT, c INT NULL"), stream(wanted))
                .orElseThrow())
        .contains(reason);
  }

  @Test
  void aColumnDeclaredInTheMiddleGoesAtTheEnd() {
    Schema wanted = stream("a TEXT, c INT NULL, b TEXT");
    assertThat(SchemaEvolution.refusal(stream("a TEXT, b TEXT"), wanted)).isEmpty();
    Schema widened = SchemaEvolution.widen(stream("a TEXT, b TEXT"), wanted);
    assertThat(widened).isEqualTo(stream("a TEXT, b TEXT, c INT NULL"));
    assertThat(SchemaEvolution.refusal(widened, wanted)).isEmpty();
  }

  @Test
  void eventsAreReadByTheNamesAndTypesThatTheyWereSavedUnder() {
    Event saved =
        new Event(0, "s0", List.of(new Value.Text("b"), new Value.Text("a"), new Value.Int(1)));
    Schema wanted = stream("a TEXT, b TEXT, c TEXT NULL, d INT DEFAULT 7");
    assertThat(
            SchemaEvolution.projection(stream("b TEXT, a TEXT, c INT"), wanted)
                .apply(saved)
                .values())
        .containsExactly(new Value.Text("a"), new Value.Text("b"), Value.ABSENT, new Value.Int(7));
  }

  @ParameterizedTest
  @CsvSource({
    "n = 1, false",
    "NOT n = 1, false",
    "n NOT IN (1), false",
    "NOT (n = 1 AND a = 'other'), true",
    "n = 1 OR NOT n = 1, false",
    "n IS NULL, true",
    "n IS NOT NULL, false"
  })
  void aTestOfAMissingValueIsNeitherTrueNorFalse(String where, boolean relevant) {
    Evaluator evaluator =
        Evaluator.of(
            Script.parseRule(
                "CREATE RULE r ON s PARTITION BY a WITHIN 1 MINUTE WHERE "
                    + where
                    + " HAVING COUNT(*) >= 1 WITH PROBABILITY >= 1",
                List.of(stream("a TEXT NULL, n INT NULL"))));
    assertThat(
            evaluator.isRelevant(new Event(0, "s0", List.of(new Value.Text("key"), Value.ABSENT))))
        .isEqualTo(relevant);
    assertThat(evaluator.isRelevant(new Event(0, "s0", List.of(Value.ABSENT, Value.ABSENT))))
        .isFalse();
  }
}
