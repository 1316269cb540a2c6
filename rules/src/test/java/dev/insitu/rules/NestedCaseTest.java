package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** However CASE is nested, the parser neither hangs nor runs out of stack. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NestedCaseTest {
  private static final Schema CALLS =
      Script.parseStream("CREATE STREAM calls (k TEXT, b BOOLEAN, x INT, CASE INT, END BOOLEAN)");

  @ParameterizedTest
  @CsvSource({
    "CASE WHEN b THEN, END",
    "CASE WHEN END THEN, END",
    "CASE WHEN b THEN 1 ELSE, END",
    "CASE WHEN, > 1 THEN 1 END",
    "CASE, WHEN 1 THEN 1 END",
    "CASE, ''",
    "CASE -, ''"
  })
  void deepNestingIsRefused(String opening, String closing) {
    assertThatThrownBy(() -> rule(nested(opening, closing, 5_000)))
        .isInstanceOf(RuleException.class)
        .hasMessageContaining("at most 200 words");
  }

  @Test
  void theDeepestCaseThatFitsAnExpressionIsRead() {
    assertThat(rule(nested("CASE WHEN b THEN", "END", 39)).name()).isEqualTo("r");
  }

  @Test
  void aColumnNamedCaseIsNoNesting() {
    assertThat(rule("CASE - 1 > x OR ".repeat(300) + "END").name()).isEqualTo("r");
  }

  private static String nested(String opening, String closing, int depth) {
    return (opening + " ").repeat(depth) + "x" + (" " + closing).repeat(depth) + " > 1";
  }

  private static Rule rule(String where) {
    String text =
        "CREATE RULE r ON calls PARTITION BY k WITHIN 1 MINUTE WHERE %s HAVING COUNT(*) > 3";
    return Script.parseRule(text.formatted(where), List.of(CALLS));
  }
}
