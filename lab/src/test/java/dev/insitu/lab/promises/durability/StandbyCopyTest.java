package dev.insitu.lab.promises.durability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.coordinator.copy.Holdings;
import dev.insitu.coordinator.ingress.Sieve;
import dev.insitu.coordinator.shard.ShardBatch;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.World;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A standby gets what it lacks from the active team, and nothing from the sites. */
class StandbyCopyTest {
  private static final List<String> SITES = List.of("s0", "s1", "s2");

  private Stage stage;
  private long restatements;
  private final Map<String, Long> copiedShards = new TreeMap<>();

  private void begin(String rules, int teamSize, Consumer<World> settings) {
    stage = new Stage(rules, teamSize, settings);
    stage.world.listener =
        (to, from, message) -> {
          if (message instanceof Message.Restatements it
              && !it.page().equals(Message.Scan.Page.NONE)) {
            restatements++;
          } else if (message instanceof Message.Envelope it
              && it.body().getCopyPiece().getKeysCount() > 0) {
            copiedShards.merge(
                to.name, Shards.only(it.body().getCopyPiece().getShard()), (a, b) -> a | b);
          }
        };
    awaitWarm();
  }

  private static List<String> phones(int first, int count) {
    return IntStream.range(first, first + count).mapToObj(i -> "+49" + i).toList();
  }

  private void call(String site, List<String> phones, double premium) {
    stage.save(site, phones, premium, stage.world.sites.get(site).get(0).nowMs());
  }

  private List<CoordinatorMachine> standby() {
    return stage.world.coordinators.stream()
        .filter(it -> it.isRunning() && it.coordinator().liveness().view().isStandby())
        .toList();
  }

  private List<CoordinatorMachine> active() {
    return stage.world.coordinators.stream()
        .filter(it -> it.isRunning() && it.coordinator().isActive())
        .toList();
  }

  private long heldByStandby() {
    return standby().stream()
        .mapToLong(it -> it.coordinator().heldShards())
        .reduce(0, (a, b) -> a | b);
  }

  private void awaitWarm() {
    stage.pass(2_000);
    for (int left = 300; left > 0 && heldByStandby() != Shards.ALL; left--) {
      stage.pass(200);
    }
    assertThat(heldByStandby()).isEqualTo(Shards.ALL);
    stage.pass(2_000);
  }

  /** Both other teams start empty, and one of them becomes the standby. */
  private void restartOtherTeams() {
    for (String team :
        stage.world.coordinators.stream().map(it -> it.location).distinct().toList()) {
      if (!team.equals(stage.active().location)) {
        List<CoordinatorMachine> members =
            stage.world.coordinators.stream().filter(it -> it.location.equals(team)).toList();
        members.forEach(Machine::kill);
        members.forEach(Machine::start);
        stage.pass(4_000);
      }
    }
  }

  private List<String> alertedKeys() {
    return stage.alerts().stream().map(Command.Alert::key).toList();
  }

  @Test
  void aNewStandbyKnowsWhatWasSaidBeforeItAndAsksNoSite() {
    begin(Stage.RULES, 3, world -> {});
    call("s0", phones(0, 300), 0.9);
    call("s1", phones(300, 2_000), 0.01);
    stage.pass(15_000);
    restatements = 0;
    restartOtherTeams();
    awaitWarm();
    stage.pass(10_000);
    assertThat(stage.world.standbyAudit.compared()).isGreaterThan(2_000);

    active().forEach(Machine::kill);
    call("s2", phones(0, 300), 0.9);
    stage.pass(2_000);

    assertThat(alertedKeys()).containsExactlyInAnyOrderElementsOf(phones(0, 300));
    assertThat(restatements).isZero();
  }

  @Test
  void aDemotedTeamCopiesOnlyTheShardsOfItsDeadMember() {
    begin(Stage.RULES, 3, world -> {});
    call("s0", phones(0, 1_000), 0.9);
    stage.pass(3_000);
    List<CoordinatorMachine> team = active();
    long lost = team.get(1).coordinator().ownedShards();
    copiedShards.clear();

    team.get(1).kill();
    for (int step = 0; step < 40; step++) {
      call(SITES.get(step % 3), phones(1_000 + 10 * step, 10), 0.9);
      stage.pass(100);
    }
    awaitWarm();

    assertThat(standby()).containsExactly(team.get(0), team.get(2));
    assertThat(copiedShards.values().stream().reduce(0L, (a, b) -> a | b)).isEqualTo(lost);
  }

  @Test
  void theDeathAndTheReturnOfAStandbyMemberCostItsShardsAlone() {
    begin(Stage.RULES, 3, world -> {});
    call("s0", phones(0, 1_000), 0.9);
    stage.pass(3_000);
    CoordinatorMachine member = standby().get(1);
    long lost = member.coordinator().ownedShards();
    copiedShards.clear();

    member.kill();
    awaitWarm();
    member.start();
    stage.pass(5_000);
    awaitWarm();

    assertThat(member.coordinator().heldShards()).isEqualTo(lost);
    assertThat(copiedShards.values().stream().reduce(0L, (a, b) -> a | b)).isEqualTo(lost);
  }

  @Test
  void theAuditFindsAStatementThatOnlyTheStandbyHas() {
    begin(Stage.RULES, 1, world -> {});
    Holdings standby = standby().get(0).coordinator().holdings();
    Statement claim =
        new Statement.Claim(
            0, "+1", Statement.ALL_RULES, stage.active().nowMs(), Lane.STANDARD_CLAIM);
    standby
        .dispatcher()
        .add(
            standby.streams().all().get(0).site,
            List.of(claim),
            new Sieve.Source(0, 0, Shards.ALL, 0, ShardBatch.Kind.NEWS));

    assertThatThrownBy(() -> stage.pass(10_000))
        .hasMessageContaining("from s0 for +1, but the owner has");
  }
}
