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
          WHERE fee > 1 AND amount >= 19 AND amount < 7 HAVING COUNT(*) > 1 | amount is never
          WHERE 7 > amount AND NOT amount < 19 HAVING COUNT(*) > 1      | amount is never
          WHERE amount - 2 > 5 AND amount < 7 HAVING COUNT(*) > 1       | amount is never
          WHERE amount > 5 AND amount < 6 HAVING COUNT(*) > 1           | amount is never
          WHERE amount IN (1, 2) AND amount > 2 HAVING COUNT(*) > 1     | amount is never
          WHERE card = 'a' AND card = 'b' HAVING COUNT(*) > 1           | card is never
          WHERE card LIKE '4%' AND card LIKE '5%' HAVING COUNT(*) > 1   | card is never
          WHERE card BETWEEN '19:00' AND '07:00' HAVING COUNT(*) > 1    | card is never
          WHERE HOUR(time, 'UTC') = 24 HAVING COUNT(*) > 1              | from 0 to 23
          WHERE DAYOFWEEK(time, 'UTC') < 1 HAVING COUNT(*) > 1          | from 1 for Sunday
          WHERE LEFT(card, 3) IN ('+88', '+882') HAVING COUNT(*) > 1    | '+882', since that has 4
          WHERE LOWER(card) = 'HR' HAVING COUNT(*) > 1                  | has capitals
          WHERE LOWER(card) LIKE '%Casino%' HAVING COUNT(*) > 1         | has capitals
          WHERE E164(card, 'HR') LIKE '385%' HAVING COUNT(*) > 1        | a plus and digits
          WHERE card LIKE '+3859_1%' HAVING COUNT(*) > 1                | _ stands for itself
          HAVING MAX(fee) > 1 AND COUNT(*) > 5 AND COUNT(*) < 3 SETTLE 1 SECOND | COUNT is never
          PATTERN (a NOT b) DEFINE b AS amount > 2 AND amount < 1 SETTLE 1 SECOND | amount is never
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
        "WHERE amount / 2 > 5 AND amount / 2 < 6 HAVING COUNT(*) > 1",
        "WHERE fee > 5 AND fee < 6 HAVING COUNT(*) > 1",
        "WHERE card LIKE '4%' AND card NOT LIKE '41%' AND card <> '4' HAVING COUNT(*) > 1",
        "WHERE card LIKE 'pre_%' AND LEFT(card, 3) >= 'abcd' HAVING COUNT(*) > 1",
        "WHERE LEFT(card, 3) = 'a' AND E164(card, 'HR') LIKE '%00' HAVING COUNT(*) > 1",
        "HAVING COUNT(*) > 5 AND COUNT(*) FILTER (WHERE fee > 1) = 0 SETTLE 1 SECOND",
        "WHERE card BETWEEN 'a' AND 'b' HAVING COUNT(*) > 1"
      })
  void anOrdinaryRuleHasNoNote(String body) {
    assertThat(notesOn(body)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"COUNT(*) = 0", "COUNT(*) < 1", "COUNT(DISTINCT site) = 0", "NOT COUNT(*) > 0"})
  void noWindowIsEmpty(String test) {
    assertThat(notesOn("WHERE fee > 1 HAVING " + test + " SETTLE 1 SECOND"))
        .anyMatch(note -> note.contains("an event ends every window"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HAVING COUNT(*) >= 1",
        "HAVING COUNT(*) > 3",
        "HAVING COUNT(DISTINCT amount) >= 2",
        "HAVING COUNT(*) BETWEEN 2 AND 3 SETTLE 1 SECOND",
        "PATTERN (a b) DEFINE b AS b.amount > a.amount"
      })
  void aRuleThatAnyFewEventsMayMeetSendsMostOfThem(String body) {
    assertThat(notesOn(body)).singleElement().asString().contains("sends most of its events");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HAVING COUNT(*) >= 5",
        "HAVING COUNT(DISTINCT site) >= 2",
        "HAVING COUNT(*) >= 2 AND MAX(amount) > 900",
        "HAVING COUNT(*) FILTER (WHERE amount > 900) >= 2",
        "PATTERN (a b) DEFINE b AS amount > 900",
        "PATTERN (a b) DEFINE b AS b.site <> a.site"
      })
  void oneThatNeedsManyOrRareEventsOrSeveralSitesDoesNot(String body) {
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
