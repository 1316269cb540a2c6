package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.testing.KnownBug;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An owner that has never heard a site holds back just the windows with an event that it sent. */
class SentEventHoldsItsWindowTest {
  private static final long MINUTE_MS = 60_000;
  private static final String RULE = Stage.RULES.substring(Stage.RULES.indexOf("CREATE RULE"));
  private static final String TIMED_STREAM =
      "CREATE STREAM calls (caller TEXT, duration INT, premium UNCERTAIN BOOLEAN);";

  @ParameterizedTest
  @EnumSource
  void underEveryPlan(Plan plan) {
    Stage stage = new Stage(Stage.RULES, 2, plan, world -> {});
    stage.call("s0", 1, 0.9);
    stage.pass(1_500);
    loseWithAllCoordinators(stage, "s0");
    stage.call("s1", 2, 0.9);

    assertHeld(stage);
  }

  /**
   * A quarter of a hit is far from a match, so the site only claims room for it, and is not asked.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatWasOnlyReportedAsAViolation(boolean takeover) {
    Stage stage = new Stage(Stage.RULES.replace(">= 2", ">= 40"));
    stage.call("s0", 10, 1);
    stage.pass(1_500);
    if (takeover) {
      loseWithAllCoordinators(stage, "s0");
    } else {
      stage.cut("s0");
      stage.pass(3_000);
    }
    stage.call("s1", 40, 1);

    assertHeld(stage);
  }

  /** A report is lost, the next brings the event, and the site never hears that it must repeat. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void soDoesOneThatCameBehindALostReport(int teamSize) {
    Stage stage = new Stage(Stage.RULES, teamSize);
    stage.pass(2_200);
    stage.cut("s0");
    stage.pass(500);
    stage.world.topology.teams().forEach(team -> stage.world.fabric.heal("s0", team.name()));
    stage.call("s0", 1, 0.9);
    stage.pass(600);
    stage.world.topology.teams().forEach(team -> stage.world.fabric.cut("s0", team.name()));
    stage.pass(3_000);
    stage.call("s1", 2, 0.9);

    assertHeld(stage);
  }

  /** The site reports by a detour, and never hears that the carrier has become its gateway. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void soDoesOneThatTheGatewayOnlyCarriedForTheLastOne(int teamSize) {
    Stage stage = new Stage(Stage.RULES, teamSize);
    stage.pass(2_000);
    String first = stage.active().location;
    List<String> others =
        stage.world.topology.teams().stream()
            .map(team -> team.name())
            .filter(name -> !name.equals(first))
            .toList();
    String carrier = others.get(0);
    for (String location : List.of(first, others.get(1))) {
      stage.world.fabric.cut("s0", location);
      stage.world.fabric.cut(location, "s0");
    }
    stage.pass(5_000);
    assertThat(stage.active().location).isEqualTo(first);
    stage.world.fabric.cut(carrier, "s0");
    stage.world.coordinators.stream()
        .filter(it -> it.location.equals(first))
        .forEach(Machine::kill);
    stage.pass(5_000);
    assertThat(stage.active().location).isEqualTo(carrier);
    stage.call("s0", 1, 0.9);
    stage.pass(1_500);
    stage.cut("s0");
    stage.world.fabric.heal(carrier, "s0");
    stage.pass(3_000);
    stage.call("s1", 2, 0.9);

    assertHeld(stage);
  }

  /** The site hears nothing, so it goes on reporting to a gateway that has been replaced. */
  @ParameterizedTest
  @CsvSource({"1, false", "3, false", "1, true", "3, true"})
  void soDoesOneThatReachedOnlyTheLastGateway(int teamSize, boolean duringItsPause) {
    Stage stage = new Stage(Stage.RULES, teamSize);
    stage.pass(2_000);
    String first = stage.active().location;
    List<? extends Machine> team =
        stage.world.coordinators.stream().filter(it -> it.location.equals(first)).toList();
    stage.world.topology.teams().forEach(any -> stage.world.fabric.cut(any.name(), "s0"));
    team.forEach(Machine::pause);
    stage.pass(3_000);
    if (duringItsPause) {
      stage.call("s0", 1, 0.9);
    }
    stage.pass(1_000);
    team.forEach(Machine::resume);
    stage.pass(2_000);
    assertThat(stage.active().location).isNotEqualTo(first);
    if (!duringItsPause) {
      stage.call("s0", 1, 0.9);
    }
    stage.pass(1_000);
    stage.world.topology.teams().forEach(any -> stage.world.fabric.cut("s0", any.name()));
    stage.pass(3_000);
    stage.call("s1", 2, 0.9);

    assertHeld(stage);
  }

  /** The last gateway has given way as it can't reach its lead, and must log by another voter. */
  @Test
  void soDoesOneThatReachedOnlyAMirrorWithoutItsLead() {
    Stage stage = new Stage(Stage.RULES, 3);
    stage.pass(2_000);
    Machine lead = stage.active();
    lead.kill();
    stage.pass(3_000);
    Machine gateway =
        stage.world.machine(
            stage.active().coordinator().liveness().view().assignment().gatewayOf(0));
    stage.world.topology.teams().forEach(any -> stage.world.fabric.cut(any.name(), "s0"));
    lead.start();
    stage.pass(10_000);
    stage.world.fabric.cut(gateway.name, lead.name);
    stage.pass(10_000);
    stage.call("s0", 1, 0.9);
    stage.pass(3_000);
    stage.call("s1", 2, 0.9);
    stage.pass(3_000);
    stage.world.topology.teams().forEach(any -> stage.world.fabric.cut("s0", any.name()));

    assertHeld(stage);
  }

  /** The log is older than the sites' catalog, and gets that back only once the site has gone. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void soDoesOneWhoseCatalogTheLogHasLost(int teamSize) {
    Stage stage = stageWithALostCatalog(teamSize);
    stage.world.fabric.lose((to, message) -> isCatalog(message));
    stage.pass(3_000);
    stage.call("s0", 1, 0.9);
    stage.pass(1_000);
    stage.cut("s0");
    stage.world.fabric.lose((to, message) -> false);
    stage.pass(10_000);
    stage.call("s1", 2, 0.9);

    assertHeld(stage);
  }

  /** The log has given all lanes new ids, and the site has yet to hear of that. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void soDoesOneThatCameInALaneThatHadEnded(int teamSize) {
    Stage stage = stageWithALostCatalog(teamSize);
    stage.world.fabric.lose((to, message) -> to.startsWith("s0") && isCatalog(message));
    stage.pass(5_000);
    stage.call("s0", 1, 0.9);
    stage.pass(1_000);
    stage.cut("s0");
    stage.world.fabric.lose((to, message) -> false);
    stage.pass(10_000);
    stage.call("s1", 2, 0.9);

    assertHeld(stage);
  }

  private static Stage stageWithALostCatalog(int teamSize) {
    Stage stage = new Stage(Stage.RULES, teamSize);
    stage.pass(2_000);
    int length = stage.world.alertLog.length();
    add(stage, RULE.replace("busy", "other").replace(">= 2", ">= 50").replace(";", ""));
    stage.restoreLog(length);
    return stage;
  }

  private static boolean isCatalog(Message message) {
    return message instanceof Message.Relay relay
        ? isCatalog(relay.message())
        : message instanceof Message.Catalog;
  }

  /** At level 8, builds from 0.2.0 on spelled an event out in the key of a mark. */
  @ParameterizedTest
  @EnumSource
  void soDoesOneThatWasLoggedInFormat8(Plan plan) {
    Stage stage = new Stage(Stage.RULES, 2, plan, world -> world.level = FeatureLevel.V8);
    long timeMs = stage.active().nowMs();
    stage.cut("s0");
    stage.call("s0", 1, 0.9, timeMs);
    List<Value> row = List.of(new Value.Text("+1"), new Value.Chance(0.9));
    Command.SentEvent sent =
        new Command.SentEvent("calls", new Event(timeMs, "s0", row), Projection.of(row));
    byte[] block =
        CommandCodec.encode(List.of(new Command.Block(0, false, List.of(sent), List.of())));
    String spelled = Base64.getEncoder().withoutPadding().encodeToString(block);
    Command.Mark mark = new Command.Mark(new Relevance(1, 0), spelled, "s0", timeMs, timeMs);
    stage.world.alertLog.append(
        stage.active(), CommandCodec.encode(List.of(new Command.Sent(0, List.of(mark)))));
    stage.pass(1_500);
    stage.restartCoordinators();
    stage.pass(10_000);
    put(stage, RULE.replace("10 MINUTES", "50 SECONDS").replace(";", ""));
    stage.call("s1", 2, 0.9);

    assertHeld(stage);
  }

  /** The first owner can't log the event, and the second gets it only as a restatement. */
  @ParameterizedTest
  @ValueSource(longs = {0, 5 * MINUTE_MS})
  void soDoesOneThatWasLostWithItsFirstOwner(long lateMs) {
    Stage stage = new Stage(Stage.RULES);
    stage.pass(30_000);
    stage.world.alertLog.preventElections(true);
    stage.call("s0", 1, 0.9, stage.active().nowMs() - lateMs);
    stage.pass(900);
    stage.restartCoordinators();
    stage.world.alertLog.preventElections(false);
    stage.pass(40_000);
    loseWithAllCoordinators(stage, "s0");
    stage.call("s1", 2, 0.9);

    assertHeld(stage);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJoinAndAPlainRuleWaitForEachOthersEvents(boolean sentForJoin) {
    String joined =
        "CREATE RULE busy ON calls, swaps PARTITION BY caller WITHIN 10 MINUTES"
            + " PATTERN (a b) DEFINE a ON calls AS premium, b ON calls AS premium WITH PROBABILITY >= 0.6;";
    String first = (sentForJoin ? joined : RULE).replace("busy", "first");
    Stage stage =
        new Stage(
            Stage.RULES.replace(RULE, "CREATE STREAM swaps (caller TEXT);" + first),
            1,
            Plan.CENTRAL,
            world -> {});
    stage.call("s0", 1, 0.9);
    stage.pass(1_500);
    loseWithAllCoordinators(stage, "s0");
    add(stage, (sentForJoin ? RULE : joined).replace(";", ""));
    stage.call("s1", 1, 0.9, stage.active().nowMs() - 5);
    stage.call("s1", 1, 0.9);
    stage.pass(2_000);

    assertThat(stage.pending(stage.active(), 10))
        .anyMatch(window -> window.rule().equals("busy") && window.atLeast() > 0.9);
    assertHeld(stage);
  }

  @Test
  void aClaimFromBeforeTheWindowHoldsNothing() {
    Stage stage = new Stage(Stage.RULES.replace(">= 2", ">= 40").replace("10 MINUTES", "1 MINUTE"));
    stage.call("s0", 10, 1);
    stage.pass(MINUTE_MS);
    stage.cut("s0");
    stage.pass(3_000);
    stage.call("s1", 40, 1);
    stage.pass(2_000);

    assertThat(stage.alerts()).map(Command.Alert::unheard).containsExactly(List.of("s0"));
  }

  @Test
  void aWindowThatOnlyLiesBetweenSentEventsIsAlerted() {
    Stage stage = new Stage(Stage.RULES);
    long firstMs = stage.active().nowMs() - 30 * MINUTE_MS;
    stage.call("s0", 1, 0.9, firstMs);
    stage.call("s0", 1, 0.9, firstMs + 10 * MINUTE_MS + 1);
    stage.pass(1_500);
    loseWithAllCoordinators(stage, "s0");
    stage.call("s1", 2, 0.9, firstMs + 10 * MINUTE_MS - 1);
    stage.call("s1", 2, 0.9, firstMs + 10 * MINUTE_MS);
    stage.pass(2_000);

    assertThat(stage.alerts()).map(Command.Alert::endMs).containsExactly(firstMs + 10 * MINUTE_MS);
  }

  @Test
  void anEventThatWasSentForAnotherRuleHoldsOnlyTheRulesThatReadIt() {
    Stage stage =
        new Stage(Stage.RULES + RULE.replace("busy", "cheap").replace("WHERE ", "WHERE NOT "));
    stage.call("s0", 1, 1);
    stage.pass(1_500);
    loseWithAllCoordinators(stage, "s0");
    stage.call("s1", 2, 1);
    stage.call("s1", 2, 0);
    stage.pass(2_000);

    assertThat(stage.alerts()).map(Command.Alert::rule).containsExactly("cheap");
  }

  @Test
  void aRuleThatIsRetunedDuringTheCutWaitsToo() {
    Stage stage = new Stage(Stage.RULES);
    stage.call("s0", 1, 0.9);
    stage.pass(1_500);
    loseWithAllCoordinators(stage, "s0");
    put(stage, RULE.replace("0.6;", "0.7").replace("10 MINUTES", "5 MINUTES"));
    stage.call("s1", 2, 0.9);

    assertHeld(stage);
  }

  @ParameterizedTest
  @CsvSource({"50, 51", "55, 50", "50, 600", "600, 50"})
  void soDoesOneWhoseWindowIsOrBecomesShorterThanAMinute(int oldSeconds, int newSeconds) {
    Stage stage = new Stage(Stage.RULES.replace("10 MINUTES", oldSeconds + " SECONDS"));
    stage.call("s0", 1, 0.5, stage.active().nowMs() - 1_000);
    stage.call("s0", 1, 0.9);
    stage.pass(1_500);
    loseWithAllCoordinators(stage, "s0");
    put(stage, RULE.replace("10 MINUTES", newSeconds + " SECONDS").replace(";", ""));
    stage.call("s1", 2, 0.9);

    assertHeld(stage);
  }

  @Test
  void aShortWindowBetweenTwoSentEventsIsNotHeldByALongerRulesMark() {
    String brief = RULE.replace("busy", "brief").replace("10 MINUTES", "5 SECONDS");
    Stage stage = new Stage(Stage.RULES + brief, 1, Plan.CENTRAL, world -> {});
    long nowMs = stage.active().nowMs();
    stage.call("s0", 1, 0.1, nowMs - 50_000);
    stage.call("s0", 1, 0.1, nowMs - 10_000);
    stage.pass(1_500);
    loseWithAllCoordinators(stage, "s0");
    stage.call("s1", 2, 0.9, nowMs - 30_000);
    stage.pass(2_000);

    assertThat(stage.alerts()).extracting(Command.Alert::rule).containsExactly("brief");
  }

  @Test
  void aWindowThatIsShortenedDuringTheCutWaitsForAnEventInsideAMark() {
    Stage stage = new Stage(Stage.RULES, 1, Plan.CENTRAL, world -> {});
    long aheadMs = stage.active().nowMs() + 30_000;
    stage.call("s0", 1, 0.1, aheadMs - 20_000);
    stage.call("s0", 1, 0.1, aheadMs);
    stage.call("s0", 1, 0.1, aheadMs + 20_000);
    stage.pass(1_500);
    loseWithAllCoordinators(stage, "s0");
    put(stage, RULE.replace("10 MINUTES", "5 SECONDS").replace(";", ""));
    stage.call("s1", 2, 0.9, aheadMs);
    stage.pass(3_000);

    assertThat(stage.alerts()).isEmpty();
  }

  /** The site has sent five events, and the window ends so long after the third. */
  @ParameterizedTest
  @CsvSource({
    "10000, 5000, 4999, true",
    "10000, 5000, 5000, false",
    "500, 5000, 0, true",
    "500, 100, 0, true",
    "10000, 100, 100, false"
  })
  void aShortenedWindowAmongEventsThatAreDatedAhead(
      int apartMs, int withinMs, int afterMs, boolean held) {
    Stage stage = new Stage(Stage.RULES, 1, Plan.CENTRAL, world -> {});
    long middleMs = stage.active().nowMs() + 30_000;
    for (int i = -2; i <= 2; i++) {
      stage.call("s0", 1, 0.1, middleMs + (long) i * apartMs);
    }
    stage.pass(1_500);
    loseWithAllCoordinators(stage, "s0");
    put(stage, RULE.replace("10 MINUTES", withinMs + " MILLISECONDS").replace(";", ""));
    stage.call("s1", 2, 0.9, middleMs + afterMs);
    stage.pass(3_000);
    assertThat(stage.alerts()).hasSize(held ? 0 : 1);

    stage.heal("s0");
    stage.pass(5_000);
    assertThat(stage.alerts()).anyMatch(alert -> alert.endMs() == middleMs + afterMs);
  }

  @Test
  void aRuleThatCameAfterTheEventWaitsToo() {
    Stage stage = new Stage(Stage.RULES);
    stage.call("s0", 1, 0.9);
    stage.pass(1_500);
    put(stage, RULE.replace("WHERE premium", "WHERE premium OR caller = 'x'").replace(";", ""));
    loseWithAllCoordinators(stage, "s0");
    stage.call("s1", 2, 0.9);

    assertHeld(stage);
  }

  /** The first two read every event that the old version did. Of the last, no text tells. */
  @ParameterizedTest
  @ValueSource(strings = {"WHERE premium OR caller = 'x'", "", "WHERE premium AND caller <> 'x'"})
  void soDoesOneWhoseWhereIsEditedDuringTheCut(String where) {
    Stage stage = new Stage(Stage.RULES);
    stage.call("s0", 1, 0.9);
    stage.pass(1_500);
    loseWithAllCoordinators(stage, "s0");
    put(stage, RULE.replace("WHERE premium", where).replace(";", ""));
    stage.call("s1", 2, 0.9);

    assertHeld(stage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "AT SITES (s0, s1)"})
  void soDoesANewRuleWithAnotherWhere(String sites) {
    Stage stage =
        new Stage(
            Stage.RULES
                .replace("busy", "first")
                .replace("premium HAVING", "premium AND caller <> 'x' HAVING"));
    stage.call("s0", 1, 0.9);
    stage.pass(1_500);
    loseWithAllCoordinators(stage, "s0");
    add(stage, RULE.replace("ON calls", "ON calls " + sites).replace(";", ""));
    stage.call("s1", 2, 0.9);

    assertHeld(stage);
  }

  @Test
  void soDoesANewRuleWithAnotherKey() {
    String rules = Stage.RULES.replace("caller TEXT,", "caller TEXT, callee TEXT,");
    Stage stage = new Stage(rules.replace("busy", "first").replace("BY caller", "BY callee"));
    callWithCallee(stage, "s0");
    stage.pass(1_500);
    loseWithAllCoordinators(stage, "s0");
    add(stage, RULE.replace(";", ""));
    callWithCallee(stage, "s1");
    callWithCallee(stage, "s1");
    stage.pass(3_000);

    assertThat(stage.alerts()).map(Command.Alert::rule).isEmpty();
  }

  @Test
  void aRuleThatIsPutInACutListsAWindowThatIsAHitOnlyWithTheSentEvent() {
    String rules = Stage.RULES.replace("caller TEXT,", "caller TEXT, callee TEXT,");
    Stage stage = new Stage(rules.replace("busy", "first").replace("BY caller", "BY callee"));
    callWithCallee(stage, "s0");
    stage.pass(15_000);
    stage.cut("s0");
    add(stage, RULE.replace(";", ""));
    callWithCallee(stage, "s1");
    stage.pass(3_000);

    assertThat(stage.pending(stage.active(), 10))
        .extracting(PendingWindow::rule, PendingWindow::key)
        .contains(tuple("busy", "+1"));
  }

  /** The owner has the event, or the log has it, or an alert shows it. */
  @ParameterizedTest
  @CsvSource({
    "never, +1, true",
    "never, +3, false",
    "after the cut, +1, true",
    "after the cut, +3, false",
    "with the cut and after an alert, +1, true",
    "with the cut and after an alert, +3, false",
    "with the cut and after the put, +1, true",
    "with the cut and after the put, +3, false"
  })
  void aNewRuleWithAnotherKeyWaitsJustForTheSentEventsOfThatKey(
      String takeover, String caller, boolean held) {
    assertAnotherKey(takeover, caller, held);
  }

  /** All that the log has of the event is a mark under another key. */
  @ParameterizedTest
  @CsvSource({
    "10 MINUTES, 60000, true",
    "10 MINUTES, 660000, false",
    "997 MILLISECONDS, 60000, true"
  })
  void aNewRuleWaitsWhileItsWindowMeetsAMarkOfTheFirstRelease(
      String within, long agoMs, boolean held) {
    String first =
        timedRule("first", "", "duration >= 600")
            .replace("BY caller", "BY LEFT(caller, 1)")
            .replace("10 MINUTES", within);
    Stage stage =
        new Stage(
            TIMED_STREAM + first + ";", 1, Plan.ADAPTIVE, world -> world.level = FeatureLevel.V8);
    long sentMs = stage.active().nowMs() - agoMs;
    Command.Mark mark =
        new Command.Mark(
            Relevance.of(stage.world.script.rules().get(0)), "+", "s0", sentMs, sentMs);
    stage.world.alertLog.append(
        stage.active(), CommandCodec.encode(List.of(new Command.Sent(0, List.of(mark)))));
    stage.pass(1_500);
    loseWithAllCoordinators(stage, "s0");
    add(stage, timedRule("busy", "", "duration >= 600"));

    assertMatch(stage, 900, held);
  }

  /** The calls are pushed, or only named as a violation. No text tells that they are too short. */
  @ParameterizedTest
  @EnumSource(names = {"CENTRAL", "ADAPTIVE"})
  void aYoungRuleIsNotHeldByWhatWasSentForAnotherAfterItCame(Plan plan) {
    String first = timedRule("first", "", "duration >= 600").replace(">= 1 ", ">= 40 ");
    Stage stage = new Stage(TIMED_STREAM + first + ";", 1, plan, world -> {});
    add(stage, timedRule("busy", "", "duration >= 800"));
    for (int i = 0; i < 10; i++) {
      timedCall(stage, "s0", stage.active().nowMs(), 700, 1);
    }
    stage.pass(1_500);
    loseWithAllCoordinators(stage, "s0");

    assertMatch(stage, 900, false);
  }

  private static void assertAnotherKey(String takeover, String caller, boolean held) {
    String first =
        Stage.RULES
            .replace("caller TEXT,", "caller TEXT, callee TEXT,")
            .replace("busy", "first")
            .replace("BY caller", "BY callee");
    Stage stage =
        new Stage(
            takeover.endsWith("alert") ? first.replace(">= 2", ">= 1") : first,
            2,
            Plan.ADAPTIVE,
            world -> {});
    String busy = RULE.replace(";", "").replace(">= 2", ">= 40");
    callWithCallee(stage, "s0");
    stage.pass(1_500);
    if (takeover.endsWith("put")) {
      add(stage, busy);
    }
    switch (takeover) {
      case "never" -> stage.cut("s0");
      case "after the cut" -> cutBeforeATakeover(stage);
      default -> loseWithAllCoordinators(stage, "s0");
    }
    stage.pass(3_000);
    if (!takeover.endsWith("put")) {
      add(stage, busy);
    }
    List<Value> row = List.of(new Value.Text(caller), new Value.Text("+4"), new Value.Chance(1));
    List<Event> calls = Collections.nCopies(40, new Event(stage.active().nowMs(), "s1", row));
    assertThat(stage.offer("", new Batch(stage.world.script.streams().get(0), null, 0, calls)))
        .isTrue();
    stage.pass(2_000);

    assertThat(stage.alerts()).filteredOn(it -> it.rule().equals("busy")).hasSize(held ? 0 : 1);
    assertThat(stage.pending(stage.active(), 10).stream().anyMatch(it -> it.rule().equals("busy")))
        .isEqualTo(held);
    stage.heal("s0");
    stage.pass(5_000);
    assertThat(stage.alerts()).filteredOn(it -> it.rule().equals("busy")).hasSize(1);
  }

  /** The site is heard with the new rule, which is in another lane or reads one call of a flood. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4_200})
  void aRuleThatCameBeforeTheCutWaitsForAnEventThatWasNotSentAgain(int calls) {
    String first = timedRule("first", "", "duration >= 600").replace(">= 1 ", ">= 2 ");
    Stage stage =
        new Stage(
            TIMED_STREAM + first + " QUIET 1 HOUR;",
            1,
            calls == 1 ? Plan.ADAPTIVE : Plan.CENTRAL,
            world -> {});
    for (int sent = 0; sent < calls; sent += 1_400) {
      IntStream some = IntStream.range(sent, Math.min(calls, sent + 1_400));
      sendCalls(stage, 0, some.map(i -> i == calls / 2 ? 900 : 700).toArray());
    }
    add(
        stage,
        timedRule("busy", calls == 1 ? "AT SITES (s0, s1)" : "", "duration >= 800")
            .replace(">= 1 ", ">= 40 "));
    loseWithAllCoordinators(stage, "s0");
    for (int i = 0; i < 39; i++) {
      timedCall(stage, "s1", stage.active().nowMs(), 900, 1);
    }

    assertMatch(stage, 900, true);
  }

  private static void callWithCallee(Stage stage, String site) {
    callWithCallee(stage, site, "+2", 0.9);
  }

  private static void callWithCallee(Stage stage, String site, String callee, double odds) {
    List<Value> row = List.of(new Value.Text("+1"), new Value.Text(callee), new Value.Chance(odds));
    Event call = new Event(stage.active().nowMs(), site, row);
    if (!stage.offer("", new Batch(stage.world.script.streams().get(0), null, 0, List.of(call)))) {
      throw new IllegalStateException("the call was refused");
    }
  }

  /** The owner that tests the old events for the new version has never had this one. */
  @Test
  void soDoesOneThatWasWidenedBetweenATakeoverAndTheCut() {
    Stage stage = new Stage(Stage.RULES);
    stage.call("s0", 1, 0.9);
    stage.pass(30_000);
    stage.restartCoordinators();
    stage.pass(10_000);
    put(stage, RULE.replace("WHERE premium", "WHERE premium OR caller = 'x'").replace(";", ""));
    loseWithAllCoordinators(stage, "s0");
    stage.call("s1", 2, 0.9);

    assertHeld(stage);
  }

  /** The event was sent for a rule that reads all calls of its site, or all likely ones. */
  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "site = 's0', site = 's1', after a takeover",
        "premium, NOT premium, under the same owner",
        "premium, NOT premium, before the cut"
      })
  void anEditedWhereIsNotHeldByAnEventThatItIsKnownToReject(String was, String is, String when) {
    Stage stage = new Stage(Stage.RULES.replace("WHERE premium", "WHERE " + was));
    String edited = RULE.replace("WHERE premium", "WHERE " + is).replace(";", "");
    stage.call("s0", 1, 1);
    stage.pass(1_500);
    if (when.equals("before the cut")) {
      put(stage, edited);
    }
    if (when.equals("under the same owner")) {
      stage.cut("s0");
      stage.pass(3_000);
    } else {
      loseWithAllCoordinators(stage, "s0");
    }
    if (!when.equals("before the cut")) {
      put(stage, edited);
    }
    stage.call("s1", 2, 0);
    stage.pass(2_000);

    assertThat(stage.alerts()).map(Command.Alert::unheard).containsExactly(List.of("s0"));
  }

  /** The log has both calls. One of the two edits rejects whichever of them is read first. */
  @ParameterizedTest
  @CsvSource({"duration >= 800, true", "duration <= 800, true", "duration = 800, false"})
  void anEditedWhereTestsBothEventsOfOneInstant(String test, boolean held) {
    Stage stage = timedStage(timedRule("busy", "", "duration >= 600"));
    sendCalls(stage, 0, 700, 900);
    cutBeforeATakeover(stage);
    put(stage, timedRule("busy", "", test));

    assertMatch(stage, 800, held);
  }

  /** The log takes only some of so many calls. */
  @Test
  void anEditedWhereWaitsForTheLastEventOfAFloodInOneInstant() {
    Stage stage = timedStage(timedRule("busy", "", "duration >= 600").replace(">= 1 ", ">= 900 "));
    sendCalls(stage, 0, IntStream.rangeClosed(600, 1_700).toArray());
    cutBeforeATakeover(stage);
    put(stage, timedRule("busy", "", "duration >= 1700"));

    assertMatch(stage, 1_700, true);
  }

  @Test
  void anEditedWhereWaitsForAnEventInsideAFloodOnDisk() {
    String rule = timedRule("busy", "", "duration >= 600").replace(">= 1 ", ">= 900 ");
    Stage stage =
        new Stage(TIMED_STREAM + rule + ";", 1, Plan.CENTRAL, world -> world.eventsOfOneKey = 200);
    sendCalls(stage, 1, IntStream.range(0, 600).map(i -> i == 301 ? 900 : 700).toArray());
    cutBeforeATakeover(stage);
    put(stage, timedRule("busy", "", "duration >= 800"));

    assertMatch(stage, 900, true);
  }

  /** The log takes only a sample of two sites' calls, and then the site with the flood returns. */
  @Test
  void anEditedWhereWaitsForAnEventThatAnotherSitesFloodKeptFromTheLog() {
    Stage stage = timedStage(timedRule("busy", "", "duration >= 600").replace(">= 1 ", ">= 900 "));
    long grainMs = Time.floor(stage.active().nowMs() - 10_000);
    for (int i = 0; i < 1_100; i++) {
      timedCall(stage, "s2", grainMs - 5_000 + i, 700, 0.5);
    }
    timedCall(stage, "s0", grainMs + 1, 700, 0.5);
    timedCall(stage, "s0", grainMs + 1_000, 900, 0.5);
    timedCall(stage, "s0", grainMs + 5_000, 700, 0.5);
    stage.pass(3_000);
    stage.cut("s2");
    cutBeforeATakeover(stage);
    stage.heal("s2");
    stage.pass(10_000);
    put(stage, timedRule("busy", "", "duration >= 800"));

    assertMatch(stage, 900, true);
  }

  /** The log takes only the last of the three calls, as the old window holds no more. */
  @Test
  void anEditedWhereWithALongerWindowWaitsForAnEventThatWasTooOldForTheLog() {
    Stage stage = timedStage(timedRule("busy", "", "duration >= 600"));
    long nowMs = stage.active().nowMs();
    timedCall(stage, "s0", nowMs - 655_000, 700, 0.5);
    timedCall(stage, "s0", nowMs - 615_000, 900, 0.5);
    timedCall(stage, "s0", nowMs - 593_000, 700, 0.5);
    stage.pass(3_000);
    cutBeforeATakeover(stage);
    put(stage, timedRule("busy", "", "duration >= 800").replace("10 MINUTES", "11 MINUTES"));

    assertMatch(stage, 900, true);
  }

  /** What the log has from the first cut was complete then. */
  @Test
  void anEditedWhereWaitsForALateEventThatCameBetweenTwoCuts() {
    Stage stage = timedStage(timedRule("busy", "", "duration >= 600").replace(">= 1 ", ">= 9 "));
    long betweenMs = stage.active().nowMs() - 1_500;
    sendCalls(stage, 1_000, 700, 700);
    stage.cut("s0");
    stage.pass(5_000);
    timedCall(stage, "s0", betweenMs, 900, 0.5);
    stage.heal("s0");
    stage.pass(2_500);
    loseWithAllCoordinators(stage, "s0");
    put(stage, timedRule("busy", "", "duration >= 800"));

    assertMatch(stage, 900, true);
  }

  /** The owner has the first call and the last, and only a mark of the one between them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEditedWhereWaitsForAnEventThatCameBehindALostReport(boolean takeover) {
    Stage stage = timedStage(timedRule("busy", "", "duration >= 600").replace(">= 1 ", ">= 9 "));
    long betweenMs = stage.active().nowMs() - 1_500;
    sendCalls(stage, 1_000, 700, 700);
    stage.pass(200);
    stage.cut("s0");
    stage.pass(500);
    stage.world.topology.teams().forEach(team -> stage.world.fabric.heal("s0", team.name()));
    timedCall(stage, "s0", betweenMs, 900, 0.5);
    stage.pass(600);
    stage.world.topology.teams().forEach(team -> stage.world.fabric.cut("s0", team.name()));
    stage.pass(3_000);
    if (takeover) {
      stage.restartCoordinators();
      stage.pass(10_000);
    }
    put(stage, timedRule("busy", "", "duration >= 800"));

    assertMatch(stage, 900, true);
  }

  /** Another rule's alert shows the first call and the last, but not the one between them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1_000})
  void anEditedWhereWaitsForAnEventThatNoAlertShows(int apartMs) {
    String pair = timedRule("pair", "", "duration = 700").replace("0.9", "0.7");
    Stage stage = timedStage(timedRule("busy", "", "duration >= 600") + ";" + pair);
    sendCalls(stage, apartMs, 700, 900, 700);
    assertThat(stage.alerts()).map(Command.Alert::rule).containsExactly("pair");
    loseWithAllCoordinators(stage, "s0");
    put(stage, timedRule("busy", "", "duration >= 800"));

    assertMatch(stage, 900, true);
  }

  /** The texts decide the first case. Without a takeover, the owner can test the calls. */
  @ParameterizedTest
  @CsvSource({
    "duration < 500, 100, with the cut, false",
    "duration >= 1000, 1000, never, false",
    "duration >= 800, 1000, never, true",
    "duration >= 800, 1000, after the cut, true",
    "duration >= 800, 1000, with the cut, true"
  })
  void aNewRuleAtOtherSitesWaitsOnlyForEventsThatItMayRead(
      String test, int duration, String takeover, boolean held) {
    Stage stage = timedStage(timedRule("first", "", "duration >= 600"));
    sendCalls(stage, 1_000, 700, 900, 700);
    switch (takeover) {
      case "with the cut" -> loseWithAllCoordinators(stage, "s0");
      case "after the cut" -> cutBeforeATakeover(stage);
      default -> stage.cut("s0");
    }
    stage.pass(3_000);
    add(stage, timedRule("busy", "AT SITES (s0, s1)", test));

    assertMatch(stage, duration, held);
  }

  /** The retired first version is still in its lane, but has no mark of the calls. */
  @ParameterizedTest
  @ValueSource(strings = {"other sites", "fewer columns", "another key", "deleted"})
  void anEditThatIsTakenBackDuringTheCutWaitsForWhatWasSentMeanwhile(String edit) {
    String busy = timedRule("busy", "", "duration >= 600");
    String first = edit.equals("deleted") ? ";" + untimedRule("first") : "";
    Stage stage = new Stage(TIMED_STREAM + busy + first + ";");
    switch (edit) {
      case "other sites" -> put(stage, timedRule("busy", "AT SITES (s0, s1)", "duration >= 500"));
      case "fewer columns" -> put(stage, untimedRule("busy"));
      case "another key" -> put(stage, busy.replace("BY caller", "BY LEFT(caller, 5)"));
      default -> {
        Command delete = new Command.DeleteRule("busy", stage.active().nowMs());
        stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(delete)));
      }
    }
    stage.pass(3 * MINUTE_MS);
    sendLightCalls(stage, first.isEmpty() ? "busy" : "first", 900);
    stage.cut("s0");
    stage.pass(3_000);
    add(stage, busy);

    assertMatch(stage, 900, true);
  }

  /** No rule is put. The texts decide the first two cases, and the calls themselves the others. */
  @ParameterizedTest
  @CsvSource({
    "duration >= 800, 900, never, true",
    "duration >= 800, 900, with the cut, true",
    "duration >= 500, 900, never, true",
    "duration >= 500, 900, after the cut, true",
    "duration >= 500, 550, never, false",
    "duration >= 500, 550, after the cut, false",
    "duration >= 500, 550, with the cut, false"
  })
  void anEventThatWasSentForARuleAtOtherSitesHoldsTheRulesThatProvablyReadIt(
      String test, int duration, String takeover, boolean held) {
    String first = timedRule("first", "AT SITES (s0, s1)", test).replace(">= 1 ", ">= 3 ");
    Stage stage =
        new Stage(TIMED_STREAM + timedRule("busy", "", "duration >= 600") + ";" + first + ";");
    sendLightCalls(stage, "first", duration);
    switch (takeover) {
      case "with the cut" -> loseWithAllCoordinators(stage, "s0");
      case "after the cut" -> cutBeforeATakeover(stage);
      default -> stage.cut("s0");
    }
    stage.pass(3_000);

    assertMatch(stage, 900, held);
  }

  /** The calls come without their duration, unless that is what rules them out. */
  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "HAVING SUM(duration) >= 600, 100, true",
        "AND duration >= 600 HAVING COUNT(*) >= 1, 900, true",
        "AND duration >= 600 HAVING COUNT(*) >= 1, 100, false",
        "AND duration >= 600 AND site = 's1' HAVING COUNT(*) >= 1, 100, false"
      })
  void anEventThatLacksAColumnHoldsARuleUnlessItsOtherColumnsFailATest(
      String rest, int duration, boolean held) {
    String busy = untimedRule("busy").replace("HAVING COUNT(*) >= 3", rest);
    String first = untimedRule("first").replace("premium", "premium AND site = 's0'");
    Stage stage = new Stage(TIMED_STREAM + busy + ";" + first + ";");
    sendLightCalls(stage, "first", duration);
    stage.cut("s0");
    stage.pass(3_000);

    assertMatch(stage, 900, held);
  }

  @Test
  void aRuleThatCameBeforeTheCutWaitsForAnEventThatWasSentWithoutItsColumn() {
    Stage stage = new Stage(TIMED_STREAM + untimedRule("first") + ";");
    sendLightCalls(stage, "first", 900);
    add(stage, timedRule("busy", "", "duration >= 600"));
    stage.pass(MINUTE_MS);
    stage.cut("s0");
    stage.pass(3_000);

    assertMatch(stage, 900, true);
  }

  @Test
  void anEventThatWasSentForARuleWithAnotherKeyHoldsALongStandingRule() {
    String busy = timedRule("busy", "", "duration >= 600");
    String first = busy.replace("busy", "first").replace("BY caller", "BY LEFT(caller, 5)");
    Stage stage = new Stage(TIMED_STREAM + busy + ";" + first.replace(">= 1 ", ">= 3 ") + ";");
    sendLightCalls(stage, "first", 900);
    stage.cut("s0");
    stage.pass(3_000);

    assertMatch(stage, 900, true);
  }

  /** The call is sent under another key, for a rule that does not read its duration. */
  @ParameterizedTest
  @CsvSource({"76, false, false", "76, true, false", "900, false, true", "900, true, true"})
  void aMatchDoesNotWaitForACallThatWasSentInAnotherLaneAndIsTooShort(
      int duration, boolean takeover, boolean held) {
    String first = untimedRule("first").replace("BY caller", "BY LEFT(caller, 5)");
    Stage stage =
        new Stage(TIMED_STREAM + timedRule("busy", "", "duration >= 600") + ";" + first + ";");
    sendLightCalls(stage, "first", duration);
    if (takeover) {
      loseWithAllCoordinators(stage, "s0");
    } else {
      stage.cut("s0");
    }
    stage.pass(3_000);

    assertMatch(stage, 900, held);
  }

  /** The calls are too many to go along with their alert, so marks stand in for them at first. */
  @ParameterizedTest
  @CsvSource({"700, false", "900, true"})
  void aBurstThatWasAlertedHoldsOnlyTheRulesThatReadIt(int duration, boolean held) {
    Stage stage = stageWithAnAlertedBurst(duration);
    stage.pass(25_000);
    loseWithAllCoordinators(stage, "s0");

    assertMatch(stage, 900, held);
  }

  @Test
  void aMatchThatOnlyItsStandInsHoldComesWithTheNextCheckpoint() {
    Stage stage = stageWithAnAlertedBurst(700);
    stage.cut("s0");
    timedCall(stage, "s1", stage.active().nowMs(), 900, 0.95);
    stage.pass(13_000);

    assertThat(stage.alerts()).filteredOn(it -> it.rule().equals("busy")).hasSize(1);
  }

  /** Only its last call has this duration. */
  private static Stage stageWithAnAlertedBurst(int duration) {
    Stage stage =
        timedStage(
            timedRule("first", "", "duration >= 600")
                + " QUIET 1 HOUR;"
                + timedRule("busy", "", "duration >= 800"));
    sendCalls(stage, 1, IntStream.range(0, 600).map(i -> i == 599 ? duration : 700).toArray());
    return stage;
  }

  /** The calls are sent for a rule that does not read their callee. */
  @ParameterizedTest
  @CsvSource({"+2, false, false", "+2, true, false", "+3, false, true", "+3, true, true"})
  void aCallHoldsNoRuleThatRejectsItsText(String callee, boolean takeover, boolean held) {
    assertHeldByText(callee, takeover, held);
  }

  /** A push takes no long text along. But the site would have sent the call for this rule too. */
  @Test
  void aCallThatCameWithoutATextHoldsNoRuleForWhichItsSiteKeepsNothing() {
    assertHeldByText("2".repeat(100), false, false);
  }

  @Test
  void aCallHoldsNoRuleThatRejectsItForAMissingValue() {
    String first = untimedRule("first").replace("BY caller", "BY LEFT(caller, 5)");
    Stage stage =
        new Stage(
            TIMED_STREAM.replace("duration INT", "callee TEXT NULL")
                + untimedRule("busy").replace("premium", "callee IS NOT NULL")
                + ";"
                + first
                + ";");
    stage.pass(2_000);
    for (int i = 0; i < 2; i++) {
      List<Value> row = List.of(new Value.Text("+1"), Value.ABSENT, new Value.Chance(0.6));
      Event call = new Event(stage.active().nowMs(), "s0", row);
      stage.offer("", new Batch(stage.world.script.streams().get(0), null, 0, List.of(call)));
      stage.pass(2_000);
    }
    loseWithAllCoordinators(stage, "s0");
    for (int i = 0; i < 3; i++) {
      callWithCallee(stage, "s1", "+3", 0.95);
    }
    stage.pass(2_000);

    assertThat(stage.alerts()).filteredOn(it -> it.rule().equals("busy")).hasSize(1);
  }

  private static void assertHeldByText(String callee, boolean takeover, boolean held) {
    String first = untimedRule("first").replace("BY caller", "BY LEFT(caller, 5)");
    Stage stage =
        new Stage(
            TIMED_STREAM.replace("duration INT", "callee TEXT")
                + untimedRule("busy").replace("premium", "callee = '+3'")
                + ";"
                + first
                + ";");
    stage.pass(2_000);
    callWithCallee(stage, "s0", callee, 0.6);
    stage.pass(1_000);
    callWithCallee(stage, "s0", callee, 0.6);
    stage.pass(3_000);
    if (takeover) {
      loseWithAllCoordinators(stage, "s0");
    } else {
      stage.cut("s0");
    }
    for (int i = 0; i < 3; i++) {
      callWithCallee(stage, "s1", "+3", 0.95);
    }
    stage.pass(2_000);

    assertThat(stage.alerts()).filteredOn(it -> it.rule().equals("busy")).hasSize(held ? 0 : 1);
  }

  /** No text tells whether the later rule reads them, but its site keeps nothing back for it. */
  @ParameterizedTest
  @CsvSource({"700, false", "900, true"})
  void aViolationHoldsNoLaterRuleForWhichItsSiteKeepsNothing(int duration, boolean held) {
    String first =
        timedRule("first", "AT SITES (s0, s1)", "duration >= 600").replace(">= 1 ", ">= 40 ");
    Stage stage = new Stage(TIMED_STREAM + first + ";");
    for (int i = 0; i < 10; i++) {
      timedCall(stage, "s0", stage.active().nowMs(), i == 0 ? duration : 700, 1);
    }
    stage.pass(1_500);
    add(stage, untimedRule("busy").replace("premium", "duration >= 800"));
    stage.cut("s0");
    timedCall(stage, "s1", stage.active().nowMs(), 900, 1);
    timedCall(stage, "s1", stage.active().nowMs(), 900, 1);

    assertMatch(stage, 900, held);
  }

  /** Has s0 save calls that it keeps to itself, until a question under this rule pulls them. */
  private static void sendLightCalls(Stage stage, String rule, int duration) {
    for (int i = 0; i < 3; i++) {
      timedCall(stage, "s0", stage.active().nowMs() - 100 * i, duration, 0.01);
    }
    stage.pass(2_000);
    CompletableFuture<KeyStatus> status =
        stage.active().coordinator().keyStatus(rule, "+1", stage.active().nowMs());
    stage.pass(3_000);
    if (!status.isDone() || status.isCompletedExceptionally()) {
      throw new IllegalStateException("the question was not answered");
    }
  }

  private static String untimedRule(String name) {
    return timedRule(name, "", "").replace("AND  HAVING COUNT(*) >= 1", "HAVING COUNT(*) >= 3");
  }

  private static String timedRule(String name, String sites, String test) {
    return "CREATE RULE %s ON calls %s PARTITION BY caller WITHIN 10 MINUTES".formatted(name, sites)
        + " WHERE premium AND %s HAVING COUNT(*) >= 1 WITH PROBABILITY >= 0.9".formatted(test);
  }

  private static Stage timedStage(String rules) {
    return new Stage(TIMED_STREAM + rules + ";", 1, Plan.CENTRAL, world -> {});
  }

  /** Has s0 send calls of these durations. Three of them make no match yet. */
  private static void sendCalls(Stage stage, int apartMs, int... durations) {
    long firstMs = stage.active().nowMs() - (long) apartMs * durations.length;
    for (int i = 0; i < durations.length; i++) {
      timedCall(stage, "s0", firstMs + (long) i * apartMs, durations[i], 0.5);
    }
    stage.pass(3_000);
  }

  private static void timedCall(Stage stage, String site, long timeMs, int duration, double odds) {
    List<Value> row =
        List.of(new Value.Text("+1"), new Value.Int(duration), new Value.Chance(odds));
    Batch batch =
        new Batch(
            stage.world.script.streams().get(0), null, 0, List.of(new Event(timeMs, site, row)));
    assertThat(stage.offer("", batch)).isTrue();
  }

  /** The owner has the time to write the events of s0 to the log. */
  private static void cutBeforeATakeover(Stage stage) {
    stage.cut("s0");
    stage.pass(5_000);
    stage.restartCoordinators();
    stage.pass(10_000);
  }

  /** Has s1 save a match, which is either held until s0 is back or alerted without it. */
  private static void assertMatch(Stage stage, int duration, boolean held) {
    timedCall(stage, "s1", stage.active().nowMs(), duration, 0.95);
    stage.pass(3_000);
    assertThat(stage.alerts()).filteredOn(it -> it.rule().equals("busy")).hasSize(held ? 0 : 1);
    if (held) {
      assertThat(stage.pending(stage.active(), 10)).anyMatch(it -> it.rule().equals("busy"));
      stage.heal("s0");
      stage.pass(5_000);
      assertThat(stage.alerts()).anyMatch(it -> it.rule().equals("busy") && it.unheard().isEmpty());
    }
  }

  /** The question has the event pulled. All are lost in the very instant of the answer. */
  @Test
  void anEventThatAClientHasSeenIsNotForgotten() {
    Stage stage = new Stage(Stage.RULES.replace(">= 2", ">= 20"));
    CompletableFuture<KeyStatus> status = askAboutAnUnsentEvent(stage);
    for (int waitedMs = 0; waitedMs < 1_500 && !status.isDone(); waitedMs++) {
      stage.pass(1);
    }
    assertThat(status).isCompleted();
    loseWithAllCoordinators(stage, "s0");
    stage.call("s1", 20, 1);

    assertHeld(stage);
  }

  @Test
  void noClientSeesAnEventWhileTheLogCannotTakeItsMark() {
    Stage stage = new Stage(Stage.RULES.replace(">= 2", ">= 20"));
    CompletableFuture<KeyStatus> status = askAboutAnUnsentEvent(stage);
    stage.world.alertLog.preventElections(true);
    stage.pass(1_500);

    assertThat(status).isNotCompleted();
  }

  @Test
  void theMarksOfAnOwnerThatHadNoLogAreCommittedOnceItHas() {
    Stage stage = new Stage(Stage.RULES);
    stage.call("s0", 1, 0.9);
    stage.world.alertLog.preventElections(true);
    stage.pass(900);
    stage.cut("s0");
    stage.pass(10_000);
    stage.world.alertLog.preventElections(false);
    stage.pass(5_000);
    stage.restartCoordinators();
    stage.pass(10_000);
    stage.call("s1", 2, 0.9);

    assertHeld(stage);
  }

  @Test
  void oldEventsAreEvictedWhileASiteIsUnheard() {
    String rules = Stage.RULES.replace(">= 2", ">= 1000").replace("10 MINUTES", "10 SECONDS");
    Stage stage = new Stage(rules, 1, Plan.CENTRAL, world -> {});
    List<String> calls = IntStream.range(0, 6_000).mapToObj(i -> "+" + i % 20).toList();
    stage.cut("s0");
    stage.pass(5_000);
    stage.save("s1", calls, 1, stage.active().nowMs());
    stage.pass(5_000);
    long fullBytes = heldBytes(stage);
    stage.pass(14 * MINUTE_MS);

    assertThat(heldBytes(stage)).isLessThan(fullBytes / 10);
  }

  @Test
  @ExpectedToFail(value = "No living node has heard of the event.", withExceptions = KnownBug.class)
  void anEventThatWasLostWithItsOwnerBeforeACommitHoldsItsWindow() {
    Stage stage = new Stage(Stage.RULES);
    stage.call("s0", 1, 0.9);
    stage.world.alertLog.preventElections(true);
    stage.pass(900);
    stage.cut("s0");
    stage.restartCoordinators();
    stage.world.alertLog.preventElections(false);
    stage.pass(15_000);
    stage.call("s1", 2, 0.9);

    assertRevisedInsteadOfHeld(stage);
  }

  @Test
  @ExpectedToFail(
      value = "Nothing that was sent tells the event's other key.",
      withExceptions = KnownBug.class)
  void soDoesOneThatWasSentWithoutTheRulesKey() {
    Stage stage =
        new Stage(
            Stage.RULES
                .replace("caller TEXT", "caller TEXT, callee TEXT")
                .replace(">= 2", ">= 100"),
            1,
            Plan.CENTRAL,
            world -> {});
    // Only a key's first events are sent whole.
    for (int call = 0; call < 20; call++) {
      callWithCallee(stage, "s0", "other" + call, 0.9);
      stage.pass(500);
    }
    callWithCallee(stage, "s0");
    stage.pass(3_000);
    stage.cut("s0");
    add(stage, RULE.replace("busy", "called").replace("BY caller", "BY callee"));
    callWithCallee(stage, "s1");
    callWithCallee(stage, "s1");

    assertRevisedInsteadOfHeld(stage);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eventsThatHadNoRoomHoldAllWindowsOfTheirTime(boolean restarts) {
    Stage stage = new Stage(Stage.RULES);
    stage.pass(5_000);
    stage.cut("s0");
    long nowMs = stage.active().nowMs();
    Command.Block block = Command.Block.growing(stage.world.topology.beatOf(nowMs), false);
    block.marks().add(new Command.Mark(new Relevance(0, 0), "", "s0", nowMs, nowMs));
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(block)));
    stage.pass(1_000);
    if (restarts) {
      stage.restartCoordinators();
    }
    stage.pass(30_000);
    stage.call("s1", 2, 0.9);
    stage.pass(3_000);

    assertThat(stage.alerts()).isEmpty();
    assertThat(stage.pending(stage.active(), 10)).extracting(PendingWindow::key).contains("+1");

    stage.heal("s0");
    stage.pass(30_000);
    stage.cut("s0");
    stage.save("s1", List.of("+3", "+3"), 0.9, stage.active().nowMs());
    stage.pass(3_000);
    assertThat(stage.alerts()).extracting(Command.Alert::key).containsOnly("+1", "+3");
  }

  private static void assertRevisedInsteadOfHeld(Stage stage) {
    stage.pass(3_000);
    List<Command.Alert> duringTheCut = stage.alerts();
    stage.heal("s0");
    stage.pass(10_000);

    assertThat(stage.alerts())
        .last()
        .matches(it -> it.unheard().isEmpty() && it.probability() > 0.97);
    KnownBug.breaks(() -> assertThat(duringTheCut).isEmpty());
  }

  private static CompletableFuture<KeyStatus> askAboutAnUnsentEvent(Stage stage) {
    stage.call("s0", 1, 1);
    stage.pass(2_100);
    return stage.active().coordinator().keyStatus("busy", "+1", stage.active().nowMs());
  }

  private static long heldBytes(Stage stage) {
    return stage.active().coordinator().stats().stream()
        .mapToLong(ShardStats::totalHeldBytes)
        .sum();
  }

  private static void loseWithAllCoordinators(Stage stage, String site) {
    stage.cut(site);
    stage.restartCoordinators();
    stage.pass(10_000);
  }

  private static void put(Stage stage, String rule) {
    add(stage, rule);
    assertThat(stage.active().coordinator().alertLog().rules().get(0).version()).isEqualTo(2);
  }

  private static void add(Stage stage, String rule) {
    Command put = new Command.PutRule(rule.strip(), stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(10_000);
  }

  private static void assertHeld(Stage stage) {
    stage.pass(3_000);
    CompletableFuture<KeyStatus> status =
        stage.active().coordinator().keyStatus("busy", "+1", stage.active().nowMs());
    assertThat(stage.pending(stage.active(), 10))
        .anyMatch(window -> window.waitingFor().equals(List.of("s0")));
    assertThat(status)
        .isCompletedWithValueMatching(it -> it.verdict() == KeyStatus.Verdict.PENDING);
    assertThat(stage.alerts()).isEmpty();

    stage.heal("s0");
    stage.pass(5_000);
    assertThat(stage.alerts()).isNotEmpty().allMatch(alert -> alert.unheard().isEmpty());
  }
}
