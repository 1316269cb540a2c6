package dev.insitu.node.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.insitu.node.http.Problem;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RuleChangesTest {
  @Test
  void aRuleTooManyIsRefusedButOneMayBeReplaced() {
    List<Rule> rules = IntStream.range(0, 1_000).mapToObj(number -> rule(number, 0)).toList();
    assertRefused(rule(1_000, 0), rules);
    RuleChanges.requireRoomFor(rule(7, 0), rules);
  }

  @Test
  void anIndexTooManyIsRefusedButOneMayBeShared() {
    List<Rule> rules = IntStream.range(0, 32).mapToObj(number -> rule(number, number)).toList();
    assertRefused(rule(32, 32), rules);
    RuleChanges.requireRoomFor(rule(32, 5), rules);
  }

  private static void assertRefused(Rule rule, List<Rule> current) {
    assertThatExceptionOfType(Problem.class)
        .isThrownBy(() -> RuleChanges.requireRoomFor(rule, current))
        .satisfies(problem -> assertThat(problem.status()).isEqualTo(422));
  }

  private static Rule rule(int number, int site) {
    String text =
        "CREATE STREAM s (k TEXT); CREATE RULE r%d ON s AT SITES (s%d) PARTITION BY k"
            + " WITHIN 1 MINUTES HAVING COUNT(*) >= 3 WITH PROBABILITY >= 0.5;";
    return Script.parse(text.formatted(number, site)).rules().get(0);
  }
}
