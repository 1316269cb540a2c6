package dev.insitu.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.coordinator.dispatch.SiteStreams;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.lane.KeyCoverage;
import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.lane.OpenKey;
import dev.insitu.coordinator.lane.SentRecorder;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.sent.UnheardEvents;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.SiteCommands.Checkpoint;
import dev.insitu.rules.Script;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shard 0 has been given all that its only site has said before beat 1,000. */
class ShardProgressTest {
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM calls (caller TEXT);
          CREATE RULE busy ON calls PARTITION BY caller WITHIN 1 MINUTE
          HAVING COUNT(*) >= 200 WITH PROBABILITY >= 0.6;""");
  private static final Topology TOPOLOGY =
      new Topology(List.of(new Topology.Group("s0", List.of("s0a"))), List.of(), 500);
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);
  private static final Checkpoint RECEIVED = new Checkpoint(Shards.ALL, 1000, Map.of(), List.of());
  private static final ShardBatch.Sites HEARD = sites(true, Shards.ALL);
  private static final ShardBatch.Sites LOADED = sites(true, Shards.NONE);
  private static final SiteId SITE = SITES.all().get(0);
  private static final ShardBatch.Sites ABSENT = sites(false, Shards.ALL);

  private final List<ShardOutput> output = new ArrayList<>();
  private final ShardEnvironment environment = newEnvironment();
  private final LaneState lane = newLane();
  private ShardProgress progress = startFrom(RECEIVED);

  @Test
  void onlyTheKeysThatAReplayWouldMissAreListed() {
    lane.reopen("old", Span.from(Time.GRAIN_MS + 1), 999);
    lane.reopen("new", Span.from(0), 1000);

    assertThat(checkpoint().beat()).isEqualTo(1000);
    assertThat(checkpoint().openKeys())
        .containsExactly(new Checkpoint.OpenKey(lane.id(), "old", Time.GRAIN_MS, 999));
  }

  @Test
  void theKeysThatDoNotFitHoldTheBeatBack() {
    IntStream.range(0, 500).forEach(i -> lane.reopen("k" + (499 - i), Span.from(0), 499 - i));

    Checkpoint checkpoint = checkpoint();
    assertThat(checkpoint.beat()).isBetween(1L, 499L);
    assertThat(checkpoint.openKeys().stream().map(Checkpoint.OpenKey::key).toList())
        .isEqualTo(IntStream.range(0, (int) checkpoint.beat()).mapToObj(i -> "k" + i).toList());
  }

  @Test
  void keysThatOnlyWaitForAnUnheardSiteAreOwedAReplayAndHoldNothingBack() {
    EvaluationContext heard = lane.context();
    lane.update(
        EvaluationContext.of(
            0, TOPOLOGY, heard.lane(), SITES.all(), heard.allowances(), ABSENT.positions()));
    for (int i = 0; i < 500; i++) {
      OpenKey key = lane.reopen("k" + i, Span.from(0), i);
      key.owe(0).pending = key.fresh;
      key.fresh = null;
      lane.open().file(key);
    }
    lane.reopen("busy", Span.from(0), 600);
    Checkpoint checkpoint = checkpoint();
    assertThat(checkpoint.beat()).isEqualTo(1000);
    assertThat(checkpoint.openKeys().get(0).key()).isEqualTo("busy");
    long firstUnlisted = checkpoint.openKeys().size() - 1;
    assertTheNextOwnerReplaysFrom(firstUnlisted);
  }

  @Test
  void anUnfinishedRescanHoldsTheBeatBack() {
    assertThat(progress.checkpoint(RECEIVED, 30).beat()).isEqualTo(30);
  }

  @Test
  void anAbsentSitesSnapshotStandsInForItsReplayAndHoldsTheBeatBackMeanwhile() {
    progress.update(ABSENT);
    progress.onOpened(40);
    lane.coverage().deferred().addKey("k", Span.from(0));

    assertThat(progress.update(HEARD)).isTrue();

    assertThat(output).isEmpty();
    assertThat(checkpoint().beat()).isEqualTo(40);
    lane.coverage().setLoading(false);
    assertThat(checkpoint().beat()).isEqualTo(1000);
  }

  /** That is so if some of their windows may expire before its snapshot is in. */
  @Test
  void anAbsentSiteIsOwedOneReplayFromTheOldestKeyThatWasEvaluatedWithoutIt() {
    lane.coverage().deferred().addKey("k", Span.from(-Time.LATEST_MS));
    progress.update(ABSENT);
    progress.onOpened(40);
    progress.onOpened(50);
    assertThat(progress.update(ABSENT)).isFalse();
    assertThat(output).isEmpty();

    assertThat(progress.update(HEARD)).isTrue();
    assertThat(progress.update(HEARD)).isFalse();
    assertThat(checkpoint().laggards()).isEqualTo(Map.of("s0", 40L));
    progress.update(LOADED);
    progress.update(LOADED);
    assertThat(output).containsExactly(new ShardOutput.Replay(0, 40, null));
  }

  @Test
  void keysThatWereOpenWhenASiteLeftAreOwedTooEvenByTheNextOwner() {
    lane.reopen("k", Span.from(0), 40);
    progress.update(ABSENT);
    assertThat(checkpoint().laggards()).isEqualTo(Map.of("s0", 40L));

    assertTheNextOwnerReplaysFrom(40);
  }

  @Test
  void aSiteThatLeftAfterItsSnapshotIsOwedNothing() {
    progress.update(sites(false, Shards.NONE));
    progress.onOpened(40);

    assertThat(progress.update(sites(true, Shards.NONE))).isFalse();
    assertThat(output).isEmpty();
  }

  @Test
  void theFirstReplayPaysADebtThatIsNoOlderThanTheCheckpoint() {
    progress = startFrom(new Checkpoint(Shards.ALL, 40, Map.of("s0", 40L), List.of()));
    progress.update(HEARD);
    assertThat(checkpoint().laggards()).isEqualTo(Map.of("s0", 40L));

    progress.update(LOADED);
    assertThat(checkpoint().laggards()).isEmpty();
    assertThat(output).isEmpty();
  }

  @Test
  void butNotIfTheSiteWasAbsentFromThatReplay() {
    progress = startFrom(new Checkpoint(Shards.ALL, 40, Map.of("s0", 40L), List.of()));
    progress.update(ABSENT);
    progress.update(HEARD);
    progress.update(LOADED);

    assertThat(output)
        .containsExactly(new ShardOutput.Replay(0, 40, SITE), new ShardOutput.Replay(0, 40, null));
  }

  /** The site does at once, and stays a laggard until all have been asked. */
  private void assertTheNextOwnerReplaysFrom(long beat) {
    progress = startFrom(checkpoint());
    progress.update(HEARD);
    progress.update(HEARD);
    assertThat(output).containsExactly(new ShardOutput.Replay(0, beat, SITE));
    assertThat(checkpoint().laggards()).isEqualTo(Map.of("s0", beat));

    output.clear();
    progress.update(LOADED);
    progress.update(LOADED);
    assertThat(output).containsExactly(new ShardOutput.Replay(0, beat, null));
  }

  private Checkpoint checkpoint() {
    return progress.checkpoint(RECEIVED, OpenKey.NO_BEAT);
  }

  private ShardProgress startFrom(Checkpoint start) {
    return new ShardProgress(0, environment, List.of(lane), start);
  }

  private static ShardBatch.Sites sites(boolean heard, long loading) {
    return new ShardBatch.Sites(
        List.of(new SitePosition(heard, 1000, Shards.NONE, loading, 0, 0, 0)),
        heard ? List.of() : SITES.all(),
        heard ? loading : Shards.NONE);
  }

  private LaneState newLane() {
    ShardDispatcher dispatcher = new ShardDispatcher(TOPOLOGY, environment, new SiteStreams(SITES));
    dispatcher.followCatalog();
    return new LaneState(
        dispatcher.contexts(0).get(0),
        environment,
        new SentRecorder(0, environment, RECEIVED),
        new UnheardEvents(0, dispatcher.contexts(0).get(0).lane(), environment),
        new KeyCoverage(output::add));
  }

  private ShardEnvironment newEnvironment() {
    AlertLogStateMachine log = new AlertLogStateMachine(TOPOLOGY, new InMemoryStore());
    List<String> rules = List.of(SCRIPT.rules().get(0).text());
    log.apply(
        0,
        CommandCodec.encode(
            List.of(new Command.Found("c0", 1, Plan.ADAPTIVE, SCRIPT.streams(), rules, 0))));
    Workers idle =
        new Workers() {
          @Override
          public void execute(Runnable turn) {}

          @Override
          public void executeCostly(int level, String rule, CostlyTask task) {}
        };
    return new ShardEnvironment(
        SITES,
        log,
        new AlertProposer(entry -> new CompletableFuture<>()),
        idle,
        new MemoryBudget(Long.MAX_VALUE),
        output::add);
  }
}
