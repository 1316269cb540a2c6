package dev.insitu.coordinator.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.coordinator.feed.RelayFeed;
import dev.insitu.coordinator.liveness.Assignment;
import dev.insitu.coordinator.liveness.ClusterView;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.message.Credits;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.Scan;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.message.Request;
import dev.insitu.rules.Script;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** c1 follows c0 as the gateway of a site whose answers to probes have not come. */
class SiteGatewayTest implements Network, SiteGateway.Owner {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))),
          List.of(new Topology.Group("here", List.of("c0", "c1"))),
          Topology.DEFAULT_BEAT_MS);

  private final List<Message> sent = new ArrayList<>();
  private final List<Message> dealt = new ArrayList<>();

  @Test
  void afterADeathTheSiteIsGivenUpAtOnce() {
    assertThat(givenUpAfterMs(List.of("c1"))).isZero();
  }

  @Test
  void afterAHandoverItsLineGetsTimeToDrain() {
    assertThat(givenUpAfterMs(List.of("c0", "c1")))
        .isBetween(Timeouts.SESSION_TIMEOUT_MS, Timeouts.ALERT_DEADLINE_MS / 2);
  }

  @Test
  void restatementsThatFollowLostReportsRenewTheSubscriptionAtOnce() {
    SiteSubscription subscription = subscribedAtReportSix();

    assertThat(subscription.onRestatements("s0a", "c1", answer(1, 7), 600)).isFalse();
    assertThat(subscription.onRestatements("s0a", "c1", answer(1, 7), 610)).isFalse();

    assertThat(sent).containsExactly(new Message.Subscribe(Message.Subscribe.Action.TRY, 1, 6));
  }

  @Test
  void aSiteThatAnswersOnlyTheFirstOfTwoLookupsIsOverdueBeforeItsNextReport() {
    SiteSubscription subscription = subscribedAtReportSix();
    subscription.send(lookup(1), true, 0);
    subscription.send(lookup(2), true, 50);

    subscription.onRestatements("s0a", "c1", answer(1, 6), 80);
    assertThat(subscription.deadlines.isOverdue(0, 300)).isFalse();
    assertThat(subscription.deadlines.isOverdue(0, 400)).isTrue();

    subscription.onRestatements("s0a", "c1", answer(2, 6), 410);
    assertThat(subscription.deadlines.isOverdue(0, 690)).isFalse();
  }

  /** The late copy has a later beat than the one that the slow clock let the gateway believe. */
  @Test
  void aGreetingThatComesLateByASecondPathRepeatsNoReportWhenTheClockCatchesUp() {
    SiteGateway gateway = newGateway();
    gateway.follow(view(List.of("c1"), "c1"));
    SiteId site = new SiteId(0, "s0");
    Message greeting = new Message.Reports(Shards.ALL, true, 5, 5, 19, 0, 0, true, List.of());
    Message report = new Message.Reports(Shards.ALL, false, 5, 6, 20, 0, 0, false, List.of());

    gateway.fromSite(site, "s0a", "c1", greeting, 7_000);
    gateway.fromSite(site, "s0a", "c1", report, 7_020);
    gateway.fromSite(site, "s0a", "c0", greeting, 10_060);
    gateway.fromSite(site, "s0a", "c0", report, 10_070);

    assertThat(dealt)
        .filteredOn(it -> it instanceof Message.Reports taken && taken.next() > taken.first())
        .hasSize(1);
  }

  private SiteSubscription subscribedAtReportSix() {
    SiteSubscription subscription =
        new SiteSubscription(
            "c1", new SiteId(0, "s0"), 0, List.of("s0a"), this, 1, 5, Credits.UNLIMITED, false);
    subscription.receive(
        "s0a",
        "c1",
        new Message.Reports(Shards.ALL, true, 5, 6, 10, 0, 1, true, List.of()),
        0,
        500,
        0);
    sent.clear();
    return subscription;
  }

  private static Scan lookup(long id) {
    return new Scan(id, Scan.Scope.LOOKUP, Shards.ALL, 0, 0, 0, Scan.URGENT, List.of());
  }

  private static Message.Restatements answer(long id, long next) {
    Scan.Page page = new Scan.Page(id, Shards.ALL, 0, Slots.END, true, 0, Time.MAX_TIME);
    return new Message.Restatements(next, 10, 1, page, List.of());
  }

  @Test
  void aScanThatComesJustBeforeItBecomesTheGatewayIsPassedOn() {
    SiteGateway gateway = newGateway();
    Message scan = new Message.Scan(1, Message.Scan.Scope.MENTIONS, 1, 0, 0, 0, 0, List.of());
    gateway.toSite(new SiteId(0, "s0"), scan);
    gateway.follow(view(List.of("c1"), "c1"));
    assertThat(sent).hasSize(2).endsWith(scan);
  }

  @Test
  void moreRequestsThanAMessageHoldsAreSentInParts() {
    Assignment elsewhere = view(List.of("c0", "c1"), "c0").assignment();
    SiteRouter router =
        new SiteRouter(
            "c1",
            TOPOLOGY,
            new SiteIds(TOPOLOGY),
            this,
            () -> elsewhere,
            node -> true,
            newGateway(),
            this);
    for (int key = 0; key < 70_000; key++) {
      router.request(new SiteId(0, "s0"), new Request.Shrink(0, "+" + key, 0), true);
    }

    router.flush(false);

    IntSummaryStatistics sizes =
        sent.stream()
            .map(relay -> (Message.Requests) ((Message.Relay) relay).message())
            .mapToInt(part -> part.requests().size())
            .summaryStatistics();
    assertThat(sizes.getSum()).isEqualTo(70_000);
    assertThat(sizes.getMax()).isLessThanOrEqualTo(LinkDecoder.MAX_BATCH);
  }

  /** The probers may call any site silent for a moment, when their connections are new. */
  @Test
  void aSiteIsNotGivenUpWhileItWaitsForTheLogToTakeItsLoss() {
    SiteGateway gateway = newGateway();
    gateway.follow(view(List.of("c1"), "c1"));
    SiteId site = new SiteIds(TOPOLOGY).all().get(0);
    for (long nowMs = 0; nowMs < Timeouts.ALERT_DEADLINE_MS; nowMs += 10) {
      if (nowMs % 200 == 0) {
        gateway.fromSite(site, "s0a", "c1", new Message.Incarnation(-5_000, -9_000), nowMs);
      }
      gateway.poll(Set.of(), List.of(), nowMs);
      assertThat(gateway.unreachable()).isEmpty();
    }
    assertThat(givenUpAfterMs(List.of("c1"))).isLessThan(Timeouts.ALERT_DEADLINE_MS);
  }

  private SiteGateway newGateway() {
    AlertLogStateMachine log = new AlertLogStateMachine(TOPOLOGY, new InMemoryStore());
    AlertProposer proposer = new AlertProposer(entry -> new CompletableFuture<>());
    Script script = Script.parse("CREATE STREAM calls (caller TEXT);");
    return new SiteGateway(
        "c1",
        TOPOLOGY,
        new SiteIds(TOPOLOGY),
        this,
        log,
        new CatalogBootstrap("c1", TOPOLOGY, script, Plan.ADAPTIVE, log, proposer),
        new IncarnationCheck(log, proposer),
        new ListSender(log, proposer),
        new RejectionLogger(log, proposer),
        view(List.of("c0", "c1"), "c0"),
        this,
        new RelayFeed(
            new SiteIds(TOPOLOGY),
            TOPOLOGY.beatMs(),
            this,
            log.sent(),
            () -> FeatureLevel.NEWEST,
            0,
            some -> 0,
            id -> null,
            (site, fed) -> {}));
  }

  private long givenUpAfterMs(List<String> alive) {
    SiteGateway gateway = newGateway();
    gateway.follow(view(alive, "c1"));
    for (long nowMs = 0; nowMs < Timeouts.ALERT_DEADLINE_MS; nowMs += 10) {
      gateway.poll(Set.of(), List.of(), nowMs);
      if (gateway.unreachable().contains("s0")) {
        return nowMs;
      }
    }
    return Long.MAX_VALUE;
  }

  private static ClusterView view(List<String> alive, String gateway) {
    Assignment assignment =
        new Assignment(
            1, true, 0, alive, List.of(), Map.of(), Shards.NONE, List.of(List.of(gateway)), "c0");
    Assignment standby =
        new Assignment(1, false, -1, List.of(), List.of(), Map.of(), Shards.NONE, List.of(), "c0");
    return new ClusterView(assignment, standby, Set.of("s0"), Set.of(), Set.of(), 0, 0);
  }

  @Override
  public boolean isMerelySlow(SiteId site) {
    return false;
  }

  @Override
  public long delayMs() {
    return 0;
  }

  @Override
  public boolean isBehind() {
    return false;
  }

  @Override
  public long creditWindow(int owners) {
    return Credits.UNLIMITED;
  }

  @Override
  public void send(String node, Message message) {
    sent.add(message);
  }

  @Override
  public boolean isCongested(String node) {
    return false;
  }

  @Override
  public void receive(SiteId site, Message share) {
    dealt.add(share);
  }

  @Override
  public void logUnread(SiteId site, Message.Stretch dropped) {}

  @Override
  public long closedBeatOf(SiteId site) {
    return 0;
  }

  @Override
  public long cursorOf(SiteId site) {
    return Message.Subscribe.LATEST;
  }
}
