package dev.insitu.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Unseen;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistanceTest {
  private final SplittableRandom random = new SplittableRandom(1);

  /** Events come late, allowances come and go, and some questions are about earlier windows. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE p HAVING COUNT(*) >= 3",
        "WHERE p HAVING SUM(n) >= 1000",
        "WHERE p HAVING COUNT(DISTINCT n) >= 3",
        "PATTERN (a a b) DEFINE a AS p, b AS p AND n > 20"
      })
  void aKeptDistanceRulesOutOnlyWhatAnEvaluationDoesAndSparesMostOfThem(String body) {
    Script script =
        Script.parse(
            "CREATE STREAM s (k TEXT, n INT, p UNCERTAIN BOOLEAN);"
                + " CREATE RULE r ON s PARTITION BY k WITHIN 1 MINUTE "
                + body
                + " WITH PROBABILITY >= 0.8;");
    Lane lane = new Lane(LaneSpec.of(0, Plan.ADAPTIVE, script.rules()), script.streams());
    LaneRule rule = lane.members().get(0);
    int spared = 0;
    int doubted = 0;
    for (int round = 0; round < 10; round++) {
      KeyState state = new KeyState("k");
      for (long nowMs = 0; nowMs < 100_000; nowMs += 250) {
        long timeMs = nowMs - (random.nextInt(20) == 0 ? random.nextInt(90_000) : 0);
        double chance = random.nextDouble() * (random.nextInt(40) == 0 ? 1 : 0.01);
        List<Value> row =
            List.of(Value.ABSENT, new Value.Int(random.nextInt(800)), new Value.Chance(chance));
        state.apply(lane, new SiteId(0, "s0"), new Statement.Push(0, "k", timeMs, 1, -1, row));
        Span ends = new Span(timeMs, timeMs + rule.withinMs() - 1);
        double allowed = random.nextInt(10) == 0 ? 0.4 * random.nextDouble() : 0.05;
        WorkBudget work = WorkBudget.of(WorkBudget.MOST_UNCANCELLABLE);
        if (!KeyWeigher.isPlainlyClear(state, lane.allowances(), rule, ends, allowed, work)) {
          doubted++;
          continue;
        }
        Span span = ends.events(rule.withinMs());
        List<Event> known =
            PushedEvent.events(PushedEvent.between(state.events(), span.firstMs(), span.lastMs()));
        spared += work.spent() < 10L * known.size() ? 1 : 0;
        assertThat(rule.filters().get(0).mayHit(known, List.of(new Unseen(null, allowed, 1)), work))
            .isFalse();
      }
    }
    assertThat(doubted).isPositive();
    assertThat(spared).isGreaterThan(1_000);
  }
}
