package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.testing.KnownBug;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Coordinators that are short of processor time must not take each other for dead. */
class StallTest {
  private static final long STALL_MS = 500;
  private static final long BETWEEN_STALLS_MS = 400;
  private static final long STEP_MS = 20;

  private final Stage stage = new Stage(Stage.RULES);
  private final Set<String> judges = new HashSet<>();

  @Test
  void aJudgeThatStallsAgainAndAgainKeepsItsRole() {
    stallWhoeverJudges(12);
    judges.clear();
    stallWhoeverJudges(30);
    assertThat(judges).hasSize(1);

    stage.call("s0", 2, 0.9);
    stallWhoeverJudges(2);
    assertThat(stage.alerts()).singleElement().matches(alert -> alert.unheard().isEmpty());
  }

  @Test
  void shortWaitsForACoreMoveNoRoleAndDelayNoAlert() {
    matchOnABusyMachine(200);

    assertThat(judges).hasSize(1);
    assertThat(stage.alerts())
        .allMatch(alert -> stage.servedMs(alert) - alert.endMs() <= Timeouts.ALERT_DEADLINE_MS)
        .allMatch(alert -> alert.unheard().isEmpty());
  }

  @Test
  void aCoordinatorWhoseStallsGrowKeepsItsRoleAndIsStillReplacedInTime() {
    stage.pass(10_000);
    CoordinatorMachine busy = stage.active();
    Random random = new Random(1);
    for (int stall = 0; stall < 40; stall++) {
      busy.pause();
      watch(200 + (stall == 0 ? 0 : random.nextInt(400)));
      busy.resume();
      watch(500 + random.nextInt(25_000));
    }

    assertThat(judges).containsExactly(busy.name);
    assertTakeoverIsPrompt();
  }

  @Test
  void aCoordinatorThatIsOnlyBusyKeepsItsRoleFromTheFirstStall() {
    matchOnABusyMachine(600);

    assertThat(judges).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "It looks like a death, and the deadline leaves no time to wait for its end.",
      withExceptions = KnownBug.class)
  void soDoesOneWhoseVeryFirstStallIsLong() {
    stage.pass(10_000);
    CoordinatorMachine busy = stage.active();
    judges.add(busy.name);
    busy.pause();
    watch(600);
    busy.resume();
    watch(2_000);

    KnownBug.breaks(() -> assertThat(judges).hasSize(1));
  }

  @Test
  void onePauseDoesNotDelayALaterTakeover() {
    stage.pass(10_000);
    stage.world.coordinators.forEach(Machine::pause);
    stage.pass(5_000);
    stage.world.coordinators.forEach(Machine::resume);
    stage.pass(3_000);
    assertTakeoverIsPrompt();
  }

  @Test
  void takeoversArePromptAgainAMinuteAfterTheStalls() {
    stallWhoeverJudges(40);
    stage.pass(60_000);
    assertTakeoverIsPrompt();
  }

  @Test
  void onePauseThatManyTeammatesShareCountsOnce() {
    Stage teams = new Stage(Stage.RULES, 10);
    teams.pass(10_000);
    List<CoordinatorMachine> teammates =
        teams.world.coordinators.stream()
            .filter(machine -> machine.coordinator().isActive())
            .skip(1)
            .toList();
    Set<Long> slacksMs = new HashSet<>();
    teams.world.fabric.tap(
        (atMs, from, to, message) -> {
          if (message instanceof Message.Heartbeat heartbeat) {
            heartbeat.members().forEach(member -> slacksMs.add(member.slackMs()));
          }
        });
    teammates.forEach(Machine::pause);
    teams.pass(1_000);
    for (CoordinatorMachine teammate : teammates) {
      teammate.resume();
      teams.pass(30);
    }
    teams.pass(3_000);
    assertThat(slacksMs).isNotEmpty().allMatch(slackMs -> slackMs <= 9 * 30);
  }

  @Test
  void aCoordinatorThatResumesDoesNotAnswerTheReportsThatQueuedUp() {
    stage.pass(10_000);
    CoordinatorMachine paused = stage.active();
    // The site does not learn of the next gateway, and goes on reporting to this one.
    stage.world.topology.teams().forEach(team -> stage.world.fabric.cut(team.name(), "s0"));
    paused.pause();
    stage.pass(60_000);
    stage.world.topology.teams().forEach(team -> stage.world.fabric.heal(team.name(), "s0"));
    stage.pass(5_000);
    List<Message> sent = new ArrayList<>();
    stage.world.fabric.tap(
        (atMs, from, to, message) -> {
          if (from.equals(paused.name) && to.startsWith("s0")) {
            sent.add(message);
          }
        });

    paused.resume();
    stage.pass(1_000);

    assertThat(sent).allMatch(Message.Pong.class::isInstance);
  }

  private void assertTakeoverIsPrompt() {
    stage.active().kill();
    stage.call("s0", 2, 0.9);
    stage.pass(2_000);
    assertThat(stage.alerts()).hasSize(1);
  }

  /**
   * Plants a match a second while each coordinator in turn is busy for 3 s. It then runs for only
   * 100 ms at a time, and in between all its threads wait for a core. However the roles move, each
   * match must be alerted once.
   */
  private void matchOnABusyMachine(int longestWaitMs) {
    stage.pass(10_000);
    judges.add(stage.active().name);
    Random random = new Random(1);
    List<String> phones = new ArrayList<>();
    for (int second = 0; second < 21; second++) {
      if (second % 7 == 0) {
        starve(stage.world.coordinators.get(second / 7), longestWaitMs, random);
      }
      String phone = "+" + second;
      phones.add(phone);
      for (String site : List.of("s0", "s1")) {
        stage.save(site, List.of(phone), 0.9, stage.world.sites.get(site).get(0).nowMs());
      }
      watch(1_000);
    }
    watch(10_000);

    assertThat(stage.alerts())
        .filteredOn(alert -> !alert.revision())
        .map(Command.Alert::key)
        .containsExactlyInAnyOrderElementsOf(phones);
    assertThat(stage.gaps()).isEmpty();
  }

  private void starve(Machine machine, int longestWaitMs, Random random) {
    for (long atMs = random.nextInt(100); atMs < 3_000; atMs += 100) {
      stage.world.timeline.after(atMs, machine::pause);
      atMs += 1 + random.nextInt(longestWaitMs);
      stage.world.timeline.after(atMs, machine::resume);
    }
  }

  private void stallWhoeverJudges(int times) {
    for (int stall = 0; stall < times; stall++) {
      CoordinatorMachine judge = stage.active();
      judge.pause();
      watch(STALL_MS);
      judge.resume();
      watch(BETWEEN_STALLS_MS);
    }
  }

  private void watch(long spanMs) {
    for (long passedMs = 0; passedMs < spanMs; passedMs += STEP_MS) {
      stage.pass(STEP_MS);
      stage.world.coordinators.stream()
          .filter(machine -> machine.coordinator().isActive())
          .forEach(machine -> judges.add(machine.name));
    }
  }
}
