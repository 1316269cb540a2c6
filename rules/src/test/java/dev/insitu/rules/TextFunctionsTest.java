package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextFunctionsTest {
  private static final Schema CALLS = Script.parseStream("CREATE STREAM calls (t TEXT, n INT)");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          LEFT(t, 0)                | abc       | ""
          LEFT(t, 9)                | a😀c      | a😀c
          LEFT(t, LENGTH(t) - 2)    | a😀cd     | a😀
          RIGHT(t, 2)               | ab😀c     | 😀c
          RIGHT(t, 0)               | abc       | ""
          RIGHT(t, 9e17 * 9e17)            | abc       | abc
          RIGHT(t, n)               | abc       | ""
          SUBSTRING(t, 2)           | 😀bc      | bc
          SUBSTRING(t, 2, 1)        | a😀c      | 😀
          SUBSTRING(t, 0, 2)        | abc       | a
          SUBSTRING(t, n, 5)        | abc       | ab
          SUBSTRING(t, n)           | abc       | abc
          SUBSTRING(t, 3, n)        | abc       | ""
          SUBSTRING(t, 4, 9e17 * 9e17)     | abc       | ""
          TRIM(t)                   | "  a b "  | a b
          TRIM(t, '0+')             | +00100    | 1
          TRIM(t, '😀')             | 😀😁😀    | 😁
          TRIM(t, '')               | " a"      | " a"
          REPLACE(t, 'aa', 'b')     | aaaaa     | bba
          REPLACE(t, '', 'b')       | aa        | aa
          REPLACE(t, '-', '')       | 1-2-3     | 123
          CONCAT('+', t, '/', site) | 385       | +385/s0
          MONTH(time - 1, 'UTC')    | a         | 12
          """)
  void aFunctionMeansWhatItDoesInSql(String call, String text, String result) {
    assertThat(rule(call).keyOf(event(text))).isEqualTo(result);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "+38591000001",
        "38591000001",
        "0038591000001",
        "091000001",
        "+385 (0)91 000-001",
        "\u202a+38591000001\u202c",
        "+385\u200b91\u00a0000001\0",
        "tel:+385-91-000001"
      })
  void aPhoneNumberHasOneSpelling(String form) {
    assertThat(rule("E164(t, 'HR')").keyOf(event(form))).isEqualTo("+38591000001");
  }

  @ParameterizedTest
  @ValueSource(strings = {"+442079460958", "00442079460958", "442079460958"})
  void soHasAForeignOne(String form) {
    assertThat(rule("E164(t, 'HR')").keyOf(event(form))).isEqualTo("+442079460958");
  }

  @ParameterizedTest
  @ValueSource(strings = {"22490123456", "88299123456789", "2249012345678", "23280123456"})
  void alsoIfItsRangeIsNotAllocated(String digits) {
    assertThat(List.of(digits, "00" + digits, "+" + digits))
        .map(form -> rule("E164(t, 'HR')").keyOf(event(form)))
        .containsOnly("+" + digits);
  }

  @ParameterizedTest
  @CsvSource({"112, +385112", "094123456, +38594123456", "941234567, +385941234567"})
  void oneThatMayBeDomesticStaysSo(String form, String key) {
    assertThat(rule("E164(t, 'HR')").keyOf(event(form))).isEqualTo(key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "anonymous", "+", "0800FLOWERS", "+99912345678", "1e5"})
  void anyOtherTextIsNoNumber(String form) {
    assertThat(rule("E164(t, 'HR')").hasKey(event(form))).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          LEFT(t, -2)                   | negative count
          LEFT(t, (-2))                 | negative count
          LEFT(t, -n)                   | negative count
          RIGHT(t, -2)                  | can't be negative
          SUBSTRING(t, -2)              | can't be negative
          SUBSTRING(t, 1.5)             | whole number
          E164(t, 'XX')                 | country's code
          E164(t, t)                    | constant
          CONCAT(t)                     | not the arguments
          CONCAT(t, n)                  | not text
          REPLACE(REPLACE(t, 'a', 'aaa'), 'a', 'aaa') | times as long
          """)
  void aDoubtfulCallIsRefused(String call, String reason) {
    assertThatThrownBy(() -> Script.checkWritten(rule(call).text()))
        .isInstanceOf(RuleException.class)
        .hasMessageContaining(reason);
  }

  @Test
  void aStoredRuleWithANegativeCountKeepsItsMeaning() {
    assertThat(rule("LEFT(t, -2)").keyOf(event("abc"))).isEmpty();
    Script.checkWritten(rule("LEFT(t, -2 + LENGTH(t)), LEFT(t, -0)").text());
  }

  @Test
  void olderNodesAreKnownToLackAFunction() {
    assertThat(Script.functionsOfLevel15(rule("LEFT(e164(t, 'HR'), 4)"))).containsExactly("E164");
    assertThat(Script.functionsOfLevel15(rule("LEFT(t, 4)"))).isEmpty();
  }

  private static Rule rule(String key) {
    return Script.parseRule(
        "CREATE RULE r ON calls PARTITION BY %s WITHIN 1 MINUTE HAVING COUNT(*) > 1".formatted(key),
        List.of(CALLS));
  }

  private static Event event(String text) {
    return new Event(0, "s0", List.of(new Value.Text(text), new Value.Int(-2)));
  }
}
