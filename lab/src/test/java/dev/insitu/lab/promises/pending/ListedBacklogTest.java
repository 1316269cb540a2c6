package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.RuleStatus;
import dev.insitu.coordinator.Coordinator;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.coordinator.work.Wait;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.World;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.testing.KnownBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * What clients are told while the coordinators work off the backlog of a site that is back. The
 * takeovers here are cold, and {@link ListedBacklogWithAStandbyTest} has the same with a standby.
 */
class ListedBacklogTest {
  private static final long SMALL_BUDGET_BYTES = 300_000;

  /** That of a coordinator with 112 MB of heap. */
  private static final long BUDGET_BYTES = 32 << 20;

  @ParameterizedTest
  @CsvSource({"false, false", "true, true"})
  void aWindowStaysListedUntilItHasItsAlert(boolean shortOfHeap, boolean anotherIsAway) {
    Stage stage = stage(shortOfHeap ? SMALL_BUDGET_BYTES : BUDGET_BYTES, 10);
    List<String> phones = phones(1_000);
    save(stage, "s0", phones);
    stage.pass(5_000);
    stage.cut("s0");
    if (anotherIsAway) {
      stage.cut("s2");
    }
    stage.pass(3_000);
    save(stage, "s1", phones);
    stage.pass(10_000);
    stage.heal("s0");

    assertThat(missingFromPages(stage, phones, 3_000)).isNotEmpty().containsOnly(0);
    assertThat(stage.alerts()).hasSameSizeAs(phones);
  }

  /** The site's replay names more keys than can be open, and some wait for the other site. */
  @Test
  void aPageHasTheWindowsThatAReturningSiteCompletesAfterATakeover() {
    Stage stage = stage(BUDGET_BYTES, 10);
    List<String> phones = phones(45_000);
    List<String> held = phones.subList(0, 500);
    save(stage, "s2", held);
    stage.pass(3_000);
    stage.cut("s2");
    returnAfterATakeover(stage, phones);
    stage.pass(2_000);

    assertThat(missingFromPages(stage, held, 10_000)).isNotEmpty().containsOnly(0);

    Coordinator owner = stage.active().coordinator();
    CompletableFuture<List<PendingWindow>> page =
        owner.pending("", PendingWindow.Cursor.START, 20_000, now(stage));
    stage.pass(2_500);
    assertThat(owner.stats().stream().mapToLong(ShardStats::openKeys).sum()).isGreaterThan(10_000);
    assertThat(page)
        .as("the other keys do not drown them")
        .isCompletedWithValueMatching(windows -> windows.size() < 5_000);

    stage.pass(500);
    page = owner.pending("", PendingWindow.Cursor.START, 20_000, now(stage));
    stage.pass(2_500);
    assertThat(page)
        .as("nor do they near the backlog's end")
        .isCompletedWithValueMatching(windows -> windows.size() < 5_000);
  }

  @Test
  void theRuleLagsUntilTheAlertsAreOutAndNoOwedKeyIsCalledClear() {
    Stage stage = stage(BUDGET_BYTES, 100);
    List<String> phones = phones(2_000);
    returnAfterATakeover(stage, twice(phones));
    stage.pass(9_000);
    assertThat(stage.alerts()).hasSizeLessThan(phones.size() * 3 / 4);

    Coordinator owner = stage.active().coordinator();
    List<CompletableFuture<KeyStatus>> answers = new ArrayList<>();
    for (int second = 0; second < 60 && stage.alerts().size() < phones.size(); second++) {
      assertThat(status(stage).state()).isEqualTo(RuleStatus.State.LAGGING);
      assertThat(owner.stats())
          .map(shard -> shard.waitOf("busy"))
          .map(Wait::ms)
          .anyMatch(waitMs -> waitMs > 5_000);
      answers.add(owner.keyStatus("busy", unlisted(stage, phones, List.of()).get(0), now(stage)));
      stage.pass(1_000);
    }
    stage.pass(30_000);

    assertThat(stage.alerts()).hasSameSizeAs(phones);
    assertThat(status(stage).state()).isEqualTo(RuleStatus.State.LIVE);
    assertThat(answers.stream().filter(answer -> !answer.isCompletedExceptionally()))
        .isNotEmpty()
        .noneMatch(answer -> answer.join().verdict() == KeyStatus.Verdict.CLEAR);
  }

  /** The last of 800 alerts comes a second after it is due, and that of 1,400 five seconds. */
  @ParameterizedTest
  @CsvSource({"800, 0", "1400, 3500"})
  void aRuleDoesNotLagOnceItsBacklogIsWorkedOff(int matches, long noticeMs) {
    Stage stage = stage(BUDGET_BYTES, 100);
    returnAfterATakeover(stage, twice(phones(matches)));
    for (int step = 0; step < 60 && stage.alerts().size() < matches; step++) {
      stage.pass(250);
    }
    assertThat(stage.alerts()).hasSize(matches);
    stage.pass(noticeMs);

    for (int step = 0; step < 12; step++) {
      assertThat(status(stage).state()).isEqualTo(RuleStatus.State.LIVE);
      stage.pass(500);
    }
  }

  /** The first are out about when they are due. After over a minute, five seconds do not apply. */
  @ParameterizedTest
  @CsvSource({"20000, 900, false", "20000, 900, true", "70000, 1400, false", "70000, 1400, true"})
  void aRuleDoesNotLagForAlertsThatAreOnTimeAfterAllCoordinatorsWereDown(
      long downMs, int matches, boolean namesStandby) {
    Stage stage = stage(BUDGET_BYTES, 100);
    stage.world.coordinators.forEach(Machine::kill);
    stage.world.hasStandby = namesStandby;
    stage.save("s0", twice(phones(matches)), 0.9, stage.world.sites.get("s0").get(0).nowMs());
    stage.pass(downMs);
    stage.world.coordinators.forEach(Machine::start);
    stage.pass(4_000);

    for (int step = 0; step < 30; step++) {
      assertThat(status(stage).state()).isEqualTo(RuleStatus.State.LIVE);
      stage.pass(500);
    }
    assertThat(stage.alerts()).hasSize(matches);
  }

  @Test
  void aPageOfOneKeyDoesNotLeaveOutAMatchThatTheReplayHasYetToName() {
    Stage stage = stage(BUDGET_BYTES, 100);
    List<String> matches = returnWithAFewMatchesAmongManyKeys(stage);
    List<String> missing = new ArrayList<>();
    for (int second = 0; second < 20; second++) {
      stage.pass(1_000);
      for (String key : matches) {
        stage
            .active()
            .coordinator()
            .pending(key, PendingWindow.Cursor.START, 10, now(stage))
            .thenAccept(page -> missing.addAll(unlisted(stage, List.of(key), page)));
      }
    }

    assertThat(missing).isEmpty();
  }

  /** No site has more of these matches than of any other key, so nothing puts them first. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void theWholeListDoesNotLeaveOutAMatchThatIsDue(boolean allCoordinatorsWereDown) {
    Stage stage = stage(BUDGET_BYTES, 100);
    List<String> phones = phones(8_000);
    List<String> matches = IntStream.range(0, 7).mapToObj(i -> phones.get(i * 1_000)).toList();
    if (allCoordinatorsWereDown) {
      stage.world.coordinators.forEach(Machine::kill);
      stage.save("s0", phones, 0.9, stage.world.sites.get("s0").get(0).nowMs());
      stage.save("s1", matches, 0.9, stage.world.sites.get("s1").get(0).nowMs());
      stage.pass(20_000);
      stage.world.coordinators.forEach(Machine::start);
      stage.pass(1_000);
    } else {
      save(stage, "s1", matches);
      stage.pass(15_000);
      returnAfterATakeover(stage, phones);
    }
    stage.pass(6_000);
    assertThat(stage.alerts()).hasSizeLessThan(matches.size());

    assertThat(missingFromPages(stage, matches, 40_000)).isNotEmpty().containsOnly(0);
    assertThat(stage.alerts()).hasSameSizeAs(matches);
  }

  @Test
  void theWholeListDoesNotLeaveOutAMatchThatIsDueWhileAnotherSiteIsAway() {
    Stage stage = stage(BUDGET_BYTES, 100);
    List<String> phones = phones(8_000);
    List<String> matches = IntStream.range(0, 7).mapToObj(i -> phones.get(i * 1_000)).toList();
    save(stage, "s1", matches);
    stage.pass(15_000);
    stage.cut("s2");
    returnAfterATakeover(stage, phones);
    stage.pass(6_000);

    assertThat(missingFromPages(stage, matches, 30_000)).isNotEmpty().containsOnly(0);
    assertThat(stage.alerts()).hasSameSizeAs(matches);
  }

  @Test
  void aPageSaysThatItMayLackMatchesUntilAnOverdueReplayIsDone() {
    Stage stage = stage(BUDGET_BYTES, 100);
    stage.cut("s2");
    returnAfterATakeover(stage, phones(8_000));
    stage.pass(6_000);

    List<Boolean> complete = new ArrayList<>();
    for (int second = 0; second < 60; second++) {
      stage
          .active()
          .coordinator()
          .pendingPage("", PendingWindow.Cursor.START, 10, now(stage))
          .thenAccept(page -> complete.add(page.complete()));
      stage.pass(1_000);
    }

    assertThat(complete).startsWith(false).endsWith(true).isSorted();
  }

  /** A page that calls itself complete counts as negative, and must lack none. */
  @Test
  @ExpectedToFail(
      value = "Nothing tells these matches from the keys of a replay that are decided.",
      withExceptions = KnownBug.class)
  void theWholeListHasTheMatchesThatAnOverdueReplayHasYetToLookUp() {
    Stage stage = stage(BUDGET_BYTES, 100);
    List<String> phones = phones(6_000);
    returnAfterATakeover(stage, twice(phones));
    stage.pass(6_000);
    List<Integer> missing = new ArrayList<>();
    for (int second = 0; second < 60 && stage.alerts().size() < phones.size(); second++) {
      stage
          .active()
          .coordinator()
          .pendingPage("", PendingWindow.Cursor.START, 10_000, now(stage))
          .thenAccept(
              page ->
                  missing.add(
                      (page.complete() ? -1 : 1) * unlisted(stage, phones, page.windows()).size()));
      stage.pass(1_000);
    }

    assertThat(stage.alerts()).hasSameSizeAs(phones);
    assertThat(missing).isNotEmpty().allMatch(count -> count >= 0);
    KnownBug.breaks(() -> assertThat(missing).containsOnly(0));
  }

  @Test
  void theWholeListDoesNotLeaveOutAMatchThatIsDueAfterAShortOutageOfAllCoordinators() {
    Stage stage = stage(BUDGET_BYTES, 100);
    List<String> phones = phones(8_000);
    List<String> matches = IntStream.range(0, 7).mapToObj(i -> phones.get(i * 1_000)).toList();
    save(stage, "s1", matches);
    stage.pass(12_000);
    stage.world.coordinators.forEach(Machine::kill);
    stage.save("s0", phones, 0.9, stage.world.sites.get("s0").get(0).nowMs());
    stage.pass(4_000);
    stage.world.coordinators.forEach(Machine::start);
    stage.pass(8_000);

    assertThat(missingFromPages(stage, matches, 30_000)).isNotEmpty().containsOnly(0);
    assertThat(stage.alerts()).hasSameSizeAs(matches);
  }

  @Test
  void aPageOfOneKeyThatHasOneRulesWindowDoesNotLeaveOutAnotherRulesMatch() {
    String busy = Stage.RULES.substring(Stage.RULES.indexOf("CREATE RULE"));
    String plain = busy.replace("busy", "plain").replace("WHERE premium", "WHERE NOT premium");
    Stage stage = new Stage(Stage.RULES + plain, 1, Plan.CENTRAL, hardware(100), standby());
    stage.call("s0", 1, 1);
    stage.pass(2_000);
    stage.cut("s0");
    stage.pass(3_000);
    stage.call("s1", 1, 0.59);
    stage.call("s0", 2, 0);
    save(stage, "s0", phones(8_000));
    stage.pass(3_000);
    assertThat(stage.pending(stage.active(), 10))
        .extracting(PendingWindow::rule)
        .containsExactly("busy");
    stage.active().kill();
    stage.pass(8_000);
    stage.heal("s0");
    for (int tenth = 0;
        tenth < 50 && !stage.active().coordinator().unreachable().isEmpty();
        tenth++) {
      stage.pass(100);
    }
    List<Boolean> shown = new ArrayList<>();
    for (int question = 0; question < 120; question++) {
      stage
          .active()
          .coordinator()
          .pending("+1", PendingWindow.Cursor.START, 10, now(stage))
          .thenAccept(
              page ->
                  shown.add(
                      stage.alerts().stream().anyMatch(alert -> alert.rule().equals("plain"))
                          || page.stream().anyMatch(window -> window.rule().equals("plain"))));
      stage.pass(250);
    }

    assertThat(shown).isNotEmpty().containsOnly(true);
    assertThat(stage.alerts()).extracting(Command.Alert::rule).contains("plain");
  }

  @Test
  void aRuleIsNotLiveWhileAFewMatchesWaitForTheReplay() {
    Stage stage = stage(BUDGET_BYTES, 100);
    List<String> matches = returnWithAFewMatchesAmongManyKeys(stage);
    stage.pass(8_000);

    assertThat(
            stage.alerts().size() == matches.size()
                || status(stage).state() != RuleStatus.State.LIVE)
        .isTrue();
  }

  @Test
  void aFewMatchesAmongManyKeysComeWithinFiveSecondsOfTheReturn() {
    Stage stage = stage(BUDGET_BYTES, 100);
    List<String> matches = returnWithAFewMatchesAmongManyKeys(stage);
    stage.pass(4_000);

    assertThat(stage.alerts()).hasSameSizeAs(matches);
  }

  @Test
  void aRuleThatReadsNoneOfTheEventsDoesNotLagWithTheBacklog() {
    String busy = Stage.RULES.substring(Stage.RULES.indexOf("CREATE RULE"));
    String other = busy.replace("busy", "other").replace("WHERE premium", "WHERE caller = 'x'");
    Stage stage =
        new Stage(
            Stage.RULES + other,
            1,
            Plan.ADAPTIVE,
            hardware(100),
            standby().andThen(world -> world.budgetBytes = SMALL_BUDGET_BYTES));
    returnAfterATakeover(stage, twice(phones(2_000)));
    stage.pass(9_000);

    assertThat(stage.active().coordinator().ruleStatuses(now(stage)).orElseThrow().get(1).state())
        .isEqualTo(RuleStatus.State.LIVE);
  }

  private static List<String> returnWithAFewMatchesAmongManyKeys(Stage stage) {
    List<String> phones = new ArrayList<>(phones(20_000));
    List<String> matches = IntStream.range(0, 7).mapToObj(i -> phones.get(i * 2_500)).toList();
    phones.addAll(matches);
    returnAfterATakeover(stage, phones);
    stage.pass(1_000);
    return matches;
  }

  /** The open keys fill most of the site's quota, and it answers a pull on each of them at once. */
  @Test
  void theAnswersOnOpenKeysHoldUpNoMatchAtAnotherSite() {
    Stage stage = new Stage(Stage.RULES, 1, world -> world.budgetBytes = BUDGET_BYTES);
    stage.cut("s0");
    stage.cut("s2");
    stage.pass(3_000);
    save(stage, "s0", twice(phones(16_000)));
    stage.pass(3_000);
    stage.heal("s0");
    for (int second = 0; second < 3; second++) {
      save(stage, "s1", Collections.nCopies(2, "other" + second));
      stage.pass(1_000);
    }
    stage.pass(2_000);

    assertThat(stage.alerts()).hasSize(16_003);
    assertThat(stage.alerts())
        .filteredOn(alert -> alert.key().startsWith("other"))
        .allMatch(alert -> stage.servedMs(alert) - alert.endMs() <= 2_000);
  }

  /** A claim for late events reaches back twice as far as they do, and so beyond the last hour. */
  @Test
  void keysThatWaitOverAMinuteForTheirLookupsLeaveNoGap() {
    String rules = Stage.RULES.replace("COUNT(*) >= 2", "COUNT(DISTINCT site) >= 3");
    Stage stage = new Stage(rules, 1, Plan.ADAPTIVE, hardware(500), standby());
    stage.pass(15_000);
    stage.cut("s0");
    stage.pass(3_000);
    List<String> phones = phones(6_000);
    stage.save("s0", twice(twice(phones)), 0.1, now(stage) - 40 * 60_000);
    stage.pass(3_000);
    stage.active().kill();
    stage.pass(8_000);
    stage.heal("s0");
    stage.pass(80_000);
    assertThat(stage.active().coordinator().stats()).anyMatch(shard -> shard.openKeys() > 0);
    stage.pass(30_000);

    assertThat(stage.gaps()).isEmpty();
  }

  Consumer<World> standby() {
    return Stage.NO_STANDBY;
  }

  private Stage stage(long budgetBytes, int slowdown) {
    return new Stage(
        Stage.RULES,
        1,
        Plan.ADAPTIVE,
        hardware(slowdown),
        standby().andThen(world -> world.budgetBytes = budgetBytes));
  }

  private static Hardware hardware(int slowdown) {
    return new Hardware(10, 100, List.of(80), 4, slowdown, false);
  }

  private static void returnAfterATakeover(Stage stage, List<String> phones) {
    stage.cut("s0");
    stage.pass(3_000);
    save(stage, "s0", phones);
    stage.pass(3_000);
    stage.active().kill();
    stage.pass(8_000);
    stage.heal("s0");
  }

  /** For each page that is answered, how many of these keys are neither in it nor alerted. */
  private static List<Integer> missingFromPages(Stage stage, List<String> phones, long spanMs) {
    List<Integer> missing = new ArrayList<>();
    for (long passedMs = 0; passedMs < spanMs; passedMs += 250) {
      stage
          .active()
          .coordinator()
          .pending("", PendingWindow.Cursor.START, 2_000, now(stage))
          .thenAccept(page -> missing.add(unlisted(stage, phones, page).size()));
      stage.pass(250);
    }
    return missing;
  }

  private static List<String> unlisted(Stage stage, List<String> phones, List<PendingWindow> page) {
    Set<String> known = new HashSet<>(page.stream().map(PendingWindow::key).toList());
    stage.alerts().stream().map(Command.Alert::key).forEach(known::add);
    return phones.stream().filter(phone -> !known.contains(phone)).toList();
  }

  private static RuleStatus status(Stage stage) {
    return stage.active().coordinator().ruleStatuses(now(stage)).orElseThrow().get(0);
  }

  private static void save(Stage stage, String site, List<String> phones) {
    for (int first = 0; first < phones.size(); first += 10_000) {
      List<String> batch = phones.subList(first, Math.min(phones.size(), first + 10_000));
      stage.save(site, batch, 0.9, now(stage));
    }
  }

  private static long now(Stage stage) {
    return stage.active().nowMs();
  }

  private static List<String> twice(List<String> phones) {
    return phones.stream().flatMap(phone -> Collections.nCopies(2, phone).stream()).toList();
  }

  /** In the order of the list. */
  private static List<String> phones(int count) {
    return IntStream.range(0, count).mapToObj(number -> "+" + (100_000 + number)).toList();
  }
}
