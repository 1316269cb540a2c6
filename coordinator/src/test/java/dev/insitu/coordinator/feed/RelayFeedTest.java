package dev.insitu.coordinator.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.coordinator.liveness.Assignment;
import dev.insitu.coordinator.liveness.ClusterView;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.message.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** An active gateway, c0, and the standby's, c1. */
class RelayFeedTest implements Network {
  private static final int BEAT_MS = 500;
  private static final long MOST_BYTES = 100_000;
  static final Topology TOPOLOGY =
      new Topology(
          List.of(group("s0", "s0a"), group("s1", "s1a")),
          List.of(group("north", "c0"), group("east", "c1")),
          BEAT_MS);
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);
  private static final SiteId QUIET = SITES.all().get(1);
  private static final SiteId BUSY = SITES.all().get(0);

  private final Map<SiteId, List<Message.Reports>> fed = new HashMap<>();
  private final RelayFeed active = newFeed();
  private final RelayFeed standby = newFeed();
  private final Map<SiteId, Long> next = new HashMap<>();
  private long nowMs;
  private boolean isCongested;
  private boolean fillsUp;
  private boolean isBusy;
  private int messages;

  @Test
  void aBeatsReportsOfAllSitesGoInOneMessage() {
    publish(BUSY, 1);
    publish(BUSY, 1);
    publish(QUIET, 1);
    passBeat();

    assertThat(messages).isOne();
    assertThat(firsts(BUSY)).containsExactly(0L, 1L);
    assertThat(firsts(QUIET)).containsExactly(0L);
  }

  @Test
  void nothingIsSentIntoAFullLinkAndAllFollowsInOrder() {
    isCongested = true;
    runBeats(10);
    assertThat(messages).isZero();

    isCongested = false;
    passBeat();
    assertThat(firsts(QUIET)).isEqualTo(LongStream.range(0, 10).boxed().toList());
  }

  @Test
  void whatHasNotBeenRelayedWaitsForAsLongAsThereIsRoom() {
    isCongested = true;
    runBeats(100);
    isCongested = false;
    passBeat();
    assertThat(firsts(QUIET)).isEqualTo(LongStream.range(0, 100).boxed().toList());
  }

  @Test
  void theBacklogOfAnUnheardSiteWaitsWhileVerdictsDo() {
    isBusy = true;
    publish(BUSY, 1);
    runBeats(2);
    assertThat(fed).containsOnlyKeys(QUIET);

    isBusy = false;
    passBeat();
    assertThat(firsts(BUSY)).containsExactly(0L);
  }

  @Test
  void aRewindBringsOneSiteAgainFromTheReportThatIsWanted() {
    runBeats(10);
    fed.clear();

    standby.rewind(QUIET, 7, nowMs);
    passBeat();

    assertThat(fed).containsOnlyKeys(QUIET);
    assertThat(firsts(QUIET)).containsExactly(7L, 8L, 9L);
    assertThat(fed.get(QUIET)).noneMatch(Message.Reports::greeting);
  }

  @Test
  void whatIsNoLongerKeptIsToldByAGreeting() {
    runBeats(100);
    fed.clear();

    standby.rewind(QUIET, 7, nowMs);
    passBeat();

    assertThat(firsts(QUIET)).containsExactly(96L, 97L, 98L, 99L);
    assertThat(fed.get(QUIET).stream().map(Message.Reports::greeting))
        .containsExactly(true, false, false, false);
  }

  @Test
  void aSitesGreetingIsPassedOnOnlyIfItHasSkippedReports() {
    active.publish(QUIET, reports(5, 0).withGreeting(true), nowMs);
    active.publish(QUIET, reports(6, 0).withGreeting(true), nowMs);
    active.publish(QUIET, reports(9, 0).withGreeting(true), nowMs);
    passBeat();

    assertThat(fed.get(QUIET).stream().map(Message.Reports::greeting))
        .containsExactly(false, false, true);
  }

  @Test
  void aFloodThatOutgrowsTheBufferCostsNoOtherSiteItsReports() {
    isCongested = true;
    for (int beat = 0; beat < 10; beat++) {
      publish(BUSY, 5_000);
      runBeats(1);
    }
    isCongested = false;
    passBeat();

    assertThat(firsts(QUIET)).hasSize(10);
    assertThat(firsts(BUSY)).hasSizeBetween(1, 3).endsWith(9L);
  }

  @Test
  void aBacklogThatWouldNotFitAsObjectsComesWhole() {
    isCongested = true;
    for (int beat = 0; beat < 20; beat++) {
      publish(BUSY, 300);
      passBeat();
    }
    isCongested = false;
    passBeat();

    assertThat(fed.get(BUSY))
        .isEqualTo(LongStream.range(0, 20).mapToObj(number -> reports(number, 300)).toList());
  }

  /** A link counts a message from when it is given, and codes it on another thread. */
  @Test
  void aLinkThatIsFullAfterEachPollStillCarriesThousandsOfClaimsInEach() {
    fillsUp = true;
    publish(BUSY, 600);
    publish(QUIET, 600);
    active.poll(viewOf("c0"), false, BEAT_MS);

    assertThat(fed).containsOnlyKeys(BUSY, QUIET);
  }

  private RelayFeed newFeed() {
    return new RelayFeed(
        SITES,
        BEAT_MS,
        this,
        new AlertLogStateMachine(TOPOLOGY, new InMemoryStore()).sent(),
        () -> FeatureLevel.NEWEST,
        MOST_BYTES,
        statements -> 100L * statements.size(),
        id -> null,
        (site, stretch) ->
            fed.computeIfAbsent(site, unused -> new ArrayList<>()).add((Message.Reports) stretch));
  }

  private List<Long> firsts(SiteId site) {
    return fed.getOrDefault(site, List.of()).stream().map(Message.Reports::first).toList();
  }

  private void runBeats(int beats) {
    for (int beat = 0; beat < beats; beat++) {
      publish(QUIET, 1);
      passBeat();
    }
  }

  private void publish(SiteId site, int claims) {
    active.publish(site, reports(next.merge(site, 1L, Long::sum) - 1, claims), nowMs);
  }

  private static Message.Reports reports(long number, int claims) {
    Statement claim = new Statement.Claim(0, "+1", Statement.ALL_RULES, 0, 1);
    return new Message.Reports(
        Shards.ALL,
        false,
        number,
        number + 1,
        number,
        0,
        1,
        false,
        Collections.nCopies(claims, claim));
  }

  private void passBeat() {
    for (long untilMs = nowMs + BEAT_MS; nowMs < untilMs; nowMs += 20) {
      standby.poll(viewOf("c1"), false, nowMs);
      active.poll(viewOf("c0"), isBusy, nowMs);
    }
  }

  static ClusterView viewOf(String node) {
    return new ClusterView(
        team(0, node), team(1, node), Set.of(), Set.of(), Set.of(BUSY.name()), 0, 0);
  }

  private static Assignment team(int location, String node) {
    String member = "c" + location;
    return new Assignment(
        1,
        member.equals(node),
        location,
        List.of(member),
        Collections.nCopies(Shards.COUNT, member),
        Map.of(member, Shards.ALL),
        member.equals(node) ? Shards.ALL : Shards.NONE,
        List.of(List.of("c0", "c0"), List.of("c1", "c1")),
        "c0");
  }

  private static Topology.Group group(String name, String member) {
    return new Topology.Group(name, List.of(member));
  }

  @Override
  public void send(String node, Message message) {
    messages++;
    isCongested |= fillsUp;
    assertThat((node.equals("c0") ? active : standby).receive(message, nowMs)).isTrue();
  }

  @Override
  public boolean isCongested(String node) {
    return isCongested;
  }
}
