package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.RuleStatus;
import dev.insitu.coordinator.liveness.Assignment;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.Ordeal;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.lab.simulator.World;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.transport.TrafficClass;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Single links break, while every machine lives and some others still hear it. */
class BrokenLinkTest {
  private static final int KEYS = 40;

  /** By then the work has moved, and it must not move again. */
  private static final long SETTLED_MS = 4_000;

  enum Ways {
    OUT,
    IN,
    BOTH
  }

  private final Map<String, Command.Alert> alerts = new HashMap<>();
  private final Map<String, Long> offsets = new HashMap<>();
  private final List<List<String>> cuts = new ArrayList<>();
  private final Set<String> everUnheard = new HashSet<>();
  private World world;
  private int batches;

  /** It decides the round trips. */
  private long seed = 1;

  @ParameterizedTest
  @CsvSource({"1 1 1, OUT", "1 1 1, IN", "1 1 1, BOTH", "2 2 2, BOTH", "3, BOTH", "2 1, BOTH"})
  void anActiveVoterLosesTheLeaderOfTheLog(String teams, Ways ways) {
    start(teams);
    while (activeVoter() == world.alertLog.leader()) {
      replaceLeaderOfLog();
    }
    cut(activeVoter(), it -> it == world.alertLog.leader(), ways);

    assertAlertsGoOnAndAllReturn();
  }

  @ParameterizedTest
  @CsvSource({
    "1 1 1, 1, OUT",
    "1 1 1, 1, IN",
    "1 1 1, 1, BOTH",
    "1 1 1, 2, OUT",
    "1 1 1, 2, IN",
    "1 1 1, 2, BOTH",
    "3 3 3, 1, OUT",
    "3 3 3, 1, IN",
    "3 3 3, 1, BOTH",
    "3 3 3, 2, OUT",
    "3 3 3, 2, IN",
    "3 3 3, 2, BOTH"
  })
  void noAlertIsLateWhenTheActiveLocationLosesThatOfTheLogsLeader(
      String teams, int far, Ways ways) {
    start(teams);
    while (!world.alertLog.leader().name.startsWith("c" + far)) {
      replaceLeaderOfLog();
    }
    String leaders = world.alertLog.leader().location;
    active().forEach(member -> cut(member, it -> it.location.equals(leaders), ways));

    assertMatchesAreAlerted(2_000);
    assertAlertsGoOnAndAllReturn();
  }

  /** All others still hear it, so only its own long wait for the log shows the break. */
  @ParameterizedTest
  @CsvSource({
    "1, 3 3 3, IN, 500", "2, 3 3 3, IN, 550", "3, 1 1 1, IN, 600", "4, 3 3 3, BOTH, 450",
    "5, 1 1 1, OUT, 500", "6, 2 2 2, IN, 400", "7, 1 1 1, BOTH, 550", "8, 3 3 3, IN, 600"
  })
  void norIsOneThatWasAboutToBeCommitted(long network, String teams, Ways ways, long afterMs) {
    seed = network;
    start(teams);
    while (!world.alertLog.leader().name.startsWith("c1")) {
      replaceLeaderOfLog();
    }
    String leaders = world.alertLog.leader().location;
    pass(510 - Math.floorMod(activeVoter().nowMs(), 500));
    saveMatches();
    pass(afterMs);
    active().forEach(member -> cut(member, it -> it.location.equals(leaders), ways));
    pass(2_000 - afterMs);
    int inTime = alerts.size();
    pass(SETTLED_MS);

    requireAllAlerts();
    assertThat(inTime).isEqualTo(KEYS);
  }

  /** The other locations' heartbeats go to the dead lead, until the next member has spoken up. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 130", "3, 260", "4, 390", "5, 520", "6, 650", "7, 780", "8, 910"})
  void theTeammatesOfALeadThatDiesKeepTheirShards(long network, long afterMs) {
    seed = network;
    start("3 3 3");
    pass(afterMs);
    activeVoter().kill();
    List<CoordinatorMachine> survivors = active();

    for (int ms = 0; ms < 2_000; ms++) {
      pass(1);
      assertThat(survivors).hasSize(2).allMatch(it -> it.coordinator().liveness().isFit());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {40_009_930_004L, 40_009_930_011L, 40_009_930_013L, 40_052_000_014L})
  void ordealsWhoseBrokenLinksOnceMadeAlertsLate(long ordeal) {
    assertThat(new Ordeal(ordeal, true, null).run().verdict().violations()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "2 2 2, 1, OUT",
    "2 2 2, 1, IN",
    "2 2 2, 1, BOTH",
    "2 2 2, 0, BOTH",
    "2 2 2, 0, IN",
    "2 2 2, 0, OUT",
    "3, 0, BOTH",
    "3, 1, OUT",
    "3, 2, IN",
    "2 2, 0, BOTH",
    "2 2, 1, BOTH"
  })
  void anActiveTeammateLosesTheWideArea(String teams, int seat, Ways ways) {
    start(teams);
    Machine victim = active().get(seat);
    cut(victim, it -> !it.location.equals(victim.location), ways);

    assertAlertsGoOnAndAllReturn();
  }

  @ParameterizedTest
  @CsvSource({
    "3 3 3, 1, 2, BOTH", "3 3 3, 1, 2, OUT", "3 3 3, 1, 2, IN", "3 3 3, 0, 1, BOTH",
    "3 3 3, 0, 2, OUT", "3 3 3, 0, 2, IN", "2 2 2, 0, 1, BOTH", "2 2 2, 0, 1, OUT",
    "2 2 2, 0, 1, IN", "3, 1, 2, BOTH", "3, 0, 1, BOTH", "2 2, 0, 1, BOTH"
  })
  void twoTeammatesLoseEachOther(String teams, int one, int other, Ways ways) {
    start(teams);
    List<CoordinatorMachine> team = active();
    cut(team.get(one), it -> it == team.get(other), ways);

    assertAlertsGoOnAndAllReturn();
  }

  @ParameterizedTest
  @CsvSource({"1 1 1, OUT", "1 1 1, IN", "1 1 1, BOTH", "3, BOTH"})
  void theLeaderOfASiteLosesTheWideArea(String teams, Ways ways) {
    start(teams);
    cut(leaderOf("s0"), CoordinatorMachine.class::isInstance, ways);
    saveMatches();
    pass(SETTLED_MS);
    assertThat(alerts.size()).isEqualTo(KEYS);
    Machine successor = leaderOf("s0");

    assertMatchesAreAlerted(2_000);
    pass(15_000);
    assertThat(leaderOf("s0")).isSameAs(successor);
  }

  @Test
  void aMatchInTheFirstMomentOfACutIsAlertedInTime() {
    start("1 1 1");
    cut(leaderOf("s0"), CoordinatorMachine.class::isInstance, Ways.IN);

    assertMatchesAreAlerted(2_000);
  }

  /** Its reports keep coming, so nobody notices until the first pull. */
  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5, 7, 8})
  void aSiteWhoseLeaderHasLongBeenDeafIsNotNamed(long network) {
    seed = network;
    start("1 1 1");
    String site = farthestSite();
    cut(leaderOf(site), CoordinatorMachine.class::isInstance, Ways.IN);
    pass(8_000);
    saveMatchesAt(site, site.equals("s0") ? "s1" : "s0");
    pass(SETTLED_MS);

    assertThat(alerts).hasSize(KEYS);
    assertThat(everUnheard).isEmpty();
  }

  @Test
  void norIsOneWhoseLeaderWasCutOffWhileTheCoordinatorsWereDown() {
    start("1 1 1");
    world.coordinators.forEach(Machine::kill);
    cut(leaderOf("s0"), CoordinatorMachine.class::isInstance, Ways.OUT);
    pass(8_000);
    world.coordinators.forEach(Machine::start);
    saveMatches();
    pass(2 * SETTLED_MS);

    requireAllAlerts();
    assertThat(everUnheard).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void norIsOneWhoseLeaderWentDeafBeforeATakeover(long network) {
    seed = network;
    start("1 1 1");
    cut(leaderOf(farthestSite()), CoordinatorMachine.class::isInstance, Ways.IN);
    pass(8_000);
    activeVoter().kill();
    pass(SETTLED_MS);

    assertThat(everUnheard).isEmpty();
  }

  @Test
  void aSiteThatLosesItsMajorityAtATakeoverIsNamedInTime() {
    start("1 1 1");
    Machine leader = leaderOf("s0");
    world.sites.get("s0").stream().filter(it -> it != leader).limit(1).forEach(Machine::kill);
    leader.kill();
    activeVoter().kill();
    pass(1_500);

    assertThat(everUnheard).containsExactly("s0");
  }

  @Test
  void noAlertIsLateWhenAnActiveTeammateHasJustLostTheWideArea() {
    start("2 2 2");
    Machine victim = active().get(1);
    cut(victim, it -> !it.location.equals(victim.location), Ways.OUT);
    saveMatches();
    pass(2_000);
    int inTime = alerts.size();
    pass(SETTLED_MS);

    requireAllAlerts();
    assertThat(inTime).isEqualTo(KEYS);
  }

  @ParameterizedTest
  @CsvSource({"2, 1, OUT", "3, 1, BOTH", "4, 1, IN", "5, 0, OUT", "6, 0, BOTH", "7, 0, IN"})
  void norIsOneOnOtherNetworks(long network, int seat, Ways ways) {
    seed = network;
    start("2 2 2");
    Machine victim = active().get(seat);
    cut(victim, it -> !it.location.equals(victim.location), ways);

    assertMatchesAreAlerted(2_000);
  }

  @Test
  void noAlertIsLateWhenATeammateHasJustStoppedGettingReports() {
    start("2 2 2");
    List<CoordinatorMachine> team = active();
    world.fabric.loseBetween(
        team.get(0).name,
        team.get(1).name,
        message -> TrafficClass.of(message) == TrafficClass.DATA);
    saveMatches();
    pass(2_000);
    int inTime = alerts.size();
    pass(2 * SETTLED_MS);

    requireAllAlerts();
    assertThat(inTime).isEqualTo(KEYS);
  }

  @ParameterizedTest
  @CsvSource({"2, 0, 0", "3, 1, 70", "4, 0, 150", "5, 1, 230", "6, 0, 340", "7, 1, 450"})
  void norIsOneAtOtherMoments(long network, int seat, long afterMs) {
    seed = network;
    start("2 2 2");
    pass(afterMs);
    List<CoordinatorMachine> team = active();
    world.fabric.loseBetween(
        team.get(1 - seat).name,
        team.get(seat).name,
        message -> TrafficClass.of(message) == TrafficClass.DATA);

    assertMatchesAreAlerted(2_000);
    assertNoWorkMovesFor(10_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void norIsOneWhenTheActiveCoordinatorHasJustGoneDeaf(long network) {
    seed = network;
    start("1 1 1");
    Machine victim = activeVoter();
    cut(victim, it -> it != victim, Ways.IN);

    assertMatchesAreAlerted(2_000);
  }

  /** A lost alert must fail even a test that is expected to. */
  private void requireAllAlerts() {
    if (alerts.size() != batches * KEYS) {
      throw new IllegalStateException("there are only " + alerts.size() + " alerts");
    }
  }

  private String farthestSite() {
    return Collections.max(
        world.sites.keySet(),
        Comparator.comparingInt(site -> world.fabric.delayMs(leaderOf(site), activeVoter())));
  }

  @ParameterizedTest
  @EnumSource
  void aSiteThatIsWhollyCutOffKeepsItsLeaderAndMovesNoWork(Ways ways) {
    start("2 2 2");
    Machine leader = leaderOf("s0");
    world.sites.get("s0").forEach(it -> cut(it, CoordinatorMachine.class::isInstance, ways));

    for (int step = 0; step < 150; step++) {
      assertNoWorkMovesFor(100);
      assertThat(leaderOf("s0")).isSameAs(leader);
    }
    assertThat(everUnheard).isSubsetOf("s0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 2", "2 1"})
  void twoLocationsGoOnWithoutTheLoneVoterAndASite(String teams) {
    start(teams);
    world.machine(teams.startsWith("1") ? "c0-0" : "c1-0").kill();
    assertMatchesAreAlerted(2_000);

    world.sites.get("s2").forEach(Machine::kill);
    pass(SETTLED_MS);
    saveMatches();
    pass(2_000);
    assertThat(alerts).hasSize(batches * KEYS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"3 3 3", "3"})
  void theGatewayOfASiteThatWasGivenUpLosesTheWideArea(String teams) {
    start(teams);
    CoordinatorMachine gateway = gatewayOf(1);
    world.sites.get("s1").forEach(Machine::kill);
    pass(SETTLED_MS);
    cut(gateway, it -> !it.location.equals(gateway.location), Ways.BOTH);
    assertNoWorkMovesFor(15_000);
    world.sites.get("s1").forEach(Machine::start);
    pass(15_000);

    assertMatchesAreAlerted(2_000);
  }

  @Test
  void aSlowGatewayGetsNoSiteNamed() {
    start("3 3 3");
    CoordinatorMachine gateway = gatewayOf(1);
    Set<Message> late = Collections.newSetFromMap(new IdentityHashMap<>());
    long beganMs = world.timeline.nowMs();
    for (CoordinatorMachine owner : active()) {
      // It passes the reports on at half their pace.
      world.fabric.loseBetween(
          gateway.name,
          owner.name,
          message -> {
            boolean held = message instanceof Message.Relay && late.add(message);
            if (held) {
              gateway.after(
                  world.timeline.nowMs() - beganMs, () -> gateway.send(owner.name, message));
            }
            return held;
          });
    }
    pass(20_000);

    assertThat(everUnheard).isEmpty();
  }

  private CoordinatorMachine gatewayOf(int site) {
    Assignment assignment = active().get(0).coordinator().liveness().view().assignment();
    return (CoordinatorMachine) world.machine(assignment.gatewayOf(site));
  }

  /** A stolen leader reports nothing, and answers all coordinators but the one that needs it. */
  @ParameterizedTest
  @ValueSource(strings = {"1 1 1", "2 2 2", "3", "2 2"})
  void aLeaderThatShunsEachGatewayInTurnCannotKeepTheWorkMoving(String teams) {
    start(teams);
    Machine stolen = leaderOf("s2");
    for (CoordinatorMachine to : world.coordinators) {
      world.fabric.loseBetween(
          stolen.name,
          to.name,
          message ->
              message instanceof Message.ProbeAck
                  ? isGatewayOf(to, "s2")
                  : !(message instanceof Message.Probe));
    }
    pass(15_000);

    assertNoWorkMovesFor(10_000);
    saveMatches();
    pass(2_000);
    assertThat(alerts).hasSize(KEYS);
    assertThat(everUnheard).isSubsetOf("s2");
  }

  @Test
  void aGatewaysOnlySiteAnswersProbesButReportsNothing() {
    start("3 3 3");
    Machine stolen = leaderOf("s1");
    assertThat(gatewayOf(1).coordinator().contacts()).hasSize(1);
    for (CoordinatorMachine to : world.coordinators) {
      world.fabric.loseBetween(
          stolen.name,
          to.name,
          message -> !(message instanceof Message.ProbeAck || message instanceof Message.Probe));
    }
    pass(11_000);
    saveMatchesAt("s0", "s2");
    pass(2_000);

    assertThat(alerts).hasSize(KEYS);
    assertThat(everUnheard).containsExactly("s1");
  }

  @Test
  void aMemberDoesNotGiveWayToATeammateThatHearsNothing() {
    start("2 1");
    List<CoordinatorMachine> team = active();
    cut(team.get(0), it -> it == team.get(1), Ways.BOTH);
    cut(team.get(0), it -> !it.location.equals(team.get(0).location), Ways.IN);
    pass(2 * SETTLED_MS);

    assertMatchesAreAlerted(2_000);
    assertNoWorkMovesFor(10_000);
  }

  @ParameterizedTest
  @CsvSource({"3, IN", "3, OUT", "2 2, BOTH", "2 2 2, BOTH"})
  void aGatewayLosesOnlyTheLeaderOfItsSite(String teams, Ways ways) {
    start(teams);
    Machine leader = leaderOf("s1");
    cut(gatewayOf(1), it -> it == leader, ways);
    saveMatches();
    pass(SETTLED_MS);

    assertAlertsGoOnAndAllReturn();
  }

  @Test
  void aMemberThatHearsNobodyIsStillHeardByOneTeammate() {
    start("3");
    List<CoordinatorMachine> team = active();
    cut(team.get(1), it -> it == team.get(0), Ways.BOTH);
    cut(team.get(1), it -> it == team.get(2), Ways.IN);
    pass(2 * SETTLED_MS);

    assertAlertsGoOnAndAllReturn();
  }

  /** It answers all probes, and then again none of its gateway's, every few seconds. */
  @Test
  void aLeaderThatShunsItsGatewayOnAndOffMovesTheWorkOnlyTwice() {
    start("3");
    Machine stolen = leaderOf("s1");
    CoordinatorMachine gateway = gatewayOf(1);
    world.fabric.loseBetween(
        stolen.name, gateway.name, message -> gateway.coordinator().liveness().isFit());
    pass(10_000);

    assertNoWorkMovesFor(20_000);
    assertMatchesAreAlerted(2_000);
  }

  private static boolean isGatewayOf(CoordinatorMachine machine, String site) {
    return machine.coordinator().contacts().stream().anyMatch(it -> it.site().equals(site));
  }

  @Test
  void whileTheLogHasNoLeaderNoWorkMovesAndNoRuleIsLive() {
    start("1 1 1");
    world.alertLog.preventElections(true);
    assertNoWorkMovesFor(2_200);
    assertThat(world.coordinators).noneMatch(BrokenLinkTest::callsARuleLive);
    assertNoWorkMovesFor(3_000);

    world.alertLog.preventElections(false);
    assertNoWorkMovesFor(2_000);
    assertThat(world.coordinators).allMatch(BrokenLinkTest::callsARuleLive);
  }

  @ParameterizedTest
  @CsvSource({"2 2 2, 0", "2 2 2, 1", "3 3 3, 2"})
  void aTeammateGetsHeartbeatsButNoReports(String teams, int seat) {
    start(teams);
    List<CoordinatorMachine> team = active();
    Machine sender = team.get(seat == 0 ? 1 : 0);
    // A probe is lost a moment before, so that the break takes longest to be noticed.
    long brokenMs = world.timeline.nowMs() + 2_000;
    world.fabric.loseBetween(
        sender.name,
        team.get(seat).name,
        message ->
            world.timeline.nowMs() >= brokenMs
                ? TrafficClass.of(message) == TrafficClass.DATA
                : message instanceof Message.Probe && world.timeline.nowMs() < brokenMs - 1_500);
    assertNoWorkMovesFor(2_000);
    pass(2_500);
    assertThat(world.coordinators).noneMatch(BrokenLinkTest::callsARuleLive);

    pass(2_500);
    assertMatchesAreAlerted(2_000);
    assertNoWorkMovesFor(10_000);
    assertThat(everUnheard).isEmpty();
  }

  /** It gives the site up during the handover, and has no other site to show it its own fault. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400})
  void aGatewayGoesDeafWhileItsOnlySiteChangesItsLeader(int laterMs) {
    start("3 3 3");
    pass(SETTLED_MS);
    Machine gateway =
        world.machine(active().get(1).coordinator().liveness().view().assignment().gatewayOf(1));
    cut(leaderOf("s1"), CoordinatorMachine.class::isInstance, Ways.BOTH);
    pass(laterMs);
    cut(gateway, it -> !it.location.equals(gateway.location), Ways.IN);
    pass(SETTLED_MS);

    assertThat(active()).allMatch(it -> it.coordinator().unreachable().isEmpty());
    assertMatchesAreAlerted(2_000);
  }

  /** It still hears the active location's heartbeats, but learns of no change to the rules. */
  @Test
  void aCoordinatorThatHasLostTheLogSaysNothingOfTheRules() {
    start("1 1 1");
    while (activeVoter() == world.alertLog.leader()) {
      replaceLeaderOfLog();
    }
    Machine leader = world.alertLog.leader();
    CoordinatorMachine third =
        world.coordinators.stream()
            .filter(it -> it != leader && it != activeVoter())
            .findFirst()
            .orElseThrow();
    cut(third, it -> it == leader, Ways.BOTH);
    Command delete = new Command.DeleteRule("busy", leader.nowMs() + 1_000);
    world.alertLog.append(leader, CommandCodec.encode(List.of(delete)));
    pass(SETTLED_MS);

    assertThat(world.coordinators).noneMatch(BrokenLinkTest::callsARuleLive);
    cuts.forEach(way -> world.fabric.heal(way.get(0), way.get(1)));
    pass(SETTLED_MS);
    assertThat(third.coordinator().ruleStatuses(third.nowMs())).contains(List.of());
  }

  private static boolean callsARuleLive(CoordinatorMachine machine) {
    return machine.coordinator().ruleStatuses(machine.nowMs()).orElse(List.of()).stream()
        .anyMatch(rule -> rule.state() == RuleStatus.State.LIVE);
  }

  private void assertAlertsGoOnAndAllReturn() {
    assertMatchesAreAlerted(3_000);
    pass(SETTLED_MS);
    assertNoWorkMovesFor(10_000);
    assertMatchesAreAlerted(2_000);

    cuts.forEach(way -> world.fabric.heal(way.get(0), way.get(1)));
    pass(SETTLED_MS);
    assertThat(world.coordinators).allMatch(it -> it.coordinator().liveness().isFit());
    assertMatchesAreAlerted(2_000);
    assertThat(everUnheard).isEmpty();
  }

  private void assertMatchesAreAlerted(long withinMs) {
    saveMatches();
    pass(withinMs);
    assertThat(alerts.size()).isEqualTo(batches * KEYS);
    assertThat(alerts.values()).allMatch(alert -> alert.unheard().isEmpty());
  }

  private void assertNoWorkMovesFor(long spanMs) {
    List<Long> before = shards();
    for (long passedMs = 0; passedMs < spanMs; passedMs += 50) {
      pass(50);
      assertThat(shards()).isEqualTo(before);
    }
  }

  private List<Long> shards() {
    return world.coordinators.stream().map(it -> it.coordinator().ownedShards()).toList();
  }

  /** Starts three sites, and teams of these sizes. */
  private void start(String sizes) {
    List<Topology.Group> teams = new ArrayList<>();
    for (String size : sizes.split(" ", -1)) {
      String prefix = "c" + teams.size() + "-";
      teams.add(
          new Topology.Group(
              "team " + teams.size(),
              IntStream.range(0, Integer.parseInt(size)).mapToObj(seat -> prefix + seat).toList()));
    }
    Topology usual = World.topology(List.of("s0", "s1", "s2"), 3, Topology.DEFAULT_BEAT_MS);
    Topology topology = new Topology(usual.sites(), teams, usual.beatMs());
    world = new World(topology, Script.parse(Stage.RULES), Plan.ADAPTIVE, true, seed);
    world.reader =
        (coordinator, offset, record) -> {
          if (record instanceof Command.Alert alert) {
            if (!alert.revision()) {
              assertThat(offsets.computeIfAbsent(alert.key(), key -> offset)).isEqualTo(offset);
            }
            alerts.put(alert.key(), alert);
          }
        };
    world.start();
    world.timeline.runUntil(0);
    world.timeline.every(
        20, () -> active().forEach(it -> everUnheard.addAll(it.coordinator().unreachable())));
  }

  private List<CoordinatorMachine> active() {
    return world.coordinators.stream()
        .filter(it -> it.isRunning() && it.coordinator().isActive())
        .toList();
  }

  private Machine activeVoter() {
    return active().get(0);
  }

  private void replaceLeaderOfLog() {
    Machine leader = world.alertLog.leader();
    List<String> voters = world.topology.voters();
    String next = voters.get((voters.indexOf(leader.name) + 1) % voters.size());
    world.alertLog.handOver(leader, world.machine(next));
    assertNoWorkMovesFor(1_000);
  }

  private Machine leaderOf(String site) {
    return world.sites.get(site).get(0).log.leader();
  }

  private void cut(Machine victim, Predicate<Machine> others, Ways ways) {
    for (Machine other : world.machines().stream().filter(others).toList()) {
      if (ways != Ways.IN) {
        cut(victim.name, other.name);
      }
      if (ways != Ways.OUT) {
        cut(other.name, victim.name);
      }
    }
  }

  private void cut(String from, String to) {
    world.fabric.cut(from, to);
    cuts.add(List.of(from, to));
  }

  /** Each key has one call at each of two sites. */
  private void saveMatches() {
    saveMatchesAt("s0", "s1");
  }

  private void saveMatchesAt(String one, String other) {
    batches++;
    for (String site : List.of(one, other)) {
      SiteMachine member = world.sites.get(site).get(0);
      List<Event> events =
          IntStream.range(0, KEYS)
              .mapToObj(key -> new Value.Text(batches + "-" + key))
              .map(key -> new Event(member.nowMs(), site, List.of(key, new Value.Chance(0.9))))
              .toList();
      member.save(BatchCodec.encode(new Batch(world.script.streams().get(0), null, 0, events)));
    }
  }

  private void pass(long spanMs) {
    world.timeline.runUntil(world.timeline.nowMs() + spanMs);
  }
}
