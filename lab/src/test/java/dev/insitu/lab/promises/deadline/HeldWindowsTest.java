package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cut holds back every window of a busy key whose events are costly to test. */
class HeldWindowsTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE busy ON calls PARTITION BY caller WITHIN 1 SECOND WHERE premium AND %s
      HAVING COUNT(*) >= 1 WITH PROBABILITY >= 0.6 WAIT FOR ALL SITES;
      """;

  /** To read all the calls, or in the second case one part of them, takes most of a budget. */
  @ParameterizedTest
  @CsvSource({"1500, 28", "1000, 70"})
  void allAreAlertedWithinFiveSecondsOfTheSitesReturn(int calls, int conditions) {
    Stage stage = new Stage(RULES.formatted(predicate(conditions)));
    stage.pass(5_000);
    stage.cut("s0");
    stage.pass(2_000);
    long nowMs = stage.active().nowMs();
    for (int call = 0; call < calls; call++) {
      stage.call("s1", 1, 0.9, nowMs - 100L * call);
    }
    stage.pass(5_000);

    stage.heal("s0");
    stage.pass(5_000);

    assertThat(stage.alerts().size()).isEqualTo(calls);
  }

  private static String predicate(int conditions) {
    return IntStream.range(0, conditions)
        .mapToObj(number -> "caller NOT LIKE '%a%" + number + "%'")
        .collect(Collectors.joining(" AND "));
  }
}
