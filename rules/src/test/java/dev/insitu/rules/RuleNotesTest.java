package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RuleNotesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          HAVING SUM(amount) > 5                                        | a negative amount never
          HAVING SUM(amount * fee) > 5 OR MAX(fee) > 1                  | amount or fee never
          WHERE HOUR(time, 'UTC') BETWEEN 22 AND 5 HAVING COUNT(*) > 1  | never in its range
          HAVING COUNT(*) FILTER (WHERE fee > 2.5 AND fee < 1) > 1      | never in its range
          PATTERN (a a) DEFINE a AS fee = 1 OR amount BETWEEN 9 AND 8   | amount is never
          """)
  void aSurpriseIsPointedOut(String body, String note) {
    assertThat(notesOn(body)).singleElement().asString().contains(note);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HAVING SUM(ABS(amount)) > 5",
        "HAVING SUM(time) > 5",
        "WHERE amount BETWEEN 5 AND 5 HAVING COUNT(*) > 1",
        "WHERE amount >= 5 AND fee <= 1 HAVING COUNT(*) > 1",
        "WHERE card BETWEEN 'a' AND 'b' HAVING COUNT(*) > 1"
      })
  void anOrdinaryRuleHasNoNote(String body) {
    assertThat(notesOn(body)).isEmpty();
  }

  private static List<String> notesOn(String body) {
    String script =
        """
        CREATE STREAM payments (card TEXT, amount INT, fee DECIMAL(5, 2));
        CREATE RULE r ON payments PARTITION BY card WITHIN 1 MINUTE %s;
        """;
    return RuleNotes.of(Script.parse(script.formatted(body)).rules().get(0));
  }
}
