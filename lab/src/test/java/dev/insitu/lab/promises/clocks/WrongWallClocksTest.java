package dev.insitu.lab.promises.clocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.alertlog.catalog.NamedRule;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import dev.insitu.testing.KnownBug;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Machines lose power, and boot with wall clocks that are far off. Simulated time is true time. */
class WrongWallClocksTest {
  private static final long MINUTE_MS = 60_000;
  private static final long HOUR_MS = 60 * MINUTE_MS;

  private final Stage stage = new Stage(Stage.RULES);
  private final List<SiteMachine> site = stage.world.sites.get("s0");

  @ParameterizedTest
  @CsvSource({
    "120, 0, 0",
    "120, 120, 0",
    "120, 120, 120",
    "5, 5, 5",
    "-120, -120, -120",
    "600000, 120, -120"
  })
  void aCutOffSiteKeepsItsEventsGoesOnSavingAndWorksWhenTheLinkReturns(long a, long b, long c) {
    stage.cut("s0");
    fraud("+1");
    cutPower(site, 20_000);
    boot(site.get(0), a * MINUTE_MS);
    stage.pass(15_000);
    boot(site.get(1), b * MINUTE_MS);
    boot(site.get(2), c * MINUTE_MS);
    stage.pass(10_000);
    fraud("+2");
    stage.pass(40_000);

    stage.heal("s0");
    stage.pass(5_000);
    fraud("+3");
    stage.pass(1_000);

    assertThat(alertedKeys()).containsExactlyInAnyOrder("+1", "+2", "+3");
    stage.pass(MINUTE_MS);
    assertThat(site).allMatch(member -> member.site().heldEvents() == 6);
  }

  @Test
  @Tag("slow")
  void whatACutOffSiteSavesAfterARealOutageOfHoursIsKeptAndAlerted() {
    stage.cut("s0");
    cutPower(site, 80 * MINUTE_MS);
    site.forEach(member -> boot(member, 0));
    stage.pass(10_000);
    fraud("+1");
    stage.save("s0", List.of("+2"), 0.9, trueMs());
    stage.save("s1", List.of("+2"), 0.9, trueMs());
    stage.pass(40_000);

    stage.heal("s0");
    stage.pass(5_000);

    assertThat(alertedKeys()).containsExactlyInAnyOrder("+1", "+2");
    stage.pass(MINUTE_MS);
    assertThat(site).allMatch(member -> member.site().heldEvents() == 3);
    stage.pass(Time.KEPT_MS + 13 * MINUTE_MS);
    assertThat(site).allMatch(member -> member.site().heldEvents() == 0);
  }

  @Test
  void eventsThatAFastGuessHasDatedAreAlertedAndHoldUpNoOthers() {
    stage.cut("s0");
    cutPower(site, 20_000);
    site.forEach(member -> boot(member, 2 * HOUR_MS));
    stage.pass(10_000);
    stage.save("s0", List.of("+1", "+1"), 0.9, site.get(0).nowMs());
    stage.pass(10_000);

    stage.heal("s0");
    stage.pass(5_000);
    fraud("+2");
    stage.pass(1_000);

    assertThat(alertedKeys()).containsExactlyInAnyOrder("+1", "+2");
  }

  @Test
  @ExpectedToFail(
      value = "A cut-off site has no other clock to ask.",
      withExceptions = KnownBug.class)
  void aCutOffSiteKnowsTheTimeAfterItsClocksWereSetWhileItWasOff() {
    stage.cut("s0");
    cutPower(site, 20_000);
    site.forEach(member -> boot(member, 2 * HOUR_MS));
    stage.pass(10_000);

    KnownBug.breaks(() -> assertThat(site.get(0).nowMs() - trueMs()).isBetween(-250L, 250L));
  }

  @ParameterizedTest
  @ValueSource(longs = {800, 1_500, 20_000})
  void theLogTakesNoBatchFromAMemberJustAfterItWasFrozenWithItsClocks(long frozenMs) {
    assertThat(offerJustAfterAFreeze(frozenMs)).isEqualTo(new Receipt.TryAgain());
  }

  @Test
  @ExpectedToFail(value = "No beat was closed meanwhile.", withExceptions = KnownBug.class)
  void norAfterAFreezeBetweenTwoBeats() {
    Receipt receipt = offerJustAfterAFreeze(400);

    KnownBug.breaks(() -> assertThat(receipt).isEqualTo(new Receipt.TryAgain()));
  }

  private Receipt offerJustAfterAFreeze(long frozenMs) {
    SiteMachine member = site.get(1);
    member.pause();
    stage.pass(frozenMs);
    member.skew(-frozenMs);
    member.thaw(frozenMs);
    assertThat(member.nowMs()).isLessThan(trueMs() - Time.CLOCK_TOLERANCE_MS);
    byte[] batch = BatchCodec.encode(stage.batch("s0", List.of("+1"), 1, member.nowMs()));
    var result = member.log.append(member, member.site().entryFor(List.of(batch), member.nowMs()));
    stage.pass(2_000);
    assertThat(result).isCompleted();
    return BatchCodec.receipts(result.join()).get(0);
  }

  @Test
  @ExpectedToFail(
      value = "A site whose clock is a little ahead saves it in the next beat.",
      withExceptions = KnownBug.class)
  void anAlertCountsAnEventThatWasAcknowledgedBeforeItsLast() {
    stage.pass(5_400);
    long timeMs = trueMs();
    SiteMachine ahead = site.get(0);
    byte[] batch = BatchCodec.encode(stage.batch("s0", List.of("+1"), 0.9, timeMs));
    var unused = ahead.log.append(ahead, ahead.site().entryFor(List.of(batch), timeMs + 135));
    stage.pass(30);
    stage.call("s1", 2, 0.9, timeMs);
    stage.pass(5_000);

    assertThat(ahead.site().heldEvents()).isEqualTo(1);
    assertThat(stage.alerts()).isNotEmpty();
    KnownBug.breaks(() -> assertThat(stage.alerts()).anyMatch(alert -> alert.probability() > 0.97));
  }

  @Test
  void aNewSiteThatStartsOutOfReachWithFastClocksWorksOnceItIsLinked() {
    Stage fresh =
        new Stage(
            Stage.RULES,
            1,
            world -> {
              world.sites.get("s0").forEach(member -> member.skew(2 * HOUR_MS));
              world.topology.teams().forEach(team -> world.fabric.cut(team.name(), "s0"));
            });
    fresh.world.topology.teams().forEach(team -> fresh.world.fabric.heal(team.name(), "s0"));
    fresh.pass(10_000);

    fresh.call("s0", 2, 0.9);
    fresh.pass(2_000);

    assertThat(fresh.alerts()).hasSize(1);
  }

  @Test
  void aWholeClusterThatBootsHoursAheadKeepsItsEvents() {
    fraud("+1");
    cutPower(stage.world.machines(), 20_000);
    stage.world.machines().forEach(machine -> boot(machine, 2 * HOUR_MS));
    stage.pass(2 * MINUTE_MS);

    assertThat(site).allMatch(member -> member.site().heldEvents() == 2);
  }

  /** No node can tell this from an outage of two hours, and the logs can't go back afterwards. */
  @Test
  @ExpectedToFail(
      value = "Cluster time stays ahead once most machines have booted with fast wall clocks",
      withExceptions = KnownBug.class)
  void aWholeClusterThatBootedAheadReturnsToTrueTimeWhenItsWallClocksAreSetRight() {
    cutPower(stage.world.machines(), 20_000);
    stage.world.machines().forEach(machine -> boot(machine, 2 * HOUR_MS));
    stage.pass(20_000);
    stage.world.machines().forEach(machine -> machine.skew(0));
    stage.pass(MINUTE_MS);

    long aheadMs = site.get(0).nowMs() - trueMs();
    assertTimeIsAheadBy(aheadMs);
    assertThat(aheadMs).isBetween(-Time.CLOCK_TOLERANCE_MS, 2 * HOUR_MS + Time.CLOCK_TOLERANCE_MS);
    KnownBug.breaks(() -> assertThat(aheadMs).isLessThan(Time.EARLIEST_MS));
  }

  @Test
  void coordinatorsThatBootAheadOutOfReachOfAllSitesSettleNothingByThatTime() {
    stage.world.sites.keySet().forEach(stage::cut);
    fraud("+1");
    cutPower(stage.world.coordinators, 20_000);
    stage.world.coordinators.forEach(machine -> boot(machine, 2 * HOUR_MS));
    stage.pass(2 * MINUTE_MS);

    stage.world.sites.keySet().forEach(stage::heal);
    stage.pass(3 * MINUTE_MS);

    assertThat(alertedKeys()).containsExactly("+1");
    assertThat(stage.gaps()).isEmpty();
    assertThat(
            stage.world.topology.timeOf(stage.active().coordinator().alertLog().settledBeat("s1")))
        .isBetween(trueMs() - 2 * MINUTE_MS, trueMs());
  }

  @Test
  void coordinatorsThatBootOutOfReachOfAllSitesMakeARuleLiveWithinAMinute() {
    stage.world.sites.keySet().forEach(stage::cut);
    cutPower(stage.world.coordinators, 20_000);
    stage.world.coordinators.forEach(machine -> boot(machine, 0));
    stage.pass(10_000);
    putLateRule();
    stage.pass(MINUTE_MS - 1_000);
    assertThat(lateRule().current()).isNotNull();

    stage.save("s0", List.of("+1"), 0.9, trueMs());
    stage.pass(10_000);
    stage.world.sites.keySet().forEach(stage::heal);
    stage.pass(10_000);
    assertThat(alertedKeys()).containsExactly("+1");
    assertThat(stage.gaps()).isEmpty();
  }

  @Test
  void coordinatorsThatBootAheadOutOfReachOfAllSitesMakeNoEarlierVersionLiveByThatTime() {
    stage.world.sites.keySet().forEach(stage::cut);
    putLateRule();
    stage.pass(400);
    cutPower(stage.world.coordinators, 20_000);
    stage.world.coordinators.forEach(machine -> boot(machine, 2 * HOUR_MS));
    stage.pass(2 * MINUTE_MS);
    stage.world.sites.keySet().forEach(stage::heal);
    stage.pass(MINUTE_MS);

    assertThat(lateRule().current().fromMs()).isLessThan(trueMs());
  }

  private void putLateRule() {
    String rule =
        "CREATE RULE late ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= 1;";
    Command put = new Command.PutRule(rule, stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
  }

  private NamedRule lateRule() {
    return stage.active().coordinator().alertLog().ruleSet().named().get("late");
  }

  @ParameterizedTest
  @ValueSource(longs = {20_000, 150_000})
  void coordinatorsThatWereAllFrozenCatchUpWithTheSites(long spanMs) {
    stage.pass(10_000);
    stage.world.coordinators.forEach(Machine::pause);
    stage.pass(spanMs - 1_000);
    fraud("+1");
    stage.world.coordinators.forEach(machine -> machine.thaw(spanMs));
    passComparingClocks(5_000);
    fraud("+2");

    assertTrueTime();
    assertThat(alertedKeys()).containsExactlyInAnyOrder("+1", "+2");
  }

  /** One site could be in a thief's hands, so its word does not move running coordinators. */
  @Test
  @ExpectedToFail(
      value = "Cluster time stays behind if only one of several sites was not frozen",
      withExceptions = KnownBug.class)
  void oneSiteThatRanOnBringsBackTheTimeThatAllOthersLostInAFreeze() {
    List<Machine> others = new ArrayList<>(stage.world.machines());
    others.removeAll(site);
    others.forEach(Machine::pause);
    stage.pass(20_000);
    others.forEach(machine -> machine.thaw(20_000));
    passComparingClocks(10_000);

    for (Machine machine : stage.world.machines()) {
      assertThat(machine.nowMs() - trueMs())
          .as(machine.name)
          .isBetween(-20_000 - Time.CLOCK_TOLERANCE_MS, Time.CLOCK_TOLERANCE_MS);
    }
    KnownBug.breaks(this::assertTrueTime);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSiteThatKeptTrueTimeBringsItBackToAClusterThatBootedWithSlowClocks(boolean restarted) {
    List<Machine> others = new ArrayList<>(stage.world.machines());
    others.removeAll(site);
    stage.cut("s0");
    cutPower(others, 3 * MINUTE_MS);
    others.forEach(machine -> boot(machine, -HOUR_MS));
    if (restarted) {
      site.forEach(Machine::kill);
      site.forEach(Machine::start);
    }
    stage.pass(20_000);
    fraud("+1");

    stage.heal("s0");
    passComparingClocks(5_000);
    stage.save("s0", List.of("+2"), 0.9, trueMs());
    stage.save("s1", List.of("+2"), 0.9, trueMs());
    stage.pass(2_000);

    assertTrueTime();
    assertThat(alertedKeys()).containsExactlyInAnyOrder("+1", "+2");
  }

  /** Simulated coordinators don't do this by themselves, as real ones do. */
  private void passComparingClocks(long spanMs) {
    for (long passedMs = 0; passedMs < spanMs; passedMs += 100) {
      stage.world.coordinators.forEach(machine -> machine.clock().compare(machine.countedMs()));
      stage.pass(100);
    }
  }

  private void assertTrueTime() {
    assertTimeIsAheadBy(0);
  }

  private void assertTimeIsAheadBy(long aheadMs) {
    for (Machine machine : stage.world.machines()) {
      assertThat(machine.nowMs())
          .as(machine.name)
          .isCloseTo(trueMs() + aheadMs, within(Time.CLOCK_TOLERANCE_MS));
    }
  }

  private void fraud(String phone) {
    stage.save("s0", List.of(phone, phone), 0.9, trueMs());
    stage.pass(1_000);
  }

  private void cutPower(Collection<? extends Machine> machines, long spanMs) {
    machines.forEach(Machine::kill);
    stage.pass(spanMs);
  }

  private void boot(Machine machine, long wallErrorMs) {
    machine.reboot();
    machine.skew(wallErrorMs);
    machine.start();
  }

  private long trueMs() {
    return stage.world.timeline.nowMs();
  }

  private List<String> alertedKeys() {
    return stage.alerts().stream()
        .filter(alert -> !alert.revision())
        .map(Command.Alert::key)
        .toList();
  }

  @Test
  void aVersionThatIsOverdueWhenCoordinatorsBootOutOfReachOfAllSitesBecomesLive() {
    stage.world.sites.keySet().forEach(stage::cut);
    putLateRule();
    stage.pass(400);
    cutPower(stage.world.coordinators, MINUTE_MS);
    stage.world.coordinators.forEach(machine -> boot(machine, 0));
    stage.pass(2 * MINUTE_MS);
    boolean liveWithoutASite = lateRule().current() != null;
    stage.world.sites.keySet().forEach(stage::heal);
    stage.pass(10_000);
    if (lateRule().current() == null) {
      throw new IllegalStateException("not even the sites' return made it live");
    }

    assertThat(liveWithoutASite).as("live two minutes after the boot").isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 20})
  void suchAVersionAnswersForWhatIsSavedOnceItIsLive(long fastMinutes) {
    stage.world.sites.keySet().forEach(stage::cut);
    putLateRule();
    stage.pass(400);
    cutPower(stage.world.coordinators, MINUTE_MS);
    stage.world.coordinators.forEach(machine -> boot(machine, fastMinutes * MINUTE_MS));
    stage.pass(40_000);
    assertThat(lateRule().current()).isNotNull();
    assertThat(lateRule().current().fromMs()).isLessThan(trueMs());

    stage.save("s0", List.of("+1"), 0.9, trueMs());
    stage.pass(1_000);
    stage.world.sites.keySet().forEach(stage::heal);
    stage.pass(15_000);
    assertThat(alertedKeys()).containsExactly("+1");
  }

  @Test
  void suchAVersionAlsoAnswersForWhatWasSavedLateInALongOutage() {
    stage.world.sites.keySet().forEach(stage::cut);
    putLateRule();
    stage.pass(400);
    cutPower(stage.world.coordinators, 80 * MINUTE_MS);
    stage.save("s0", List.of("+1"), 0.9, trueMs());
    stage.world.coordinators.forEach(machine -> boot(machine, 0));
    stage.pass(40_000);
    stage.world.sites.keySet().forEach(stage::heal);
    stage.pass(15_000);

    assertThat(alertedKeys()).containsExactly("+1");
  }

  @Test
  void suchAVersionIsRefusedIfTheSitesMayLackEventsOfItsWindow() {
    stage.world.sites.keySet().forEach(stage::cut);
    String rule =
        "CREATE RULE late ON calls PARTITION BY caller WITHIN 5 HOURS HAVING COUNT(*) >= 9;";
    Command put = new Command.PutRule(rule, stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(400);
    cutPower(stage.world.coordinators, MINUTE_MS);
    stage.world.coordinators.forEach(machine -> boot(machine, 0));
    stage.pass(40_000);

    assertThat(lateRule().refusal()).startsWith(Command.RefuseRule.LACKS_EVENTS);
  }

  @Test
  void theVersionThatAnOverdueOneReplacesAnswersForAsLongAsItIsInForce() {
    bootWithAnOverdueReplacement();
    stage.pass(10_000);
    fraud("+1");
    stage.pass(30_000);
    stage.world.sites.keySet().forEach(stage::heal);
    stage.pass(15_000);

    assertThat(alertedKeys()).containsExactly("+1");
  }

  @Test
  @ExpectedToFail(
      value = "Without the true time, its start would lie in the past or in the future.",
      withExceptions = KnownBug.class)
  void anOverdueVersionThatReplacesAnotherBecomesLiveWithoutASite() {
    String name = bootWithAnOverdueReplacement();
    stage.pass(2 * MINUTE_MS);

    NamedRule rule = stage.active().coordinator().alertLog().ruleSet().named().get(name);
    assertThat(rule.current()).isNotNull();
    KnownBug.breaks(() -> assertThat(rule.preparing()).isNull());
  }

  /** Returns the rule's name. Its new version alerts on nothing that these tests save. */
  private String bootWithAnOverdueReplacement() {
    stage.world.sites.keySet().forEach(stage::cut);
    String name = stage.active().coordinator().alertLog().rules().get(0).rule().name();
    String rule =
        "CREATE RULE %s ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= 9;"
            .formatted(name);
    Command put = new Command.PutRule(rule, stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(400);
    cutPower(stage.world.coordinators, 2 * MINUTE_MS);
    stage.world.coordinators.forEach(machine -> boot(machine, 0));
    return name;
  }
}
