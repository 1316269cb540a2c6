package dev.insitu.server.coordinator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.alertlog.catalog.HeldRules;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PutPacerTest {
  private static final List<Schema> STREAMS =
      List.of(Script.parseStream("CREATE STREAM s (k TEXT, n INT)"));

  private final PutPacer pacer = new PutPacer();

  @Test
  void ordinaryRulesDoNotWait() {
    for (int number = 0; number < 100; number++) {
      assertThat(pacer.reserve(rule(number, 1), 0)).isZero();
    }
  }

  @Test
  void largeRulesWaitInTurnUntilTheQueueIsTooLong() {
    assertThat(IntStream.range(0, 3).mapToObj(number -> pacer.reserve(large(number), 0)))
        .containsExactly(0L, 2_000L, 4_000L);
    assertThatThrownBy(() -> pacer.reserve(large(3), 0)).hasMessageContaining("compiling");
    assertThat(pacer.reserve(large(3), 6_000)).isZero();
  }

  @Test
  void eachNewRuleCountsOnceWhereverItWasPut() {
    pacer.note(held(large(0)), 0);
    assertThat(pacer.reserve(large(1), 0)).isZero();
    pacer.note(held(large(0), large(1), large(2)), 0);

    assertThat(pacer.reserve(large(0), 0)).isZero();
    assertThat(pacer.reserve(large(3), 0)).isEqualTo(4_000);
  }

  private static HeldRules held(Rule... rules) {
    return new HeldRules(
        Stream.of(rules)
            .map(rule -> new HeldRules.Held(0, rule, Time.MAX_TIME, true, null))
            .toList());
  }

  /** It has 5,000 compiled tests. */
  private static Rule large(int number) {
    return rule(number, 100);
  }

  private static Rule rule(int number, int bounds) {
    return Script.parseRule(
        "CREATE RULE r%d ON s PARTITION BY k WITHIN 1 MINUTE WHERE %s HAVING %s"
            .formatted(
                number,
                IntStream.range(0, 39).mapToObj(i -> "n <> " + i).collect(joining(" AND ")),
                IntStream.range(0, bounds).mapToObj(i -> "MAX(n) > " + i).collect(joining(" OR "))),
        STREAMS);
  }
}
