package dev.insitu.coordinator.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.catalog.FilterChoice;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.rules.ColumnRange;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FilterPlannerTest {
  private static final Map<String, List<ColumnRange>> APART =
      Map.of("s0", range(0, 16), "s1", range(100, 116));

  @Test
  void aCommonStepIsLeftOut() {
    LaneRule rule = LaneRule.alone(rule("PATTERN (a b) DEFINE a AS x > 0, b AS x > 900"));
    double[] weights = {0.9, 0.001};

    assertThat(FilterPlanner.choose(rule, weights, false)).isEqualTo(new FilterChoice(1, 0b1));
  }

  @Test
  void aCountOfSitesIsPreferredToASmallCountOfAllEvents() {
    LaneRule rule = LaneRule.alone(rule("HAVING COUNT(*) >= 6 AND COUNT(DISTINCT site) >= 3"));

    assertThat(FilterPlanner.choose(rule, new double[] {1.0 / 6, 1.0 / 3}, false).inUse())
        .isEqualTo(1);
    assertThat(FilterPlanner.choose(rule, new double[] {0.003, 0.006}, false).inUse())
        .as("however few of all events pass its WHERE")
        .isEqualTo(1);
    assertThat(FilterPlanner.choose(rule, new double[] {0.003, 1.0 / 3}, false).number())
        .as("but not to a large count")
        .isZero();
  }

  @Test
  void aCountOfSitesLosesItsWhereIfEveryKeyIsClaimedAnyway() {
    LaneRule rule = LaneRule.alone(rule("HAVING COUNT(*) >= 6 AND COUNT(DISTINCT site) >= 3"));

    assertThat(FilterPlanner.choose(rule, new double[] {0.003, 0.006}, true).inUse()).isZero();
    assertThat(FilterPlanner.choose(rule, new double[] {1.0 / 6, 1.0 / 3}, true).inUse()).isOne();
  }

  @Test
  void theFilterAcrossSitesBeginsWithLevel10() {
    Rule rule = rule("PATTERN (a b) DEFINE b AS b.site <> a.site AND b.x > a.x");

    assertThat(FilterChoice.first(rule, FeatureLevel.V9).number()).isZero();
    FilterChoice choice = FilterChoice.first(rule, FeatureLevel.V10);
    assertThat(choice.leftOut()).isPositive().isEqualTo((1 << choice.inUse()) - 1);
  }

  @Test
  void rangesAreTakenWithAMarginAndKeptWhileTheyFit() {
    Map<String, List<ColumnRange>> planned = RangePlanner.plan(Map.of(), APART);

    assertThat(planned).isEqualTo(Map.of("s0", range(-2, 18), "s1", range(98, 118)));
    assertThat(RangePlanner.plan(planned, Map.of("s0", range(1, 18), "s1", range(99, 115))))
        .isEqualTo(planned);
    assertThat(RangePlanner.plan(planned, Map.of("s0", range(0, 32), "s1", range(99, 115))))
        .containsEntry("s0", range(-4, 36));
  }

  @Test
  void aColumnThatIsAlikeAtAllSitesGetsNoRanges() {
    assertThat(RangePlanner.plan(Map.of(), Map.of("s0", range(0, 900), "s1", range(1, 4_000))))
        .isEmpty();
  }

  @Test
  void aClaimSaysNothingOfAStepThatIsLeftOut() {
    Rule rule = rule("PATTERN (a b) DEFINE a AS x > 0, b AS x > 900");
    LaneRule member =
        new LaneRule(
            new LaneSpec.Member(0, rule.text(), 1, new FilterChoice(1, 0b1).number(), 0, 1, false),
            rule);

    assertThat(member.stepsUnder(Lane.STANDARD_CLAIM)).isInfinite();
  }

  private static List<ColumnRange> range(long low, long high) {
    return List.of(new ColumnRange(1, low, high));
  }

  private static Rule rule(String body) {
    return Script.parse(
            "CREATE STREAM s (k TEXT, x INT); CREATE RULE r ON s PARTITION BY k WITHIN 1 MINUTE "
                + body
                + ";")
        .rules()
        .get(0);
  }
}
