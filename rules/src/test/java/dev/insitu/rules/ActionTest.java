package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ActionTest {
  private static final String START =
      "CREATE STREAM cdr (caller TEXT, key TEXT, add INT); CREATE LIST barred; CREATE RULE r ON cdr ";
  private static final String RULE = "PARTITION BY caller WITHIN 1 HOUR HAVING SUM(add) > 5 ";

  private static Rule parse(String rest) {
    return Script.parse(START + rest).rules().get(0);
  }

  @Test
  void thenComesLastAndHasDefaults() {
    assertThat(parse(RULE + "THEN ADD KEY TO LIST barred").action())
        .contains(new Action("barred", OptionalLong.empty(), 1_000));
    Rule full =
        parse(
            RULE
                + "QUIET 1 HOUR SEVERITY high then add key to list barred for 1 day at most 7 per hour");
    assertThat(full.action()).contains(new Action("barred", OptionalLong.of(86_400_000), 7));
    assertThat(full.lists()).isEmpty();
    assertThat(full.namedLists()).containsExactly("barred");
    assertThat(Script.functionsOfLevel15(full)).containsExactly("THEN");
  }

  @Test
  void itFollowsACaseOrAPattern() {
    String then = " THEN ADD KEY TO LIST barred";
    assertThat(parse(RULE + "AND SUM(CASE WHEN add > 1 THEN add ELSE 0 END) > 1" + then).action())
        .isPresent();
    assertThat(
            parse("PARTITION BY key WITHIN 1 HOUR PATTERN (a b) DEFINE b AS add > 1" + then)
                .action())
        .isPresent();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "PARTITION BY caller, key | barred | only a key of one value",
        "'' | barred | only a key of one value",
        "PARTITION BY caller | other | there is no list other",
        "PARTITION BY caller | barred FOR 0 SECONDS | FOR is from 1 SECOND",
        "PARTITION BY caller | barred AT MOST 0 PER HOUR | AT MOST takes a number from 1",
        "PARTITION BY caller | barred AT MOST 5 PER DAY | unexpected DAY",
        "PARTITION BY caller | barred QUIET 1 HOUR | unexpected QUIET"
      })
  void mistakesAreNamed(String key, String rest, String message) {
    assertThatThrownBy(
            () -> parse(key + " WITHIN 1 HOUR HAVING COUNT(*) > 5 THEN ADD KEY TO LIST " + rest))
        .hasMessageContaining(message);
  }
}
