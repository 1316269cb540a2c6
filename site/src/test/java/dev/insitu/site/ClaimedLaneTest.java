package dev.insitu.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Beside a rule that claims every key, an allowance spares no claim. */
class ClaimedLaneTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN, callee INT);
      CREATE RULE busy ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= 5000;
      CREATE RULE roams ON calls PARTITION BY caller WITHIN 1 MINUTE %s HAVING COUNT(DISTINCT site) >= 6;""";

  @ParameterizedTest
  @CsvSource({"'', false", "WHERE callee > 2, true"})
  void theOtherRulesTakeNone(String where, boolean hasAllowance) {
    SiteTest.Harness harness =
        new SiteTest.Harness(
            new Topology(
                IntStream.range(0, 100)
                    .mapToObj(i -> new Topology.Group("s" + i, List.of("s" + i + "a")))
                    .toList(),
                SiteTest.TOPOLOGY.teams(),
                500));
    harness.offer(LaneSpec.of(1, Plan.ADAPTIVE, Script.parse(RULES.formatted(where)).rules()));
    harness.pass(500);
    harness.pass(500);

    assertThat(harness.said)
        .filteredOn(it -> it instanceof Statement.Allowance of && of.lane() == 1 && of.rule() == 0)
        .map(it -> ((Statement.Allowance) it).level().last() > WeightLevel.NONE)
        .containsExactly(hasAllowance);
  }
}
