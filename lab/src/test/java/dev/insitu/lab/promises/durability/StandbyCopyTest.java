package dev.insitu.lab.promises.durability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.coordinator.copy.Holdings;
import dev.insitu.coordinator.dispatch.Sieve;
import dev.insitu.coordinator.dispatch.SiteStream;
import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.World;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.proto.CopyPiece;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby gets what it lacks from the active team, and nothing from the sites. */
class StandbyCopyTest {
  private static final List<String> SITES = List.of("s0", "s1", "s2");

  private Stage stage;
  private long restatements;
  private long snapshots;
  private final Map<String, Long> copiedShards = new TreeMap<>();

  /** The locations from which pieces of copies have come. */
  private final Set<String> givers = new TreeSet<>();

  private void begin(String rules, int teamSize, Consumer<World> settings) {
    stage = new Stage(rules, teamSize, settings);
    stage.world.listener =
        (to, from, message) -> {
          if (message instanceof Message.Restatements it
              && !it.page().equals(Message.Scan.Page.NONE)) {
            restatements++;
          } else if (message instanceof Message.Scan it && it.scope().isOfSnapshot()) {
            snapshots++;
          } else if (message instanceof Message.Envelope it
              && it.body().getCopyPiece().getKeys().size() + it.body().getCopyPiece().getRunsCount()
                  > 0) {
            givers.add(stage.world.machine(from).location);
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

  private static LaneState laneAt(CoordinatorMachine machine, String key) {
    return machine
        .coordinator()
        .holdings()
        .dispatcher()
        .shard(Shards.of(key))
        .peekLanes()
        .iterator()
        .next();
  }

  private static KeyState keyAt(CoordinatorMachine machine, String key) {
    return laneAt(machine, key).peek(key);
  }

  private List<String> alertedKeys() {
    return stage.alerts().stream().map(Command.Alert::key).toList();
  }

  @Test
  void aNewStandbyKnowsWhatWasSaidBeforeItAndAsksNoSite() {
    begin(Stage.RULES, 3, world -> {});
    call("s0", phones(0, 300), 0.9);
    call("s1", phones(300, 2_000), 0.3);
    stage.pass(15_000);
    restatements = 0;
    restartOtherTeams();
    awaitWarm();
    stage.pass(15_000);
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
    long lost = member.coordinator().heldShards();
    copiedShards.clear();

    member.kill();
    awaitWarm();
    member.start();
    stage.pass(5_000);
    awaitWarm();

    assertThat(member.coordinator().heldShards()).isEqualTo(lost);
    assertThat(copiedShards.values().stream().reduce(0L, (a, b) -> a | b)).isEqualTo(lost);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aMembersReturnBeginsNoUnfinishedCopyAnew(int position) {
    begin(
        Stage.RULES,
        3,
        world -> world.pieceLimits = new PieceLimits(1 << 20, 128, Long.MAX_VALUE, Long.MAX_VALUE));
    call("s0", phones(0, 2_000), 0.9);
    stage.pass(3_000);
    CoordinatorMachine member = active().get(position);
    long share = member.coordinator().ownedShards();
    List<Integer> begunFromAfar = new ArrayList<>();
    stage.world.listener =
        (to, from, message) -> {
          if (message instanceof Message.Envelope it
              && it.body().getCopyPiece().getStage() == CopyPiece.Stage.KEYS
              && it.body().getCopyPiece().getNumber() == 0
              && !stage.world.machine(from).location.equals(to.location)) {
            begunFromAfar.add(it.body().getCopyPiece().getShard());
          }
        };

    member.kill();
    while (begunFromAfar.isEmpty()) {
      stage.pass(10);
    }
    member.start();
    stage.pass(700);
    assertThat(member.coordinator().liveness().isFit()).isTrue();
    assertThat(isWarm()).isFalse();
    assertThat(stage.active().coordinator().liveness().standby().joining()).contains(member.name);
    awaitWarm();
    stage.pass(5_000);

    assertThat(begunFromAfar).doesNotHaveDuplicates().hasSize(Long.bitCount(share));
    assertThat(member.coordinator().heldShards()).isEqualTo(share);
    active().forEach(Machine::kill);
    call("s1", phones(0, 2_000), 0.9);
    stage.pass(2_000);
    assertThat(alertedKeys()).containsExactlyInAnyOrderElementsOf(phones(0, 2_000));
  }

  /** Kills a member of the standby, and starts it again once its teammates have its shards. */
  private CoordinatorMachine rejoin(int position) {
    begin(
        Stage.RULES,
        3,
        world -> world.pieceLimits = new PieceLimits(1 << 20, 128, Long.MAX_VALUE, Long.MAX_VALUE));
    call("s0", phones(0, 1_000), 0.9);
    stage.pass(3_000);
    CoordinatorMachine member = standby().get(position);
    member.kill();
    awaitWarm();
    givers.clear();
    restatements = 0;
    snapshots = 0;
    member.start();
    return member;
  }

  private boolean isWarm() {
    return stage.active().coordinator().liveness().standby().isWarm();
  }

  @Test
  void aMemberThatRejoinsTheStandbyCopiesFromItsTeammatesAndMakesNothingCold() {
    CoordinatorMachine member = rejoin(1);
    for (int step = 0; step < 600; step++) {
      call(SITES.get(step % 3), phones(1_000 + step, 1), 0.9);
      stage.pass(25);
      assertThat(isWarm()).isTrue();
    }

    assertThat(standby()).allMatch(it -> Long.bitCount(it.coordinator().heldShards()) / 3 == 7);
    assertThat(givers).containsExactly(member.location);
    active().forEach(Machine::kill);
    call("s1", phones(0, 1_600), 0.9);
    stage.pass(2_000);
    assertThat(alertedKeys()).containsExactlyInAnyOrderElementsOf(phones(0, 1_600));
    assertThat(restatements).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "2, 0", "2, 1"})
  void aStandbyIsPromotedWarmWhileAMemberRejoins(int position, int takenShards) {
    CoordinatorMachine member = rejoin(position);
    while (!standby().contains(member)
        || Long.bitCount(member.coordinator().heldShards()) < takenShards) {
      stage.pass(10);
    }
    active().forEach(Machine::kill);
    call("s1", phones(0, 1_000), 0.9);
    stage.pass(2_000);

    assertThat(alertedKeys()).containsExactlyInAnyOrderElementsOf(phones(0, 1_000));
    assertThat(Long.bitCount(member.coordinator().ownedShards())).isLessThan(21);
    assertThat(snapshots).isZero();
  }

  @Test
  void aMemberThatRejoinsTheActiveTeamGetsItsShareThoughNoTeamIsEverCold() {
    CoordinatorMachine member = rejoin(0);
    member.kill();
    stage.active().coordinator().liveness().askHandover(epoch(), stage.active().nowMs());
    stage.pass(5_000);
    assertThat(stage.active().location).isEqualTo(member.location);
    awaitWarm();
    givers.clear();

    member.start();
    stage.pass(15_000);

    assertThat(Long.bitCount(member.coordinator().heldShards())).isEqualTo(22);
    assertThat(givers).containsExactly(member.location);
    assertThat(restatements).isZero();
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 2", "false, 0", "false, 1"})
  void aMemberThatIsToStopLeavesItsShardsToItsTeammates(boolean isActive, int position) {
    begin(Stage.RULES, 3, world -> {});
    call("s0", phones(0, 1_000), 0.9);
    stage.pass(3_000);
    CoordinatorMachine member = (isActive ? active() : standby()).get(position);
    givers.clear();
    restatements = 0;

    member.coordinator().liveness().leave();
    stage.pass(400);
    for (int step = 0; step < 100 && member.coordinator().liveness().isPassingOn(); step++) {
      call("s2", phones(1_000 + step, 1), 0.9);
      stage.pass(50);
      assertThat(isWarm()).isTrue();
    }
    assertThat(member.coordinator().liveness().isPassingOn()).isFalse();
    member.kill();
    stage.pass(3_000);

    assertThat(isWarm()).isTrue();
    assertThat(givers).containsExactly(member.location);
    stage.active().coordinator().liveness().askHandover(epoch(), stage.active().nowMs());
    call("s1", phones(0, 1_000), 0.9);
    stage.pass(2_000);
    assertThat(stage.active().location).isEqualTo(member.location);
    assertThat(alertedKeys()).containsExactlyInAnyOrderElementsOf(phones(0, 1_000));
    assertThat(restatements).isZero();
  }

  private long epoch() {
    return stage.active().coordinator().liveness().view().assignment().epoch();
  }

  @ParameterizedTest
  @CsvSource({
    "3, false, 1000",
    "3, false, 15000",
    "3, true, 1000",
    "3, true, 1200",
    "3, true, 15000",
    "1, false, 1000",
    "1, true, 1000"
  })
  void aPausedMemberCatchesUpFromTheFeed(int teamSize, boolean isActive, int pauseMs) {
    begin(Stage.RULES, teamSize, world -> {});
    call("s0", phones(0, 1_000), 0.9);
    stage.pass(3_000 + pauseMs);
    CoordinatorMachine member = (isActive ? active() : standby()).get(0);
    long held = member.coordinator().heldShards();
    copiedShards.clear();
    restatements = 0;

    member.pause();
    for (int step = 0; step < pauseMs / 100; step++) {
      call(SITES.get(step % 3), phones(1_000 + step, 1), 0.9);
      stage.pass(100);
    }
    member.resume();
    stage.pass(3_000);

    assertThat(isWarm()).isTrue();
    assertThat(standby()).contains(member);
    assertThat(member.coordinator().heldShards()).isEqualTo(held);
    assertThat(copiedShards).doesNotContainKey(member.name);
    active().forEach(Machine::kill);
    List<String> all = phones(0, 1_000 + pauseMs / 100);
    call("s1", all, 0.9);
    stage.pass(2_000);
    assertThat(alertedKeys()).containsExactlyInAnyOrderElementsOf(all);
    assertThat(restatements).isZero();
  }

  /** Its teammates begin to load its shards, and give that up. */
  @Test
  void aPausedOwnerGoesOnWithItsKeysIfNoStandbyHasTakenOver() {
    begin(
        Stage.RULES,
        3,
        world -> world.pieceLimits = new PieceLimits(1 << 20, 16, Long.MAX_VALUE, Long.MAX_VALUE));
    call("s0", phones(0, 1_000), 0.9);
    stage.pass(10_000);
    CoordinatorMachine member = active().get(1);
    long owned = member.coordinator().ownedShards();
    standby().get(1).kill();
    stage.pass(700);

    member.pause();
    call("s1", phones(0, 500), 0.9);
    stage.pass(800);
    member.resume();
    while (member.coordinator().ownedShards() == Shards.NONE
        || member.coordinator().liveness().view().assignment().owned() == Shards.NONE) {
      stage.pass(10);
    }
    stage.pass(10);

    assertThat(member.coordinator().ownedShards()).isEqualTo(owned);
    assertThat(member.coordinator().loadingShards()).isEqualTo(Shards.NONE);
    call("s2", phones(500, 500), 0.9);
    stage.pass(10_000);
    assertThat(alertedKeys()).containsExactlyInAnyOrderElementsOf(phones(0, 1_000));
  }

  @Test
  void aChangeOfRulesCostsNoCopy() {
    begin(Stage.RULES, 1, world -> {});
    call("s0", phones(0, 200), 0.9);
    stage.pass(3_000);
    copiedShards.clear();

    String later =
        Stage.RULES.substring(Stage.RULES.indexOf("CREATE RULE")).replace("0.6;", "0.7;");
    Command put = new Command.PutRule(later, stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    for (int step = 0; step < 100; step++) {
      stage.pass(200);
      assertThat(heldByStandby()).isEqualTo(Shards.ALL);
    }
    assertThat(copiedShards).isEmpty();
    stage.active().kill();
    call("s1", phones(0, 200), 0.9);
    stage.pass(2_000);

    assertThat(stage.alerts()).hasSize(200).allMatch(alert -> alert.version() == 2);
  }

  @Test
  void whatACutOffSiteHasSaidComesAlong() {
    begin(Stage.RULES, 1, world -> {});
    call("s0", phones(0, 50), 0.9);
    call("s0", phones(50, 500), 0.3);
    stage.pass(3_000);
    stage.cut("s0");
    stage.pass(3_000);
    call("s1", phones(0, 50), 0.9);
    stage.pass(15_000);
    restartOtherTeams();
    awaitWarm();
    long compared = stage.world.standbyAudit.compared();
    stage.pass(15_000);
    assertThat(stage.world.standbyAudit.compared() - compared).isGreaterThanOrEqualTo(600);
    assertThat(stage.alerts()).isEmpty();

    stage.active().kill();
    stage.pass(3_000);
    restatements = 0;
    stage.heal("s0");
    stage.pass(5_000);

    assertThat(alertedKeys()).containsExactlyInAnyOrderElementsOf(phones(0, 50));
    assertThat(restatements).isZero();
  }

  @Test
  void aKeyThatWaitsForAPullComesAlongOpen() {
    begin(Stage.RULES.replace(">= 2", ">= 40"), 1, world -> {});
    stage.world.fabric.lose(
        (to, message) ->
            message instanceof Message.Requests
                || (message instanceof Message.Relay it
                    && it.message() instanceof Message.Requests));
    for (int call = 0; call < 8; call++) {
      stage.call(SITES.get(call % 3), 5, 1);
      stage.pass(100);
    }
    stage.pass(1_000);
    CoordinatorMachine standby = standby().get(0);
    standby.kill();
    standby.start();
    awaitWarm();
    assertThat(stage.alerts()).isEmpty();

    stage.active().kill();
    stage.world.fabric.lose((to, message) -> false);
    stage.pass(2_000);

    assertThat(alertedKeys()).containsExactly("+1");
  }

  /** The pieces are so small that the copy takes many seconds, during which the phones call on. */
  @ParameterizedTest
  @Tag("slow")
  @CsvSource({"nobody, 0", "owner, 1000", "owner, 4000", "taker, 2000", "link, 2000", "site, 2000"})
  void aFailureInMidCopyLosesNoMatch(String victim, int afterMs) {
    begin(
        Stage.RULES,
        2,
        world -> world.pieceLimits = new PieceLimits(1 << 20, 128, Long.MAX_VALUE, Long.MAX_VALUE));
    call("s0", phones(0, 2_000), 0.9);
    stage.pass(15_000);
    List<CoordinatorMachine> team = standby();
    stage.world.coordinators.stream()
        .filter(it -> !it.coordinator().isActive() && !team.contains(it))
        .limit(1)
        .forEach(Machine::kill);
    team.get(0).kill();
    team.get(0).start();
    Runnable mend = () -> {};
    for (int step = 0; step < 100; step++) {
      if (step * 100 == afterMs + 1_000) {
        assertThat(Long.bitCount(heldByStandby())).isLessThan(Shards.COUNT);
        mend = fail(victim, team.get(0));
      }
      call("s1", phones(10 * step, 10), 0.9);
      call("s2", phones(2_000 + 10 * step, 10), 0.9);
      stage.pass(100);
    }
    mend.run();
    stage.world.coordinators.stream().filter(it -> !it.isUp()).forEach(Machine::start);
    stage.pass(10_000);
    awaitWarm();
    stage.pass(15_000);
    active().forEach(Machine::kill);
    call("s1", phones(1_000, 2_000), 0.9);
    stage.pass(10_000);

    assertThat(alertedKeys()).containsExactlyInAnyOrderElementsOf(phones(0, 3_000));
  }

  /** Returns the step that mends a cut. */
  private Runnable fail(String victim, CoordinatorMachine taker) {
    switch (victim) {
      case "owner" -> active().forEach(Machine::kill);
      case "taker" -> {
        taker.kill();
        taker.start();
      }
      case "link" -> {
        String from = stage.active().location;
        stage.world.fabric.cut(from, taker.location);
        return () -> stage.world.fabric.heal(from, taker.location);
      }
      case "site" -> {
        stage.cut("s2");
        return () -> stage.heal("s2");
      }
      default -> {}
    }
    return () -> {};
  }

  @Test
  void keysOnTheOwnersDiskComeAlong() {
    begin(
        Stage.RULES,
        1,
        world -> world.pieceLimits = new PieceLimits(1 << 20, 1 << 20, Long.MAX_VALUE, 1_000));
    call("s0", phones(0, 1_000), 0.9);
    stage.pass(15_000);
    assertThat(stage.active().coordinator().spilledBytes()).isGreaterThan(30_000);
    restartOtherTeams();
    awaitWarm();
    restatements = 0;

    stage.active().kill();
    call("s1", phones(0, 1_000), 0.9);
    stage.pass(3_000);

    assertThat(alertedKeys()).containsExactlyInAnyOrderElementsOf(phones(0, 1_000));
    assertThat(restatements).isZero();
  }

  @Test
  void aKeyThatIsTooLargeForTheHeapComesWithAllItsEvents() {
    begin(Stage.RULES.replace(">= 2", ">= 1500"), 1, world -> world.eventsOfOneKey = 256);
    for (int step = 0; step < 30; step++) {
      stage.call(SITES.get(step % 3), 50, 1);
      stage.pass(500);
    }
    stage.pass(10_000);
    assertThat(keyAt(stage.active(), "+1").isPaged()).isTrue();
    restartOtherTeams();
    awaitWarm();

    KeyState copied = keyAt(standby().get(0), "+1");
    assertThat(copied.heldEvents()).isLessThan(256);
    assertThat(List.copyOf(copied.events()))
        .hasSize(1_500)
        .isEqualTo(List.copyOf(keyAt(stage.active(), "+1").events()));
  }

  /** The taker opens parked keys in turn, and so one whose events have yet to come. */
  @Test
  void aParkedKeyThatTakesManyPiecesComesWithAllItsEvents() {
    begin(
        Stage.RULES.replace(">= 2", ">= 100").replace("0.6;", "0.6 WAIT FOR ALL SITES;"),
        1,
        world -> world.pieceLimits = new PieceLimits(1 << 20, 64, Long.MAX_VALUE, Long.MAX_VALUE));
    stage.cut("s2");
    stage.pass(3_000);
    stage.call("s0", 100, 1);
    stage.pass(5_000);
    LaneState owners = laneAt(stage.active(), "+1");
    stage.world.fabric.tap(
        (atMs, from, to, message) -> {
          if (message instanceof Message.Envelope it
              && it.body().hasCopyQuestion()
              && owners.openKey("+1") != null) {
            owners.parked().park(owners.openKey("+1"));
          }
        });
    restartOtherTeams();
    awaitWarm();

    stage.world.fabric.tap((atMs, from, to, message) -> {});
    stage.active().kill();
    stage.pass(3_000);
    stage.heal("s2");
    stage.pass(5_000);
    assertThat(alertedKeys()).containsExactly("+1");
  }

  @Test
  void windowsThatHaveYetToFallDueComeAlong() {
    begin(
        Stage.RULES
            .replace("COUNT(*) >= 2", "COUNT(*) = 1")
            .replace("0.6;", "0.6 SETTLE 2 MINUTES;"),
        1,
        world -> {});
    call("s0", phones(0, 500), 0.9);
    stage.pass(15_000);
    restartOtherTeams();
    awaitWarm();
    stage.pass(30_000);

    stage.active().kill();
    stage.pass(3_000);
    assertThat(stage.alerts()).isEmpty();
    stage.pass(70_000);

    assertThat(alertedKeys()).containsExactlyInAnyOrderElementsOf(phones(0, 500));
  }

  /** Only the standby hears of a high claim, so nobody answers its pull. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStandbyDropsTheWindowsThatTheOwnersCheckpointsHavePassed(boolean isBusy) {
    begin(Stage.RULES, 1, world -> world.liars.add("s0"));
    CoordinatorMachine standby = standby().get(0);
    long fromMs = standby.nowMs();
    plant(
        standby, new Statement.Claim(0, "+1", Statement.ALL_RULES, fromMs, WeightLevel.UNLIMITED));
    stage.pass(5_000);
    assertThat(laneAt(standby, "+1").undecidedFromMs("+1")).isEqualTo(fromMs);

    for (int second = 0; second < 40; second++) {
      if (isBusy) {
        plant(
            standby,
            new Statement.Claim(
                0, "+1", Statement.ALL_RULES, standby.nowMs(), WeightLevel.UNLIMITED));
      }
      stage.pass(1_000);
    }

    assertThat(laneAt(standby, "+1").undecidedFromMs("+1"))
        .isBetween(
            isBusy ? fromMs + 10_000 : Time.MAX_TIME,
            isBusy ? standby.nowMs() - 10_000 : Time.MAX_TIME);
  }

  private static void plant(CoordinatorMachine machine, Statement statement) {
    Holdings holdings = machine.coordinator().holdings();
    SiteStream stream = holdings.streams().all().get(0);
    holdings
        .dispatcher()
        .add(
            stream.site,
            List.of(statement),
            new Sieve.Source(
                stream.cursor, stream.cursor, Shards.ALL, stream.closedBeat, ShardBatch.Kind.NEWS));
  }

  /** It lacks the last call, and so takes that call's pending window for one that is over. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStandbyThatIsBehindRemovesNoPendingWindow(boolean isPromoted) {
    begin(Stage.RULES.replace("0.6;", "0.6 QUIET 1 MILLISECOND;"), 1, world -> {});
    stage.call("s0", 1, 0.9);
    stage.pass(2_000);
    stage.cut("s0");
    stage.pass(3_000);
    stage.call("s1", 1, 0.9);
    stage.pass(3_000);
    stage.world.fabric.lose((to, message) -> message instanceof Message.Fed);
    stage.call("s1", 1, 0.9);
    stage.pass(3_000);
    stage.cut("s2");
    stage.pass(4_000);
    stage.heal("s2");
    stage.pass(8_000);
    List<PendingWindow> listed = stage.pending(stage.active(), 10);
    assertThat(listed).hasSize(2);

    CoordinatorMachine standby = standby().get(0);
    if (isPromoted) {
      stage.cut("s1");
      stage.active().kill();
      stage.pass(5_000);
    } else {
      standby.workersStuckUntilMs = stage.world.timeline.nowMs() + 5_500;
      stage.pass(1_000);
      standby.pause();
      stage.pass(4_000);
      standby.resume();
      stage.pass(2_000);
    }

    assertThat(stage.pending(stage.active(), 10))
        .map(PendingWindow::cursor)
        .isEqualTo(listed.stream().map(PendingWindow::cursor).toList());
  }

  /** Each team drops expired events at its own pace, and a longer rule moves the horizon back. */
  @Test
  @Tag("slow")
  void theAuditAsksForNothingThatHadExpiredBeforeALongerRuleCame() {
    begin(Stage.RULES, 1, world -> {});
    call("s0", phones(0, 500), 0.9);
    stage.pass(200_000);
    restartOtherTeams();
    awaitWarm();
    stage.pass(Time.KEPT_MS + 600_000);
    long compared = stage.world.standbyAudit.compared();

    String longer =
        Stage.RULES
            .substring(Stage.RULES.indexOf("CREATE RULE"))
            .replace("busy", "longer")
            .replace("10 MINUTES", "20 MINUTES");
    Command put = new Command.PutRule(longer, stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(30_000);

    assertThat(stage.world.standbyAudit.compared()).isGreaterThan(compared);
  }

  @Test
  void theAuditFindsAStatementThatOnlyTheStandbyHas() {
    begin(Stage.RULES, 1, world -> {});
    plant(
        standby().get(0),
        new Statement.Claim(
            0, "+1", Statement.ALL_RULES, stage.active().nowMs(), Lane.STANDARD_CLAIM));

    assertThatThrownBy(() -> stage.pass(15_000))
        .hasMessageContaining("from s0 for +1, but the owner has");
  }
}
