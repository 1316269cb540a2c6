package dev.insitu.coordinator.feed;

import static dev.insitu.coordinator.feed.RelayFeedTest.TOPOLOGY;
import static dev.insitu.coordinator.feed.RelayFeedTest.viewOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.sent.Keying;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.Reports;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.message.Statement.Push;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A relay whose pushes are in the log, from the active gateway c0 to the standby's, c1. */
class NamedPushesTest implements Network {
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM calls (caller TEXT, callee TEXT, duration INT);
          CREATE RULE one ON calls PARTITION BY caller WITHIN 1 MINUTE
          HAVING SUM(duration) > 2400 WITH PROBABILITY >= 0.8;
          CREATE RULE pair ON calls PARTITION BY caller, callee WITHIN 1 MINUTE
          HAVING SUM(duration) > 2400 WITH PROBABILITY >= 0.8;
          CREATE RULE dear ON calls PARTITION BY E164(caller, 'HR') WITHIN 1 MINUTE
          HAVING SUM(duration) > 2400 WITH PROBABILITY >= 0.8;""");
  private static final List<Lane> LANES = List.of(lane(0), lane(1), lane(2));
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);
  private static final SiteId SITE = SITES.all().get(1);
  private static final int BEAT_MS = TOPOLOGY.beatMs();

  private final AlertLogStateMachine activeLog = newLog();
  private final AlertLogStateMachine standbyLog = newLog();
  private final List<Reports> fed = new ArrayList<>();
  private final RelayFeed active = newFeed(activeLog);
  private final RelayFeed standby = newFeed(standbyLog);
  private final LinkEncoder encoder = new LinkEncoder(BEAT_MS);
  private final LinkDecoder decoder = new LinkDecoder(BEAT_MS);
  private final SplittableRandom random = new SplittableRandom(77);
  private long nowMs = 1_000_000;
  private long next;
  private long seq;
  private int bytes;

  NamedPushesTest() {
    pass(BEAT_MS);
  }

  @Test
  void aPushThatTheLogHasTakesAboutABitEvenOnANewLink() {
    List<Push> pushes = pushes(400);
    publish(pushes);
    log(pushes, activeLog, standbyLog);
    pass(BEAT_MS);

    assertThat(fedStatements()).isEqualTo(pushes);
    assertThat(bytes).isLessThan(60);
  }

  @Test
  void manyPushesWaitForTheirBlockAndThenGoAtOnce() {
    List<Push> pushes = pushes(40);
    publish(pushes);
    pass(BEAT_MS - 60);
    assertThat(fed).isEmpty();

    log(pushes, activeLog, standbyLog);
    pass(20);
    assertThat(fedStatements()).isEqualTo(pushes);
  }

  @Test
  void fewPushesDoNotWait() {
    publish(pushes(3));
    pass(BEAT_MS - 60);

    assertThat(fedStatements()).hasSize(3);
  }

  @Test
  void pushesWhoseKeysAreDearToWorkOutGoInFullAndDoNotWait() {
    String phone = "+385912345678";
    List<Value> values = List.of(new Value.Text(phone), Value.ABSENT, new Value.Int(5));
    publish(IntStream.range(0, 40).mapToObj(i -> new Push(2, phone, nowMs, 0, i, values)).toList());
    pass(BEAT_MS - 60);

    assertThat(fedStatements()).hasSize(40);
  }

  @Test
  void namesHoldAfterMoreBlocksThanAreKeptBetweenTwoPolls() {
    List<Push> pushes = pushes(300);
    publish(pushes.subList(100, 300));
    pushes.forEach(push -> log(List.of(push), activeLog, standbyLog));
    pass(BEAT_MS);

    assertThat(fedStatements()).isEqualTo(pushes.subList(100, 300));
    assertThat(bytes).isLessThan(60);
  }

  @Test
  void aLogThatIsStuckDelaysTheRelayByOneBeat() {
    List<Push> pushes = pushes(40);
    publish(pushes);
    pass(2 * BEAT_MS - 60);

    assertThat(fedStatements()).containsExactlyInAnyOrderElementsOf(pushes);
  }

  @Test
  void theStandbyWaitsAMomentForItsOwnLog() {
    List<Push> pushes = pushes(400);
    publish(pushes);
    log(pushes, activeLog);
    pass(100);
    assertThat(bytes).isPositive();
    assertThat(fed).isEmpty();

    log(pushes, standbyLog);
    pass(20);
    assertThat(fedStatements()).isEqualTo(pushes);
  }

  @Test
  void itWaitsLongerForALogThatWorksOffABurst() {
    List<Push> pushes = pushes(400);
    publish(pushes);
    IntStream.range(0, 5).forEach(i -> log(pushes.subList(80 * i, 80 * i + 80), activeLog));
    for (int i = 0; i < 5; i++) {
      pass(120);
      log(pushes.subList(80 * i, 80 * i + 80), standbyLog);
    }
    pass(20);

    assertThat(fedStatements()).isEqualTo(pushes);
  }

  @Test
  void aStandbyWhoseLogIsStuckGetsTheEventsWhenItAsksAgain() {
    List<Push> pushes = pushes(400);
    publish(pushes);
    log(pushes, activeLog);
    pass(BEAT_MS);
    assertThat(fed).isEmpty();

    standby.rewind(SITE, 0, nowMs);
    pass(40);
    assertThat(fedStatements()).containsExactlyInAnyOrderElementsOf(pushes);
  }

  /** One of the two has been restored from a copy. */
  @Test
  void aLogWithOtherEventsInTheSamePlacesFeedsNone() {
    List<Push> pushes = pushes(400);
    publish(pushes);
    log(pushes, activeLog);
    log(pushes(400), standbyLog);
    pass(2 * BEAT_MS);

    assertThat(bytes).isPositive();
    assertThat(fed).isEmpty();
  }

  @Test
  void aSilenceThatTheLogHasOvertakenIsDropped() {
    Reports silence = new Reports(Shards.ALL, false, 5, 5, 9, 0, 0, false, List.of());
    active.publish(SITE, silence, nowMs);
    log(pushes(1), activeLog, standbyLog);
    pass(BEAT_MS);
    assertThat(fed).isEmpty();

    active.publish(SITE, silence, nowMs);
    pass(BEAT_MS);
    assertThat(fed).containsExactly(silence);
  }

  @Test
  void eachKeysStatementsKeepTheirOrderWhateverTheLogHasOfThem() {
    for (int round = 0; round < 200; round++) {
      List<Statement> said = new ArrayList<>();
      List<Push> logged = new ArrayList<>();
      for (int i = 0; i < 60; i++) {
        Push push = oddPush();
        boolean isLimit = random.nextInt(8) == 0;
        said.add(isLimit ? new Statement.Limit(push.lane(), push.key(), 0, 0, 4096, 3) : push);
        logged.addAll(Collections.nCopies(random.nextInt(3), push));
      }
      Collections.swap(logged, random.nextInt(logged.size()), random.nextInt(logged.size()));
      fed.clear();
      publish(said);
      log(logged, activeLog, standbyLog);
      pass(2 * BEAT_MS);

      assertThat(byKey(fedStatements())).isEqualTo(byKey(said));
    }
  }

  private static Map<String, List<Statement>> byKey(List<Statement> statements) {
    return statements.stream().collect(Collectors.groupingBy(it -> ((Statement.OfKey) it).key()));
  }

  private Push oddPush() {
    int lane = random.nextInt(2);
    String caller = "+" + random.nextInt(12);
    boolean isWide = lane == 1 || random.nextBoolean();
    List<Value> values =
        List.of(
            lane == 0 ? Value.ABSENT : new Value.Text(caller),
            isWide ? new Value.Text("x") : Value.ABSENT,
            new Value.Int(random.nextInt(100)));
    return new Push(
        lane,
        lane == 0 ? caller : "[\"" + caller + "\",\"x\"]",
        nowMs - random.nextInt(60_000),
        nowMs / BEAT_MS - random.nextInt(3),
        seq++,
        random.nextBoolean(),
        values,
        Projection.of(values),
        random.nextInt(3) == 0 ? Projection.of(values).upTo(random.nextInt(3)) : null,
        Statement.ALL_RULES);
  }

  private List<Push> pushes(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new Push(
                        0,
                        "+" + random.nextInt(30_000_000),
                        nowMs - count + i,
                        nowMs / BEAT_MS,
                        seq++,
                        List.of(Value.ABSENT, Value.ABSENT, new Value.Int(random.nextInt(900))))
                    .withExhibit(false))
        .toList();
  }

  private void publish(List<? extends Statement> statements) {
    List<Statement> all = List.copyOf(statements);
    active.publish(
        SITE,
        new Reports(Shards.ALL, false, next, ++next, nowMs / BEAT_MS, 0, 1, false, all),
        nowMs);
  }

  private static void log(List<Push> pushes, AlertLogStateMachine... logs) {
    Block block = Block.growing(0, false);
    for (Push push : pushes) {
      Lane lane = LANES.get(push.lane());
      Keying keying = new Keying(lane.stream(), lane.key());
      block
          .events()
          .add(
              keying
                  .sent(lane.restore(SITE.name(), push.key(), push), push.columns())
                  .withSeq(push.seq()));
    }
    for (AlertLogStateMachine log : logs) {
      assertThat(log.apply(log.appliedIndex() + 1, CommandCodec.encode(List.of(block)))).isEmpty();
    }
  }

  private List<Statement> fedStatements() {
    return fed.stream().flatMap(reports -> reports.statements().stream()).toList();
  }

  private void pass(long spanMs) {
    for (long untilMs = nowMs + spanMs; nowMs < untilMs; nowMs += 20) {
      active.poll(viewOf("c0"), false, nowMs);
      standby.poll(viewOf("c1"), false, nowMs);
    }
  }

  private RelayFeed newFeed(AlertLogStateMachine log) {
    return new RelayFeed(
        SITES,
        BEAT_MS,
        this,
        log.sent(),
        () -> FeatureLevel.NEWEST,
        1 << 20,
        statements -> 100L * statements.size(),
        LANES::get,
        (site, stretch) -> fed.add((Reports) stretch));
  }

  private static AlertLogStateMachine newLog() {
    return new AlertLogStateMachine(TOPOLOGY, new InMemoryStore());
  }

  private static Lane lane(int id) {
    return new Lane(
        LaneSpec.of(id, Plan.ADAPTIVE, SCRIPT.rules().subList(id, id + 1)), SCRIPT.streams());
  }

  @Override
  public void send(String node, Message message) {
    if (node.equals("c0")) {
      active.receive(message, nowMs);
    } else {
      byte[] coded = encoder.encode(message);
      bytes += coded.length;
      standby.receive(decoder.decode(coded), nowMs);
    }
  }

  @Override
  public boolean isCongested(String node) {
    return false;
  }
}
