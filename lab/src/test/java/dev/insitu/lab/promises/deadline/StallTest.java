package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.message.Message;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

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
