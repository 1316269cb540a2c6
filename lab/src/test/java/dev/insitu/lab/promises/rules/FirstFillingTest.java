package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.ListUploads;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.list.TableRows;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Long rules whose list gets its first entries after the sites' logs would have been trimmed. */
@Tag("slow")
class FirstFillingTest {
  private static final String STREAM =
      "CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN); CREATE LIST known;";
  private static final String RULE =
      """
      CREATE RULE %s ON calls PARTITION BY caller WITHIN %s
      WHERE premium AND caller %s LIST known HAVING COUNT(*) >= %d WITH PROBABILITY >= 0.6;""";

  @ParameterizedTest
  @CsvSource({"NOT IN, +1", "IN, +2"})
  void aRuleOfHoursKeepsItsEventsBesideOneOfDays(String test, String key) {
    Stage stage =
        new Stage(
            STREAM
                + RULE.formatted("brief", "6 HOURS", test, 3)
                + RULE.formatted("week", "7 DAYS", test, 10));
    fillAfterTwoOldCalls(stage);
    callAfter(stage, 18_500);

    assertThat(stage.alerts())
        .map(alert -> alert.rule() + alert.key())
        .containsExactly("brief" + key);
    assertThat(stage.gaps()).extracting(Command.Gap::rule).doesNotContain("brief");
  }

  @ParameterizedTest
  @CsvSource({"7 DAYS, 0", "7 DAYS, 2", "7 DAYS FROM NOW, 3"})
  void aRuleOfDaysKeepsTheEventsThatTheListDoesNotExcuse(String window, int restarts) {
    Stage stage = new Stage(STREAM + RULE.formatted("week", window, "NOT IN", 3));
    saveOthers(stage, 20_000);
    fillAfterTwoOldCalls(stage);
    stage.world.sites.get("s0").subList(0, restarts).forEach(Machine::kill);
    stage.world.sites.get("s0").subList(0, restarts).forEach(Machine::start);
    callAgain(stage);

    assertOnlyAlerts(stage, "week+1");
  }

  @Test
  void soDoesOneThatReadsTheColumnOnlyToLookItUp() {
    Stage stage =
        new Stage(
            STREAM
                + RULE.formatted("week", "7 DAYS", "NOT IN", 5).replace("PARTITION BY caller", ""));
    fillAfterTwoOldCalls(stage);
    stage.call("s1", 3, 1);
    stage.pass(40_000);

    assertThat(stage.alerts())
        .singleElement()
        .satisfies(alert -> assertThat(alert.probability()).isCloseTo(0.81, within(1e-12)));
    assertThat(stage.gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aRuleOfDaysFindsTheEventsThatTheListBringsIn(int restarts) {
    Stage stage =
        new Stage(
            STREAM
                + rule("a", "7 DAYS", "caller IN LIST known")
                + rule("b", "7 DAYS FROM NOW", "LOWER(caller) STARTS WITH LIST known")
                + rule("c", "7 DAYS", "(CASE WHEN premium THEN caller ELSE '' END) IN LIST known"));
    saveOthers(stage, 40_000);
    fillAfterTwoOldCalls(stage);
    stage.world.sites.get("s0").subList(0, restarts).forEach(Machine::kill);
    stage.world.sites.get("s0").subList(0, restarts).forEach(Machine::start);
    callAgain(stage);

    assertOnlyAlerts(stage, "a+2", "b+2", "c+2");
  }

  @Test
  void aTablesFirstRowsGiveArchivedEventsTheirKeysAndValues() {
    Stage stage = stageWithTables();
    fill(stage, "plans", "gold", "yes");
    saveTwoOldCalls(stage);
    fill(stage, "subs", "+2", "gold");
    callAgain(stage);

    assertOnlyAlerts(stage, "byPlangold", "direct+2", "nested+2");
  }

  /** The old calls were saved under a plan that the site no longer has, and that made no match. */
  @Test
  void aLookupByWayOfATableThatHasChangedSinceGetsAGapAndNoFalseAlert() {
    Stage stage = stageWithTables();
    fill(stage, "plans", "gold", "no");
    stage.save("s0", List.of("+2", "+2"), 0.9, stage.active().nowMs());
    stage.pass(5_000);
    ListEntry yes = row(stage, "plans", "gold", "yes").toEdit().build();
    append(stage, ListCommands.edit("plans", yes, stage.active().nowMs()));
    stage.pass(5_000);
    stage.save("s0", List.of("+1"), 0.9, stage.active().nowMs());
    stage.pass(160 * 60_000);
    fill(stage, "subs", "+2", "gold");
    callAgain(stage);

    assertThat(stage.alerts())
        .extracting(Command.Alert::rule)
        .containsExactlyInAnyOrder("byPlan", "direct");
    assertThat(stage.gaps()).extracting(Command.Gap::rule).containsOnly("nested");
  }

  /**
   * Only the archive still has the first calls, and no site the rows that they were saved under.
   */
  @Test
  void aLateStreamKeepsWhatWasLookedUpForItsOldEvents() {
    Stage stage =
        new Stage(
            STREAM.replace("BOOLEAN);", "BOOLEAN) LATE UP TO 6 HOURS;")
                + "CREATE TABLE subs (phone TEXT PRIMARY KEY, plan TEXT);"
                + rule("r", "10 MINUTES", "LOOKUP(subs.plan, caller) = 'gold'"));
    fill(stage, "subs", "+2", "gold");
    long firstMs = stage.active().nowMs();
    stage.save("s0", List.of("+1", "+1", "+2", "+2"), 0.9, firstMs);
    stage.pass(5_000);
    fill(stage, "subs", "+1", "gold");
    stage.pass(80 * 60_000);
    stage.save("s1", List.of("+1", "+2"), 0.9, firstMs + 1);
    stage.pass(5_000);

    assertOnlyAlerts(stage, "r+2");
  }

  private static Stage stageWithTables() {
    String plan = "LOOKUP(subs.plan, caller)";
    return new Stage(
        STREAM
            + "CREATE TABLE subs (phone TEXT PRIMARY KEY, plan TEXT);"
            + "CREATE TABLE plans (name TEXT PRIMARY KEY, watched TEXT);"
            + rule("direct", "7 DAYS", plan + " = 'gold'")
            + rule("nested", "7 DAYS", "LOOKUP(plans.watched, " + plan + ") = 'yes'")
            + rule("byPlan", "7 DAYS", "TRUE").replace("BY caller", "BY " + plan));
  }

  private static Change row(Stage stage, String table, String key, String value) {
    return TableRows.of(
        TableSchema.named(table, stage.world.script.tables()).orElseThrow(),
        List.of(new Value.Text(key), new Value.Text(value)));
  }

  private static void fill(Stage stage, String table, String key, String value) {
    append(
        stage,
        ListCommands.edit(
            table, row(stage, table, key, value).toEdit().build(), stage.active().nowMs()));
    stage.pass(1_500);
  }

  /** The site hears of a second list with the first, while it works on that, or long after. */
  @Test
  void soItDoesWhenTwoListsAreFilled() {
    String where = "caller IN LIST %s AND caller NOT IN LIST other";
    Stage stage =
        new Stage(
            STREAM
                + "CREATE LIST other; CREATE LIST soon; CREATE LIST late;"
                + rule("a", "7 DAYS", where.formatted("known"))
                + rule("b", "7 DAYS", where.formatted("soon"))
                + rule("c", "7 DAYS", where.formatted("late")));
    saveOthers(stage, 100_000);
    saveTwoOldCalls(stage);
    Set<String> both = Set.of("+1", "+2");
    stage.cut("s0");
    ListUploads.fill(stage.world, Map.of("other", Set.of("+1"), "known", both));
    stage.pass(200);
    stage.heal("s0");
    stage.pass(1_500);
    ListUploads.fill(stage.world, Map.of("soon", both));
    stage.pass(75 * 60_000);
    ListUploads.fill(stage.world, Map.of("late", both));
    callAgain(stage);

    assertOnlyAlerts(stage, "a+2", "b+2", "c+2");
  }

  @Test
  void aVersionThatDropsAListOrAddsFromNowKeepsItsEvents() {
    String where = "(caller = '+1' OR caller IN LIST %s)";
    Stage stage =
        new Stage(
            STREAM
                + "CREATE LIST late;"
                + rule("a", "7 DAYS FROM NOW", where.formatted("known"))
                + rule("b", "7 DAYS FROM NOW", where.formatted("late"))
                + rule("c", "7 DAYS", "caller = '+1'"));
    fillAfterTwoOldCalls(stage);
    Stream.of("a", "b", "c")
        .forEach(name -> put(stage, rule(name, "7 DAYS FROM NOW", "caller = '+1'")));
    // By then the first versions have left their lanes.
    stage.pass(75 * 60_000);
    ListUploads.fill(stage.world, Map.of("late", Set.of("+2")));
    callAgain(stage);

    assertOnlyAlerts(stage, "a+1", "b+1", "c+1");
    assertThat(stage.alerts()).extracting(Command.Alert::version).containsOnly(2);
  }

  @Test
  void anOlderArchiveKeepsSuchEventsOnceTheLevelIsRaised() {
    Stage stage =
        new Stage(
            STREAM + RULE.formatted("week", "7 DAYS", "IN", 3),
            1,
            world -> world.level = FeatureLevel.V12);
    stage.pass(10_000);
    fillAfterTwoOldCalls(stage);
    callAgain(stage);

    assertOnlyAlerts(stage, "week+2");
  }

  @Test
  void aRuleThatWasShortenedToADayKeepsItsEvents() {
    Stage stage = new Stage(STREAM + rule("a", "7 DAYS", "caller IN LIST known"));
    saveTwoOldCalls(stage);
    put(stage, rule("a", "24 HOURS", "caller IN LIST known"));
    // By then the first version has left the lane.
    stage.pass(72 * 60_000);
    ListUploads.fill(stage.world, Map.of("known", Set.of("+2")));
    callAgain(stage);

    assertOnlyAlerts(stage, "a+2");
  }

  private static String rule(String name, String window, String where) {
    return """
        CREATE RULE %s ON calls PARTITION BY caller WITHIN %s
        WHERE premium AND %s HAVING COUNT(*) >= 3 WITH PROBABILITY >= 0.6;"""
        .formatted(name, window, where);
  }

  private static void put(Stage stage, String rule) {
    append(stage, new Command.PutRule(rule, stage.active().nowMs()));
  }

  private static void append(Stage stage, Command command) {
    var unused = stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(command)));
  }

  private static void assertOnlyAlerts(Stage stage, String... rulesAndKeys) {
    assertThat(stage.alerts())
        .allSatisfy(alert -> assertThat(alert.probability()).isCloseTo(0.729, within(1e-12)))
        .map(alert -> alert.rule() + alert.key())
        .containsExactlyInAnyOrder(rulesAndKeys);
    assertThat(stage.gaps()).isEmpty();
  }

  /** These take several beats to select anew. */
  private static void saveOthers(Stage stage, int count) {
    for (int saved = 0; saved < count; saved += 20_000) {
      stage.save(
          "s0",
          IntStream.range(0, 20_000).mapToObj(i -> "other" + i % 500).toList(),
          1e-6,
          stage.active().nowMs());
    }
  }

  private static void saveTwoOldCalls(Stage stage) {
    stage.save("s0", List.of("+1", "+1", "+2", "+2"), 0.9, stage.active().nowMs());
    stage.pass(85 * 60_000);
  }

  private static void fillAfterTwoOldCalls(Stage stage) {
    saveTwoOldCalls(stage);
    ListUploads.fill(stage.world, Map.of("known", Set.of("+2")));
    stage.pass(1_500);
  }

  private static void callAgain(Stage stage) {
    callAfter(stage, 40_000);
  }

  private static void callAfter(Stage stage, long pauseMs) {
    stage.pass(pauseMs);
    stage.save("s0", List.of("+1", "+2"), 0.9, stage.active().nowMs());
    stage.pass(5_000);
  }
}
