package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.probability.NegativeSums;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NegativeSumsTest {
  private static final String SCRIPT =
      """
      CREATE STREAM payments (card TEXT, device TEXT NULL, kind TEXT, amount INT, fee INT,
        tip UNCERTAIN INT, stolen UNCERTAIN BOOLEAN, online UNCERTAIN BOOLEAN);
      CREATE RULE r ON payments %s WITHIN 1 MINUTE %s WITH PROBABILITY >= 0.5;
      """;

  /** A refund of 3 at s0, without a device. It is hardly stolen, and surely not online. */
  private static final Event REFUND =
      new Event(
          0,
          "s0",
          List.of(
              new Value.Text("a"),
              Value.ABSENT,
              new Value.Text("refund"),
              new Value.Int(-3),
              new Value.Int(5),
              new Value.Choice(
                  List.of(
                      new Value.Outcome(new Value.Int(2), 0.9),
                      new Value.Outcome(new Value.Int(-1), 0.1))),
              new Value.Chance(1e-9),
              new Value.Chance(0)));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          PARTITION BY card               | HAVING SUM(amount) > 5                                | amount
          PARTITION BY card               | HAVING SUM(amount * fee) > 5 OR MAX(fee) > 1          | amount
          PARTITION BY card               | WHERE kind = 'refund' HAVING SUM(amount) > 5          | amount
          PARTITION BY card               | WHERE stolen HAVING SUM(amount) > 5                   | amount
          PARTITION BY card               | HAVING SUM(tip) > 5                                   | tip
          PARTITION BY card               | WHERE kind = 'sale' HAVING SUM(amount) > 5            |
          PARTITION BY card               | HAVING SUM(amount) FILTER (WHERE kind = 'sale') > 5   |
          PARTITION BY card               | WHERE amount > 0 HAVING SUM(amount) > 5               |
          PARTITION BY card               | WHERE tip > 0 HAVING SUM(tip) > 5                     |
          PARTITION BY card               | WHERE online HAVING SUM(amount) > 5                   |
          PARTITION BY card               | HAVING SUM(ABS(amount)) > 5 AND SUM(amount + fee) > 5 |
          PARTITION BY card               | HAVING MIN(amount) < 0                                |
          PARTITION BY device             | HAVING SUM(amount) > 5                                |
          AT SITES (s1) PARTITION BY card | HAVING SUM(amount) > 5                                |
          """)
  void anEventIsBadOnlyIfItMayLowerASum(String scope, String body, String blamed) {
    Script script = Script.parse(SCRIPT.formatted(scope, body));

    assertThat(
            NegativeSums.of(script.streams().get(0), script.rules())
                .complaint(REFUND, WorkBudget.of(WorkBudget.UNITS_PER_MILLISECOND))
                .map(complaint -> complaint.split(" ", 2)[0])
                .orElse(null))
        .isEqualTo(blamed);
  }
}
