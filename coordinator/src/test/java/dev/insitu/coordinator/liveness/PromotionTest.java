package dev.insitu.coordinator.liveness;

import static dev.insitu.coordinator.liveness.Teams.LOAD_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.liveness.StandbyStatus.State;
import dev.insitu.protocol.cluster.Timeouts;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who is the standby, and when it is promoted. Team a starts as the active one. */
class PromotionTest {
  private static final long SETTLED_MS = 4 * LOAD_MS;

  /** The session timeout, a heartbeat's way, and a few polls. */
  private static final long PROMOTED_MS = 550;

  private Teams teams = new Teams(3, 3, true);

  @ParameterizedTest
  @CsvSource({"3, 3", "3, 1", "2, 3", "2, 2", "5, 2"})
  void theNextTeamBecomesTheStandbyAndNoCopyMovesTheWork(int count, int size) {
    teams = new Teams(count, size, true);
    teams.pass(3 * Timeouts.LONG_OUTAGE_MS);
    assertSettled("b", "a");
    assertThat(teams.tracker("b0").standby().behindMs()).isEqualTo(500);
  }

  @ParameterizedTest
  @CsvSource({"3, a0", "3, a1", "3, a2", "2, a0", "2, a2", "5, a1"})
  void aDeathPromotesTheStandbyAndTheSurvivorsKeepTheirShards(int count, String victim) {
    teams = new Teams(count, 3, true);
    teams.kill(victim);
    teams.pass(PROMOTED_MS);
    assertThat(teams.turns).containsExactly("a", "b");

    teams.pass(LOAD_MS / 2);
    assertThat(teams.tracker("b0").standby().shards()).isBetween(42, 43);
    teams.pass(SETTLED_MS);
    teams.start(victim);
    teams.pass(SETTLED_MS);
    assertSettled("a", "a", "b");
    assertThat(teams.loads).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theStandbySucceedsALostLocationThoughAnotherIsNextInTurn(int size) {
    teams = new Teams(3, size, true);
    List<String> second = teams.topology.teams().get(1).members();
    teams.kill("b");
    teams.pass(SETTLED_MS);
    second.forEach(teams::start);
    teams.pass(SETTLED_MS);
    assertSettled("c", "a");

    teams.kill("a");
    teams.pass(PROMOTED_MS);
    assertThat(teams.turns).containsExactly("a", "c");
    teams.pass(SETTLED_MS);
    assertSettled("b", "a", "c");
    assertThat(teams.loads).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a0", "a2", "a"})
  void earlierStallsDoNotPutAPromotionOff(String victims) {
    stall(teams.topology.coordinators(), 220);
    assertThat(teams.tracker("a1").view().slackMs()).isEqualTo(Timeouts.SESSION_TIMEOUT_MS);
    List<String> lost = new ArrayList<>();
    teams.tracker("b0").onLostMember(lost::add);

    teams.kill(victims);
    teams.pass(400);
    assertThat(teams.turns).containsExactly("a", "b");
    assertThat(lost).isNotEmpty().allMatch(member -> member.startsWith(victims));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a0", "a2", "b0", "c0"})
  void aMembersStallOfAQuarterSecondMovesNothing(String member) {
    for (int phaseMs = 0; phaseMs < Timeouts.HEARTBEAT_INTERVAL_MS; phaseMs += 10) {
      stall(List.of(member), 240);
      teams.pass(10_000 + phaseMs);
    }
    assertSettled("b", "a");
  }

  @Test
  void aThirdTeamThatIsShortOfCoresVotesInTime() {
    for (int stall = 0; stall < 10; stall++) {
      stall(List.of("c0", "c1", "c2"), 400);
    }
    assertThat(teams.tracker("c0").view().slackMs()).isGreaterThan(1_000);
    teams.kill("a");
    teams.pass(400);
    assertThat(teams.turns).containsExactly("a", "b");
  }

  @Test
  void aTeamThatIsShortOfCoresKeepsItsSlack() {
    for (int stall = 0; stall < 30; stall++) {
      stall(List.of("a1"), stall < 10 ? 240 : 500);
    }
    assertThat(teams.turns).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a0", "a2"})
  void theSurvivorsBeginNoLoadBeforeTheyHearOfThePromotion(String victim) {
    long owned = teams.tracker("a1").view().assignment().owned();
    teams.kill(victim);
    for (int step = 0; step < 100; step++) {
      teams.pass(10);
      assertThat(teams.tracker("a1").view().assignment().owned() & ~owned).isZero();
    }
    assertThat(teams.turns).containsExactly("a", "b");
  }

  @Test
  void aPromotedTeamFeedsNoEmptyStandbyWhileItCatchesUp() {
    teams = new Teams(3, 1, true);
    teams.kill("a");
    teams.pass(Timeouts.SPARED_MS);
    assertThat(teams.turns).containsExactly("a", "b");
    assertThat(teams.tracker("c0").view().isStandby()).isFalse();
    teams.pass(SETTLED_MS);
    assertSettled("c", "a", "b");
  }

  private void stall(List<String> members, long stallMs) {
    teams.paused.addAll(members);
    teams.pass(stallMs);
    teams.paused.clear();
    teams.pass(300);
  }

  @Test
  void bothEndsOfAPromotionSayWhy() {
    List<String> told = new ArrayList<>();
    teams.tracker("a1").onMove(told::add);
    teams.tracker("b0").onMove(told::add);
    stall(List.of("a1"), 1_500);
    assertThat(told)
        .containsExactly(
            "This team takes over from a, whose members were {a0=22 shards, a1=silent, a2=21 shards}",
            "This coordinator has stood still, and joins anew");
  }

  @Test
  void aPauseMovesTheWorkOnce() {
    teams.paused.add("a1");
    teams.pass(1_500);
    teams.paused.clear();
    teams.pass(SETTLED_MS);
    assertSettled("a", "a", "b");
    assertThat(teams.loads).isZero();
  }

  @Test
  void whatHasQueuedUpDuringALeadsPauseMisleadsNoTeammate() {
    teams.paused.add("a0");
    teams.pass(1_500);
    teams.paused.clear();
    for (int step = 0; step < 40; step++) {
      teams.pass(10);
      assertThat(teams.tracker("a1").standby().active()).isEqualTo("b");
      assertThat(teams.tracker("a1").view().standby().members()).containsExactly("a1", "a2");
    }
  }

  @Test
  void membersThatFallBehindWithTheLogWheneverTheyAreActiveMoveTheWorkOnceAMinute() {
    teams.pass(Timeouts.LONG_OUTAGE_MS);
    teams.behind = node -> node.matches(teams.turns.get(teams.turns.size() - 1) + "[12]");
    teams.pass(PROMOTED_MS);
    assertThat(teams.turns).containsExactly("a", "b");
    teams.pass(25_000);
    teams.behind = node -> false;
    teams.pass(1_000);
    assertSettled("a", "a", "b");
    assertThat(teams.loads).isZero();
  }

  @Test
  void membersThatAreBehindWithTheLogGiveWayToNoColdTeamAndVouchForNothingNew() {
    teams = new Teams(3, 3, false);
    teams.pass(Timeouts.LONG_OUTAGE_MS);
    long beat = teams.topology.beatOf(teams.nowMs);
    teams.behind = node -> node.matches("a[12]");
    teams.pass(10_000);
    assertThat(teams.turns).containsExactly("a");
    assertThat(teams.loads).isZero();
    assertThat(teams.tracker("c0").view().heardBeat()).isLessThan(beat);
  }

  @Test
  void aMemberThatStartsDoesNotJoinWhileItIsBehindWithTheLog() {
    teams.behind = "b1"::equals;
    teams.start("b1");
    teams.pass(2_000);
    assertThat(teams.tracker("b1").isFit()).isFalse();
  }

  @Test
  void aBrokenLinkBetweenTeammatesMovesTheWorkOnce() {
    teams.loses = (from, to) -> (from + to).matches("a1a2|a2a1");
    teams.pass(SETTLED_MS);
    teams.loses = (from, to) -> false;
    teams.pass(SETTLED_MS);
    assertSettled("a", "a", "b");
    assertThat(teams.loads).isZero();
  }

  @Test
  void aStandbyThatIsCopyingIsNotPromotedAndOnlyTheDeadMembersShardsMove() {
    teams.kill("b1");
    teams.pass(1_000);
    assertThat(teams.tracker("a0").standby().state()).isEqualTo(State.COPYING);
    teams.starved.addAll(List.of("b0", "b2"));
    teams.kill("a1");
    teams.pass(LOAD_MS + 1_000);
    teams.starved.clear();
    teams.pass(SETTLED_MS);
    assertSettled("b", "a");
    assertThat(teams.loads).isEqualTo(2);
  }

  @Test
  void aStandbyThatIsBehindIsPromotedOnlyOnceItHasCaughtUp() {
    teams.lagMs = 20_000;
    teams.pass(200);
    assertThat(teams.tracker("c0").standby().detail()).contains("20,000 ms behind");
    teams.kill("a1");
    teams.pass(LOAD_MS / 2);
    assertThat(teams.turns).containsExactly("a");

    teams.lagMs = 600;
    teams.pass(SETTLED_MS);
    assertSettled("a", "a", "b");
  }

  @Test
  void aSiteThatHoldsBothTeamsUpMakesNoStandbyCold() {
    for (; teams.sitesLagMs < 20_000; teams.sitesLagMs += 100) {
      teams.pass(100);
    }
    teams.kill("a1");
    teams.pass(PROMOTED_MS);
    assertThat(teams.turns).containsExactly("a", "b");
  }

  @Test
  void aMemberThatReturnsToTheActiveTeamMakesNothingCold() {
    teams.kill("a1");
    teams.pass(SETTLED_MS);
    teams.kill("b1");
    teams.pass(SETTLED_MS);
    teams.start("a1");
    teams.pass(SETTLED_MS);
    assertSettled("a", "a", "b", "a", "b");
    assertThat(teams.loads).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a0", "a2", "b1", "c2"})
  void anyCoordinatorCanAskForOneHandover(String asker) {
    LivenessTracker tracker = teams.tracker(asker);
    tracker.askHandover(tracker.view().assignment().epoch(), teams.nowMs);
    teams.pass(PROMOTED_MS);
    assertSettled("a", "a", "b");
    teams.pass(SETTLED_MS);
    assertSettled("a", "a", "b");
  }

  @Test
  void aRequestThatFindsNoWarmStandbyLapses() {
    teams.lagMs = 20_000;
    teams.pass(200);
    teams.tracker("a0").askHandover(teams.tracker("a0").view().assignment().epoch(), teams.nowMs);
    teams.pass(Timeouts.HANDOVER_MS + 200);
    teams.lagMs = 600;
    teams.pass(SETTLED_MS);
    assertSettled("b", "a");
  }

  @ParameterizedTest
  @CsvSource({"1, c", "3, a"})
  void aMemberThatIsToStopHandsOverFirst(int size, String nextStandby) {
    teams = new Teams(3, size, true);
    teams.tracker("a0").leave();
    teams.pass(Timeouts.ROUND_TRIP_MS);
    assertThat(teams.tracker("a0").view().assignment().active()).isFalse();
    teams.kill("a0");
    teams.pass(SETTLED_MS);
    assertSettled(nextStandby, "a", "b");
    assertThat(teams.loads).isZero();
  }

  @Test
  void aStandbyThatHasLostTwoMembersGivesWayToASoundTeam() {
    teams.kill("b1");
    teams.kill("b2");
    teams.pass(SETTLED_MS);
    assertSettled("c", "a");
  }

  @Test
  void aShortHandedStandbyIsNotPromotedOnlyToYieldAgain() {
    teams = new Teams(2, 3, true);
    teams.kill("b1");
    teams.kill("b2");
    teams.pass(SETTLED_MS);
    teams.kill("a2");
    teams.pass(SETTLED_MS);
    assertThat(teams.turns).containsExactly("a");
    assertThat(teams.tracker("a0").standby().state()).isEqualTo(State.SHORT_HANDED);
  }

  @ParameterizedTest
  @CsvSource({"3, 1, c0, false", "3, 3, c0, false", "3, 3, c1, true", "5, 1, d0, true"})
  void aStandbyWouldTakeOverOnlyIfTheLogOutlivesTheActiveTeam(
      int count, int size, String victim, boolean would) {
    teams = new Teams(count, size, true);
    teams.kill(victim);
    teams.pass(Timeouts.LONG_OUTAGE_MS);
    for (String asked : List.of("a0", "b0")) {
      assertThat(teams.tracker(asked).standby().word()).isEqualTo(would ? "warm" : "short_handed");
      assertThat(teams.tracker(asked).standby().isWarm()).isTrue();
    }

    teams.start(victim);
    teams.pass(Timeouts.LONG_OUTAGE_MS);
    assertThat(teams.tracker("a0").standby().wouldTakeOver()).isTrue();
  }

  @Test
  void aStandbyThatNeverGetsWarmIsReplaced() {
    teams.starved.addAll(List.of("b0", "b1", "b2"));
    teams.start("b1");
    teams.pass(Timeouts.LONG_OUTAGE_MS);
    assertThat(teams.tracker("a0").standby().team()).isEqualTo("b");
    teams.pass(SETTLED_MS);
    assertSettled("c", "a");
  }

  @ParameterizedTest
  @CsvSource({"100, b", "2, c"})
  void aStandbyWithoutANewShardStaysForAsLongAsItsCopiesGetFurther(int pieces, String standby) {
    teams = new Teams(3, 1, true);
    teams.starved.add("b0");
    teams.running.get("b0").held = 0;
    for (int step = 0; step < 10; step++) {
      teams.tracker("a0").reportCopyQuestion(step % pieces);
      teams.pass(10_000);
    }
    assertThat(teams.tracker("a0").standby().team()).isEqualTo(standby);
  }

  @Test
  void aColdLoadFeedsNoStandbyUntilItHasEnded() {
    teams.topology.coordinators().forEach(teams::start);
    teams.pass(LOAD_MS);
    assertThat(teams.tracker("a0").view().assignment().active()).isTrue();
    assertThat(teams.tracker("a0").view().standby().isServing()).isFalse();
    teams.pass(SETTLED_MS);
    assertSettled("b", "a", "a");
  }

  @Test
  void aTeamThatHasKeptSomeShardsStaysTheStandbyThroughAColdLoad() {
    teams = new Teams(3, 1, true);
    teams.starved.addAll(List.of("b0", "c0"));
    teams.running.get("b0").held = 0;
    teams.pass(1_000);
    teams.kill("a");
    teams.pass(1_000);
    assertThat(teams.turns).containsExactly("a", "b");
    teams.running.get("c0").kept = 0xffff;
    teams.pass(HeartbeatTable.IDLE_TIMEOUT_MS);
    for (int step = 0; step < 100; step++) {
      teams.pass(20);
      assertThat(teams.tracker("b0").standby().detail()).contains("at c", "16 of 64");
    }
  }

  @Test
  void aLostStandbyIsNotShownAsWarm() {
    teams = new Teams(2, 3, true);
    teams.kill("b");
    teams.pass(HeartbeatTable.IDLE_TIMEOUT_MS + 200);
    assertThat(teams.tracker("a0").standby().state()).isEqualTo(State.MISSING);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "3, false"})
  void withoutAStandbyOnlyTheDeadMembersShardsMove(int count, boolean isWanted) {
    teams = new Teams(count, 3, isWanted);
    teams.kill("a1");
    teams.pass(SETTLED_MS);
    assertThat(teams.turns).containsExactly("a");
    assertThat(teams.loads).isEqualTo(2);
    assertThat(teams.tracker("a0").standby().state()).isEqualTo(State.OFF);
  }

  @Test
  void afterAnyFaultsAllAgreeOnAWarmStandbyAndTheWorkHasMovedAtMostOnceForEach() {
    IntStream.range(0, 12).forEach(seed -> suffer(new Random(seed)));
  }

  private void suffer(Random random) {
    teams = new Teams(2 + random.nextInt(2), 2 + random.nextInt(2), true);
    List<String> all = teams.topology.coordinators();
    int changes = 12;
    for (int change = 0; change < changes; change++) {
      String node = all.get(random.nextInt(all.size()));
      if (!teams.running.containsKey(node)) {
        teams.start(node);
      } else if (!teams.paused.remove(node)) {
        if (random.nextBoolean()) {
          teams.kill(node);
        } else {
          teams.paused.add(node);
        }
      }
      teams.pass(random.nextInt(random.nextBoolean() ? 600 : 6_000));
    }
    assertThat(teams.turns.size() - 1).isLessThanOrEqualTo(changes);
    teams.paused.clear();
    all.stream().filter(node -> !teams.running.containsKey(node)).forEach(teams::start);
    teams.pass(SETTLED_MS);
    String[] turns = teams.turns.toArray(String[]::new);
    teams.pass(SETTLED_MS);
    assertSettled(teams.tracker("a0").standby().team(), turns);
  }

  private void assertSettled(String standby, String... turns) {
    assertThat(teams.turns).containsExactly(turns);
    assertThat(teams.running)
        .allSatisfy(
            (node, member) -> {
              StandbyStatus status = member.tracker.standby();
              assertThat(status.active()).isEqualTo(turns[turns.length - 1]);
              assertThat(status.team()).isEqualTo(standby);
              assertThat(status.state()).isEqualTo(State.WARM);
              assertThat(member.tracker.view().isStandby()).isEqualTo(node.startsWith(standby));
            });
  }
}
