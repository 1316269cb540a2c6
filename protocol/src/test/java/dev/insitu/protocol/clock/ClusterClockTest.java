package dev.insitu.protocol.clock;

import static dev.insitu.protocol.clock.ClockRoom.ALL;
import static dev.insitu.protocol.clock.ClockRoom.COORDINATORS;
import static dev.insitu.protocol.clock.ClockRoom.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.clock.ClockRoom.Host;
import dev.insitu.testing.KnownBug;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClusterClockTest {
  private static final long SETTLE_MS = 5_000;

  private final ClockRoom room = new ClockRoom();

  @BeforeEach
  void foundATimeFromTheCoordinatorsMedian() {
    room.setWalls(ALL, 4_000, 5_000, 6_000, -3_000, 0, 2_000);
    start(ALL);
    assertTime(ALL, 0);
  }

  @Test
  void aCutOffSiteKeepsTheTimeThroughARestartWhateverItsWallClocksDid() {
    room.cut = true;
    room.kill(SITE);
    room.setWalls(SITE, 12_000, 12_000, -9_000);
    start(SITE);
    assertTime(SITE, 0);
  }

  @Test
  void aCutOffSiteKeepsTheTimeThroughARebootIfItsWallClocksWereSetWhileItRan() {
    room.cut = true;
    room.kill(SITE);
    start(SITE);
    room.setWalls(SITE, 12_000, 7_000, -9_000);
    room.run(100);
    room.cutPower(SITE);
    start(SITE);
    assertTime(SITE, 0);
  }

  @Test
  void oneWallClockThatWasSetWhileItsMachineWasOffIsOutvoted() {
    room.cut = true;
    room.cutPower(SITE);
    room.setWalls("a", 3_600_000);
    start(SITE);
    assertTime(SITE, 0);
  }

  @Test
  void oneMemberThatDidNotRebootOutranksTwoThatDid() {
    room.cut = true;
    room.kill("c");
    room.cutPower("ab");
    room.setWalls("ab", 14_000, 15_000);
    start(SITE);
    assertTime(SITE, 0);
  }

  @Test
  void aSiteWhoseMemoriesDisagreeSavesBehindAndKeepsNoneOfItsGuess() {
    room.cut = true;
    room.cutPower(SITE);
    room.setWalls(SITE, 8_000, 11_000, 16_000);
    for (int life = 0; life < 2; life++) {
      room.kill(SITE);
      start(SITE);
      assertThat(room.hosts(SITE)).extracting(Host::errorMs).containsOnly(6_000L);
      assertThat(room.hosts(SITE)).extracting(Host::savingErrorMs).containsOnly(-9_000L);
    }
    room.cut = false;
    room.run(SETTLE_MS);
    assertTime(ALL, 0);
  }

  @Test
  void aMemberWithAnEmptyDiskTakesTheOthersMemory() {
    room.cut = true;
    room.kill(SITE);
    room.host("a").disk = Optional.empty();
    start(SITE);
    assertTime(SITE, 0);
  }

  @Test
  void theTimeOutlivesALossOfAllPower() {
    room.setWalls(COORDINATORS, 9_000, 9_000, -4_000);
    room.run(100);
    room.cutPower(ALL);
    room.setWalls("xa", 20_000, -20_000);
    start(ALL);
    assertTime(ALL, 0);
  }

  @Test
  void aLeadGivesWayToASiteThatRemembersBetterEvenIfItHearsItLate() {
    room.kill(SITE);
    room.cutPower(COORDINATORS);
    room.setWalls(COORDINATORS, 9_000, 9_000, 9_000);
    start(COORDINATORS);
    start(SITE);
    assertTime(ALL, 0);
  }

  @Test
  void aMemoryOfAnEarlierFoundingYieldsToLiveNodesAndToTheMajority() {
    Optional<ClockMemory> oldOfA = room.host("a").disk;
    Optional<ClockMemory> oldOfX = room.host("x").disk;
    room.kill(ALL);
    room.hosts(ALL).forEach(host -> host.disk = Optional.empty());
    room.setWalls(COORDINATORS, 7_000, 7_000, 7_000);
    start(ALL);
    for (String restarted : new String[] {"ax", ALL}) {
      room.kill(restarted);
      room.host("a").disk = oldOfA;
      room.host("x").disk = oldOfX;
      start(restarted);
      assertTime(ALL, 7_000);
    }
  }

  @Test
  void aMemoryIsNotUsedUntilTheOthersHaveHadTimeToAnswer() {
    room.cut = true;
    room.kill(SITE);
    room.start(SITE);
    room.run(2_000);
    assertThat(room.hosts(SITE)).noneMatch(Host::isSet);
  }

  @Test
  void wallClocksThatFellBackToTheEpochLoseOnlyTheTimeSinceTheLastMemory() {
    room.cutPower(ALL);
    room.hosts(ALL).forEach(host -> host.wallErrorMs = -1_800_000_000_000L);
    start(ALL);
    assertThat(room.host("x").errorMs()).isBetween(-SETTLE_MS - 1_000, 0L);
    assertTime(ALL, room.host("x").errorMs());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneMemberOfASiteCannotMoveTheTimeOfCoordinatorsThatRestart(boolean rebooted) {
    room.host("a").lieMs = 100 * 86_400_000L;
    room.cutPower(rebooted ? COORDINATORS : "z");
    room.kill(COORDINATORS);
    start(COORDINATORS);
    assertTime(ALL, 0);
  }

  @Test
  void aMemberDoesNotSecondAFalseTimeThatItHasOnlyFromAnotherMember() {
    room.host("a").lieMs = 100 * 86_400_000L;
    room.cutPower(COORDINATORS);
    room.cutPower("b");
    start("b");
    start(COORDINATORS);
    assertTime(ALL, 0);
  }

  @Test
  void aProposalIsSettledEvenIfNoSiteAgreesOnTheTime() {
    room.cutPower("bc" + COORDINATORS);
    room.setWalls(COORDINATORS, 3_597_000, 3_600_000, 3_602_000);
    start(COORDINATORS);
    room.run(20_000);
    assertTime(COORDINATORS, 3_600_000);
  }

  @Test
  void aLeadWithAFastWallClockHearsTheOthersBeforeItProposes() {
    room.cutPower(ALL);
    room.setWalls("x", 7_200_000);
    room.start("x");
    room.run(1_000);
    start("yz");
    start(SITE);
    assertTime(ALL, 0);
  }

  @Test
  void aSiteThatBootsLaterWithRightWallClocksTakesBackTheCoordinatorsLeap() {
    room.cutPower(ALL);
    room.setWalls(COORDINATORS, 7_197_000, 7_200_000, 7_202_000);
    start(COORDINATORS);
    start(SITE);
    assertTime(ALL, 0);
  }

  @Test
  void aSiteSavesByNoTimeThatOnlyWallClocksVouchFor() {
    room.cut = true;
    room.cutPower(SITE);
    room.setWalls(SITE, 7_204_000, 7_205_000, 7_206_000);
    start(SITE);
    assertThat(room.hosts(SITE)).allMatch(host -> host.savingErrorMs() <= 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {220, 600, 1_500})
  void aClusterWithLongRoundTripsFoundsATime(long oneWayMs) {
    room.kill(ALL);
    room.hosts(ALL).forEach(host -> host.disk = Optional.empty());
    room.oneWayMs = oneWayMs;
    room.start(ALL);
    room.run(30_000);
    assertTime(ALL, room.host("x").errorMs());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberWhoseMachineWasFrozenCatchesUp(boolean cut) {
    room.run(SETTLE_MS);
    room.cut = cut;
    room.freeze("a", 20_000);
    room.runWithLog("b", 2_000);
    assertTime(ALL, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "y", "xy"})
  void coordinatorsWhoseMachinesWereFrozenCatchUp(String frozen) {
    room.run(SETTLE_MS);
    room.freeze(frozen, 20_000);
    room.run(2_000);
    assertTime(ALL, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "x, 20000, true",
    "y, 20000, true",
    "xy, 20000, true",
    "x, 290, true",
    "y, 290, true",
    "x, 20000, false"
  })
  void soDoThoseThatHearHeartbeats(String frozen, long spanMs, boolean timed) {
    room.hasHeartbeats = true;
    room.timesHeartbeats = timed;
    room.run(SETTLE_MS);
    room.freeze(frozen, spanMs);
    room.run(2_000);
    assertTime(COORDINATORS, 0);
  }

  @Test
  void coordinatorsWhoseHeartbeatsAgreeAskNobody() {
    room.hasHeartbeats = true;
    room.run(SETTLE_MS);
    room.pings = 0;
    room.run(30_000);
    assertThat(room.pings).isZero();
  }

  @Test
  void aMemberCatchesUpAllTheWayOverALongLine() {
    room.oneWayMs = 200;
    room.freeze("a", 20_000);
    room.runWithLog("b", 20_000);
    assertTime(ALL, 0);
  }

  @Test
  void aLogThatWasOnceAheadHidesNoLaterFreeze() {
    room.closeLog(9_000);
    room.run(20_000);
    room.freeze("a", 5_000);
    room.runWithLog("b", 2_000);
    assertTime(ALL, 0);
  }

  @Test
  void aLeaderThatClosesItsLogFarAheadCannotMoveTheTimeOfCoordinatorsThatReboot() {
    room.cutPower(COORDINATORS);
    room.closeLog(100 * 86_400_000L);
    room.run(SETTLE_MS);
    start(COORDINATORS);
    assertTime(COORDINATORS, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {SITE, COORDINATORS})
  void aFirstReadingThatWaitedDoesNotMoveNodesThatRememberTheTime(String restarted) {
    room.kill(restarted);
    room.hosts(restarted).forEach(host -> host.heldMs = 300);
    start(restarted);
    assertTime(ALL, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "a", SITE})
  void coordinatorsThatWereAllFrozenCatchUpWithASiteWhoeverChecksFirst(String checking) {
    room.run(SETTLE_MS);
    room.freeze(COORDINATORS, 20_000);
    room.hosts(checking).forEach(Host::doubt);
    room.run(SETTLE_MS);
    assertTime(ALL, 0);
  }

  /** A ping that waits for a busy lead reads a time that is ahead, and its sender leads next. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takeoversDoNotRatchetTheTimeForward(boolean restarts) {
    for (int turn = 1; turn <= 20; turn++) {
      String next = String.valueOf(COORDINATORS.charAt((turn + 1) % 3));
      room.host(next).heldMs = 50;
      room.handOver(String.valueOf(COORDINATORS.charAt(turn % 3)));
      if (restarts) {
        room.kill(next);
        room.start(next);
      }
      room.run(SETTLE_MS);
      room.host(next).heldMs = 0;
    }
    assertTime(COORDINATORS, 0);
  }

  @Test
  void aCoordinatorOnALongLineStillMendsASmallDrift() {
    room.oneWayMs = 70;
    room.kill("y");
    start("y");
    room.freeze("y", 40);
    room.run(31 * 60_000);
    assertTime(COORDINATORS, 0);
  }

  @Test
  void aCoordinatorWithoutAMemoryMendsAFirstReadingThatWaited() {
    room.oneWayMs = 40;
    room.kill("y");
    room.host("y").disk = Optional.empty();
    room.host("y").heldMs = 60;
    room.start("y");
    room.run(1_000);
    room.host("y").heldMs = 0;
    room.run(SETTLE_MS);
    assertTime(COORDINATORS, 0);
  }

  @Test
  void oneMemberCannotMoveRunningCoordinatorsThatCheckTheirTime() {
    room.host("a").lieMs = 100 * 86_400_000L;
    room.cut = true;
    room.closeLog(100 * 86_400_000L);
    room.run(SETTLE_MS);
    room.cut = false;
    room.hosts(COORDINATORS).forEach(Host::doubt);
    room.run(SETTLE_MS);
    assertTime(COORDINATORS, 0);
  }

  @Test
  void aSiteThatRebootsWithRightWallClocksTakesNoEventsFromTheFuture() {
    room.cut = true;
    room.cutPower(SITE);
    room.run(120_000);
    start(SITE);
    assertThat(room.hosts(SITE)).extracting(Host::latestErrorMs).containsOnly(0L);
  }

  @ParameterizedTest
  @ValueSource(longs = {-100_000, -7_200_000})
  void aSiteThatRebootsWithSlowWallClocksStillTakesEventsOfThePresent(long errorMs) {
    room.cut = true;
    room.cutPower(SITE);
    room.run(120_000);
    room.setWalls(SITE, errorMs, errorMs, errorMs < -120_000 ? errorMs : 6_000);
    start(SITE);
    assertThat(room.hosts(SITE)).allMatch(host -> host.latestErrorMs() >= 0);
  }

  /** No node can tell this from wall clocks that were all set, which must not move the time. */
  @Test
  @ExpectedToFail(
      value = "Cluster time stays behind after all machines were frozen at once",
      withExceptions = KnownBug.class)
  void theTimeCatchesUpAfterAllMachinesWereFrozen() {
    room.freeze(ALL, 20_000);
    room.run(SETTLE_MS);

    long errorMs = room.hosts(ALL).get(0).errorMs();
    assertTime(ALL, errorMs);
    assertThat(errorMs).isBetween(-20_000L, 0L);
    KnownBug.breaks(() -> assertThat(errorMs).isZero());
  }

  private void start(String names) {
    room.start(names);
    room.run(SETTLE_MS);
  }

  private void assertTime(String names, long errorMs) {
    assertThat(room.hosts(names)).allMatch(Host::isSet);
    assertThat(room.hosts(names)).extracting(Host::errorMs).containsOnly(errorMs);
    assertThat(room.hosts(names)).extracting(Host::savingErrorMs).containsOnly(errorMs);
  }
}
