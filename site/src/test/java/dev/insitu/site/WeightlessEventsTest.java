package dev.insitu.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.catalog.FilterChoice;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ceiling of nothing says that a site has no event, not even one that weighs nothing. */
class WeightlessEventsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "PATTERN (x y) DEFINE x AS callee = 5, y AS callee = 1",
        "PATTERN (x{2} y) DEFINE x AS callee = 5, y AS callee = 1",
        "PATTERN (x y) DEFINE x AS callee = 5, y AS premium",
        "PATTERN (x y) DEFINE x AS callee = 5, y AS callee < x.callee"
      })
  void aRuleThatJoinsHearsOfAStepThatNoFilterCounts(String body) {
    SiteTest.Harness leader = new SiteTest.Harness();
    List<String> breaches = new ArrayList<>();
    leader.site.useTestLimits(WorkLimits.USUAL, breaches::add);
    leader.append(leader.entry(null, SiteTest.call(1, "a", 0.001)));
    leader.pass(1_000);
    leader.said.clear();

    String rule =
        "CREATE RULE steps ON calls PARTITION BY caller WITHIN 1 MINUTES %s WITH PROBABILITY >= 0.5;"
            .formatted(body);
    int onlyTheFirst = FilterChoice.among(2, 0, other -> true).number();
    var member = new LaneSpec.Member(0, rule, 1, onlyTheFirst, leader.nowMs, Time.MAX_TIME, false);
    leader.offer(new LaneSpec(1, Plan.CENTRAL, List.of(member)));
    leader.pass(500);
    leader.pass(500);

    assertThat(breaches).isEmpty();
    assertThat(leader.said).hasAtLeastOneElementOfType(Statement.Push.class);
  }
}
