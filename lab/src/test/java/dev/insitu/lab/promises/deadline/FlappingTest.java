package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** While the log is slow, one stall leads to no further takeover and makes no team cold. */
class FlappingTest {
  private static final int SITES = 12;

  private final Stage stage = new Stage(SITES, Stage.RULES, 3, Plan.ADAPTIVE, null, world -> {});
  private final Random random = new Random(4);
  private final List<String> takeovers = new ArrayList<>();
  private final List<String> called = new ArrayList<>();
  private final List<String> losses = new ArrayList<>();
  private int distantQuestions;

  @BeforeEach
  void warmUpAndSlowTheLog() {
    stage.pass(10_000);
    assertThat(isWarm()).isTrue();
    for (CoordinatorMachine machine : stage.world.coordinators) {
      machine.coordinator().onLostShards(losses::add);
      machine
          .coordinator()
          .liveness()
          .onMove(why -> takeovers.addAll(why.contains("takes over") ? List.of(why) : List.of()));
    }
    stage.world.listener =
        (to, from, message) -> {
          if (message instanceof Message.Envelope it
              && it.body().hasCopyQuestion()
              && !stage.world.machine(from).location.equals(to.location)) {
            distantQuestions++;
          }
        };
    stage.world.alertLog.slowMs = 2_000;
    makeCalls(1_000);
  }

  @Test
  void eachPauseOfTheActiveLeadMovesTheWorkOnce() {
    for (int pauses = 1; pauses <= 6; pauses++) {
      CoordinatorMachine lead = stage.active();
      lead.pause();
      makeCalls(650 + 50 * pauses);
      lead.resume();
      makeCalls(1_900);
      assertThat(takeovers).hasSize(pauses);
    }
    assertThat(distantQuestions).isZero();
    assertAllIsKnown();
  }

  /** The gateway's teammates take its sites over, and have not kept what it had yet to relay. */
  @Test
  void aGatewaysPauseThatFindsNoWarmStandbyCostsThatNoCopy() {
    CoordinatorMachine lead = stage.active();
    stage.world.fabric.lose((to, message) -> message instanceof Message.Fed);
    makeCalls(6_000);
    assertThat(isWarm()).isFalse();
    lead.pause();
    makeCalls(900);
    stage.world.fabric.lose((to, message) -> false);
    lead.resume();
    makeCalls(6_000);

    assertThat(losses).isEmpty();
    assertThat(isWarm()).isTrue();
    assertThat(distantQuestions).isZero();
    assertAllIsKnown();
  }

  /** Each phone makes one call, which a second would make a match. */
  private void makeCalls(long spanMs) {
    for (long passedMs = 0; passedMs < spanMs; passedMs += 50) {
      String site = "s" + random.nextInt(SITES);
      List<String> phones =
          IntStream.range(0, 3).mapToObj(it -> "+" + (called.size() + it)).toList();
      called.addAll(phones);
      stage.save(site, phones, 0.9, stage.world.sites.get(site).get(0).nowMs());
      stage.pass(50);
    }
  }

  private boolean isWarm() {
    return stage.active().coordinator().liveness().standby().isWarm();
  }

  private void assertAllIsKnown() {
    stage.world.alertLog.slowMs = 0;
    stage.pass(3_000);
    String team = stage.active().location;
    stage.world.coordinators.stream()
        .filter(it -> it.location.equals(team))
        .forEach(CoordinatorMachine::kill);
    stage.save("s0", called, 0.9, stage.world.sites.get("s0").get(0).nowMs());
    stage.pass(2_000);
    assertThat(stage.alerts().stream().map(Command.Alert::key))
        .containsExactlyInAnyOrderElementsOf(called);
  }
}
