package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.MembershipChanges;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators come and go while a phone is matched every 100 ms. Each match needs two sites. */
@ParameterizedClass(name = "with a standby: {0}")
@ValueSource(booleans = {false, true})
class MembershipTest {
  private final Stage stage;
  private final MembershipChanges changes;

  /** The lead of the team that is active at first. With a standby, each change in it demotes it. */
  private final CoordinatorMachine first;

  private final List<Message> wideArea = new ArrayList<>();
  private int phones;

  MembershipTest(boolean hasStandby) {
    stage = new Stage(Stage.RULES, 2, world -> world.hasStandby = hasStandby);
    changes = new MembershipChanges(stage.world, new SplittableRandom(1), line -> {});
    first = stage.active();
  }

  @BeforeEach
  void begin() {
    match(10_000);
    stage.world.fabric.tap((atMs, from, to, message) -> wideArea.add(message));
  }

  @Test
  void aNewMemberTakesItsShareAndNoOtherShardMoves() {
    List<String> before = owners();
    CoordinatorMachine added = changes.add(stage.active().location, any -> true);
    match(15_000);
    assertThat(Long.bitCount(added.coordinator().heldShards())).isBetween(21, 22);
    assertThat(added.coordinator().isActive()).isEqualTo(!stage.world.hasStandby);
    assertOnlyMoved(before, owners(), added.name);
    assertOnTimeFromACheckpoint();
  }

  @Test
  void aDrainedMemberHandsOverAndItsSeatIsUsedAgain() {
    changes.add(stage.active().location, any -> true);
    match(15_000);
    List<String> before = owners();
    String leaving = stage.world.topology.teamOf(first.name).members().get(1);
    changes.remove(leaving, () -> {});
    match(20_000);
    assertThat(stage.world.machine(leaving).isUp()).isFalse();
    assertOnlyMoved(owners(), before, leaving);

    CoordinatorMachine next = changes.add(first.location, any -> true);
    match(15_000);
    assertThat(owners())
        .isEqualTo(before.stream().map(it -> it.replace(leaving, next.name)).toList());
    assertOnTimeFromACheckpoint();
  }

  @Test
  void sitesThatNeverHearOfANewGatewayAreReachedByADetour() {
    changes.remove(stage.world.topology.teamOf(stage.active().name).members().get(1), () -> {});
    match(20_000);
    assertThat(stage.world.coordinators).filteredOn(Machine::isUp).hasSize(5);
    changes.add(stage.active().location, CoordinatorMachine.class::isInstance);
    match(15_000);
    assertThat(wideArea).anyMatch(Message.Relay.class::isInstance);
    assertOnTimeFromACheckpoint();
  }

  @Test
  void otherLocationsThatNeverHearOfANewMemberDoNoHarm() {
    String active = stage.active().location;
    changes.add(
        active, machine -> machine instanceof SiteMachine || machine.location.equals(active));
    match(30_000);
    assertOnTimeFromACheckpoint();
  }

  @Test
  void neighboursThatNeverHearOfANewMemberCostNoAlert() {
    String active = stage.active().location;
    changes.add(active, machine -> !machine.location.equals(active));
    match(30_000);
    assertOnTime();
  }

  @Test
  void membersThatAreListedAndNeverStartedAreNoLoss() {
    String active = stage.active().location;
    Topology later = stage.world.topology;
    for (int i = 0; i < 9; i++) {
      later = later.adding("listed " + i, later.teams().get(i % 3).name());
      stage.world.addCoordinator("listed " + i, later);
    }
    for (Machine machine : stage.world.machines()) {
      machine.relist(later);
    }
    match(10_000);
    assertThat(stage.active().location).isEqualTo(active);
    assertOnTimeFromACheckpoint();
  }

  @Test
  void aDeathMovesOnlyTheDeadMembersShardsAndFetchesNothing() {
    changes.add(stage.active().location, any -> true);
    match(15_000);
    stage.save("s0", List.of("halfway"), 1, stage.active().nowMs());
    stage.pass(5_000);
    List<String> before = owners();
    String dead = before.get(Shards.of("halfway"));
    stage.world.machine(dead).kill();
    stage.pass(5_000);
    assertOnlyMoved(owners(), before, dead);

    stage.save("s1", List.of("halfway"), 1, stage.active().nowMs());
    phones++;
    assertOnTimeFromACheckpoint();
  }

  @Test
  void aLocationThatLosesTwoMembersAtOnceYieldsToAnother() {
    String active = stage.active().location;
    changes.add(active, any -> true);
    match(20_000);
    stage.world.coordinators.stream()
        .filter(it -> it.location.equals(active))
        .forEach(Machine::kill);
    match(10_000);
    assertThat(stage.active().location).isNotEqualTo(active);
    assertOnTime();
  }

  private void match(long spanMs) {
    for (long ms = 0; ms < spanMs; ms += 100, phones++) {
      long nowMs = stage.world.sites.get("s0").get(0).nowMs();
      stage.save("s" + phones % 3, List.of("+" + phones), 1, nowMs);
      stage.save("s" + (phones + 1) % 3, List.of("+" + phones), 1, nowMs);
      stage.pass(100);
    }
  }

  private List<String> owners() {
    return stage.world.coordinators.stream()
        .filter(machine -> machine.isUp() && machine.location.equals(first.location))
        .map(machine -> machine.coordinator().liveness().view().work().owners())
        .findFirst()
        .orElseThrow();
  }

  private static void assertOnlyMoved(List<String> without, List<String> with, String member) {
    assertThat(without).doesNotContain(member, "");
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      assertThat(with.get(shard)).isIn(without.get(shard), member);
    }
  }

  private void assertOnTimeFromACheckpoint() {
    assertOnTime();
    for (Message sent : wideArea) {
      Message message = sent instanceof Message.Relay relay ? relay.message() : sent;
      if (message instanceof Message.Scan scan) {
        assertThat(scan.sinceBeat()).isNotEqualTo(Message.Scan.EVERYTHING);
      } else if (message instanceof Message.Heartbeat heartbeat) {
        assertThat(heartbeat.members().get(0).fit())
            .as("a member speaks before it is fit")
            .isTrue();
      } else if (message instanceof Message.Requests requests) {
        assertThat(requests.requests()).noneMatch(Request.Fetch.class::isInstance);
      }
    }
  }

  private void assertOnTime() {
    stage.pass(2_000);
    assertThat(stage.alerts())
        .hasSize(phones)
        .allSatisfy(
            alert -> {
              assertThat(alert.unheard()).isEmpty();
              assertThat(stage.servedMs(alert) - alert.endMs()).isLessThan(2_000);
            });
  }
}
