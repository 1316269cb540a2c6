package dev.insitu.alertlog.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Shadow;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Harmless edits, shadows and new columns change neither what a rule counts nor what it says. */
class RuleMeaningTest {
  private static final long DAY_MS = 86_400_000;
  private static final String COLUMNS = "k TEXT, a INT, t TEXT";

  private final AlertLogStateMachine log =
      new AlertLogStateMachine(new Topology(List.of(), List.of(), 500), new InMemoryStore());
  private long nowMs = 1_000 * DAY_MS;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          V12 | t IN ('x', 'y') | t = 'x'      | true
          V12 | t LIKE 'x%'     | t LIKE 'xy%' | true
          V12 | t LIKE 'xy%'    | t LIKE 'x%'  | false
          V11 | t IN ('x', 'y') | t = 'x'      | false
          """)
  void aNarrowerTestKeepsTheInstant(
      FeatureLevel level, String first, String second, boolean keeps) {
    found(level);
    long firstMs = put(rule(7, first));

    assertThat(put(rule(7, second))).isEqualTo(keeps ? firstMs : nowMs);
  }

  @ParameterizedTest
  @CsvSource({"V13, t IN LIST hot, true", "V13, a > 8, true", "V12, t IN LIST hot, false"})
  void soDoesOneThatDropsAList(FeatureLevel level, String second, boolean keeps) {
    found(level);
    long firstMs = put(rule(7, "t IN LIST hot OR t IN LIST cold OR a > 8"));

    assertThat(put(rule(7, second))).isEqualTo(keeps ? firstMs : nowMs);
  }

  @ParameterizedTest
  @CsvSource({
    "V13, 7, a > 9, true",
    "V13, 8, a > 8, false",
    "V13, 7, a > 7, false",
    "V12, 7, a > 8, false"
  })
  void addingFromNowForgetsNothingIfNoOtherEventsAreNeeded(
      FeatureLevel level, int days, String where, boolean keeps) {
    found(level, rule(7, "a > 8").replace("FROM NOW", ""));
    nowMs += 30 * DAY_MS;

    assertThat(LaneSpec.shown(put(rule(days, where)))).isEqualTo(keeps ? 0 : nowMs);
  }

  @Test
  void aWindowGrowsByTheSpareHourOnlyOnce() {
    found(FeatureLevel.V12);
    put(rule(1, "a > 8"));
    nowMs += 30 * DAY_MS;
    put(rule(25, "a > 8").replace("DAYS", "HOURS"));

    assertThat(put(rule(26, "a > 8").replace("DAYS", "HOURS"))).isEqualTo(nowMs);
  }

  /** An edit that raises the SETTLE, or adds FROM NOW, moves the rule to another lane. */
  @ParameterizedTest
  @CsvSource({"V14, true, false", "V14, false, false", "V13, true, true", "V13, false, true"})
  void soItDoesIfItMovesMeanwhile(FeatureLevel level, boolean settles, boolean keeps) {
    found(level, settles ? rule(1, "a > 8") : rule(1, "a > 8").replace("FROM NOW", ""));
    nowMs += 30 * DAY_MS;
    String clause = settles ? " SETTLE 10 MINUTES" : "";
    assertThat(put(rule(25, "a > 8").replace("DAYS", "HOURS") + clause)).isNegative();

    assertThat(put(rule(26, "a > 8").replace("DAYS", "HOURS") + clause) < 0).isEqualTo(keeps);
  }

  @ParameterizedTest
  @CsvSource({
    "V14, true, 7, true",
    "V14, false, 7, true",
    "V14, true, 8, false",
    "V14, false, 8, false",
    "V13, true, 7, false",
    "V13, false, 7, false"
  })
  void aShorterWindowInAnotherLaneCanBeTakenBackToo(
      FeatureLevel level, boolean settles, int days, boolean keeps) {
    found(level, settles ? rule(7, "a > 8") : rule(7, "a > 8").replace("FROM NOW", ""));
    nowMs += 30 * DAY_MS;
    assertThat(put(rule(1, "a > 8") + (settles ? " SETTLE 10 MINUTES" : ""))).isNegative();

    assertThat(put(rule(days, "a > 8")) < 0).isEqualTo(keeps);
    assertThat(log.catalog().lanes())
        .filteredOn(lane -> lane.members().stream().anyMatch(it -> it.version() == 2))
        .allMatch(lane -> lane.members().size() == 1);
  }

  @Test
  void aShadowTakesItsRulesInstantWhateverShadowCameBefore() {
    found(FeatureLevel.V12);
    long firstMs = put(rule(7, "a > 8"));

    assertThat(putShadow(rule(7, "a > 5"))).isEqualTo(nowMs);
    assertThat(putShadow(rule(7, "a > 9"))).isEqualTo(firstMs);
    assertThat(put(rule(7, "a > 9"))).isEqualTo(firstMs);
  }

  @ParameterizedTest
  @CsvSource({"a > 5, true", "a > 6, false"})
  void onlyAPromotionTakesAShadowsInstant(String where, boolean takes) {
    found(FeatureLevel.V12, rule(7, "a > 8"));
    long shadowMs = putShadow(rule(7, "a > 5"));

    assertThat(put(rule(7, where))).isEqualTo(takes ? shadowMs : nowMs);
  }

  @ParameterizedTest
  @CsvSource({"6, true", "8, false"})
  void aFirstRuleMayGrowUntilItsEventsExpire(int ageDays, boolean keeps) {
    found(FeatureLevel.V12, rule(7, "a > 8"));
    nowMs += ageDays * DAY_MS;

    assertThat(put(rule(14, "a > 8")) < 0).isEqualTo(keeps);
  }

  @ParameterizedTest
  @CsvSource({"V12, 25, true", "V12, 26, false", "V11, 25, false"})
  void aWindowMayGrowByTheHourThatItsEventsOutlastIt(FeatureLevel level, int hours, boolean keeps) {
    found(level);
    long firstMs = put(rule(1, "a > 8"));
    nowMs += 30 * DAY_MS;

    assertThat(put(rule(hours, "a > 8").replace("DAYS", "HOURS")))
        .isEqualTo(keeps ? firstMs : nowMs);
  }

  @ParameterizedTest
  @CsvSource({"7, true", "8, false"})
  void aShorterWindowCanBeTakenBackWhileTheLongerIsHeld(int days, boolean keeps) {
    found(FeatureLevel.V12);
    long firstMs = put(rule(7, "a > 8"));
    nowMs += 30 * DAY_MS;
    put(rule(1, "a > 8"));

    assertThat(put(rule(days, "a > 8"))).isEqualTo(keeps ? firstMs : nowMs);
  }

  @ParameterizedTest
  @CsvSource({
    "NULL TEXT NULL, false",
    "NULL INT NULL, false",
    "END INT NULL, true",
    "SUM INT NULL, true"
  })
  void aColumnThatWouldChangeARuleIsNotAdded(String column, boolean added) {
    found(FeatureLevel.V12, rule(7, "CASE WHEN a > 6 THEN a ELSE NULL END > 8 AND t IN LIST hot"));
    apply(new Command.PutStream(stream(COLUMNS + ", " + column), nowMs));
    log.load();

    assertThat(log.catalog().streams().get(0).declared().columns()).hasSize(added ? 4 : 3);
  }

  private static String rule(int days, String where) {
    return "CREATE RULE r ON s PARTITION BY k WITHIN %d DAYS FROM NOW WHERE %s HAVING COUNT(*) >= 3"
        .formatted(days, where);
  }

  private static Schema stream(String columns) {
    return Script.parse("CREATE STREAM s (" + columns + ")").streams().get(0);
  }

  private void found(FeatureLevel level, String... rules) {
    apply(
        new Command.Found(
            "c0", 1, Plan.ADAPTIVE, List.of(stream(COLUMNS)), List.of(rules), nowMs, level));
  }

  private long putShadow(String text) {
    return put(
        Shadow.nameOf("r"), Shadow.of(Script.parseRule(text, log.catalog().streams())).text());
  }

  private long put(String text) {
    return put("r", text);
  }

  /** Returns the instant from which the new version counts. */
  private long put(String name, String text) {
    nowMs += 60_000;
    apply(new Command.PutRule(text, nowMs));
    RuleVersion put =
        Objects.requireNonNull(Objects.requireNonNull(log.ruleSet().named().get(name)).preparing());
    apply(new Command.ActivateRule(name, put.version(), nowMs));
    return log.ruleSet().held().countsFromMs(put.rule());
  }

  private void apply(Command command) {
    assertThat(log.apply(log.appliedIndex() + 1, CommandCodec.encode(List.of(command)))).isEmpty();
  }
}
