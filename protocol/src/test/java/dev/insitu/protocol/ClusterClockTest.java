package dev.insitu.protocol;

import static dev.insitu.protocol.ClockRoom.ALL;
import static dev.insitu.protocol.ClockRoom.COORDINATORS;
import static dev.insitu.protocol.ClockRoom.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.ClockRoom.Host;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
