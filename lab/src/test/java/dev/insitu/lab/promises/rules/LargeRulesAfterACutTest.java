package dev.insitu.lab.promises.rules;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.probability.predicates.CompiledSize;
import dev.insitu.site.Site;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Compiling takes no simulated time, so this counts how much of it a site does at one instant. See
 * journal/compiling-many-large-rules.md.
 */
class LargeRulesAfterACutTest {
  private static final int RULES = 6;

  private final Stage stage = new Stage("CREATE STREAM s (k TEXT, n INT);");
  private final Site site = stage.world.sites.get("s0").get(0).site();

  @Test
  void aSiteThatReturnsCompilesTheRulesThatItMissedInPortions() {
    stage.pass(2_000);
    stage.cut("s0");
    for (int number = 0; number < RULES; number++) {
      Command put = new Command.PutRule(largeRule(number), stage.active().nowMs());
      stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
      stage.pass(2_000);
    }
    stage.heal("s0");
    long mostAtOnce = 0;
    for (int ms = 0; ms < 30_000 && site.rules().inForce().size() < RULES; ms++) {
      long before = compiledTests();
      stage.pass(1);
      mostAtOnce = Math.max(mostAtOnce, compiledTests() - before);
    }
    if (site.rules().inForce().size() < RULES) {
      throw new IllegalStateException(
          "the site has only " + site.rules().inForce().size() + " rules");
    }

    assertThat(mostAtOnce).isLessThanOrEqualTo(CompiledSize.MOST_TESTS);
  }

  private long compiledTests() {
    return site.rules().inForce().stream().mapToLong(rule -> CompiledSize.tests(rule.body())).sum();
  }

  /** It has as many compiled tests as one rule may. */
  private static String largeRule(int number) {
    return "CREATE RULE r%d ON s PARTITION BY k WITHIN 1 MINUTE WHERE %s HAVING %s;"
        .formatted(
            number,
            IntStream.range(0, 39).mapToObj(i -> "n <> " + i).collect(joining(" AND ")),
            IntStream.range(0, 100).mapToObj(i -> "MAX(n) > " + i).collect(joining(" OR ")));
  }
}
