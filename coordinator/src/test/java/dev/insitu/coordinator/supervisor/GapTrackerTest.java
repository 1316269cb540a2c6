package dev.insitu.coordinator.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.coordinator.dispatch.SiteStreams;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.SiteCommands.Checkpoint;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The lead of a team hears its one site without a break, and owns none of the shards in question.
 */
class GapTrackerTest implements Workers {
  private static final long MINUTE_MS = 60_000;
  private static final long START_MS = 600 * MINUTE_MS;
  private static final String KEY = "+1";
  private static final long SHARD = Shards.only(Shards.of(KEY));

  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))),
          List.of(new Topology.Group("here", List.of("c0", "c1"))),
          500);
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);
  private static final SiteId SITE = SITES.all().get(0);

  private final ArrayDeque<byte[]> appended = new ArrayDeque<>();
  private final AlertLogStateMachine log = new AlertLogStateMachine(TOPOLOGY, new InMemoryStore());
  private final AlertProposer proposer =
      new AlertProposer(
          entry -> {
            appended.add(entry);
            return new CompletableFuture<>();
          });
  private final SiteStreams streams = new SiteStreams(SITES);
  private final ShardDispatcher dispatcher =
      new ShardDispatcher(
          TOPOLOGY,
          new ShardEnvironment(
              SITES, log, proposer, this, new MemoryBudget(Long.MAX_VALUE), output -> {}),
          streams);
  private final GapTracker gaps = new GapTracker(TOPOLOGY, log, proposer, streams);

  private long nowMs = START_MS;

  @Test
  void aGapThatWaitedForTheLogAlsoStandsForWhatExpiredMeanwhile() {
    long firstMs = nowMs - 66 * MINUTE_MS;
    for (int minute = 0; minute < 15; minute++) {
      gaps.onWaiting(SITE, nowMs - 66 * MINUTE_MS, nowMs);
      passMinute();
    }
    long lastMs = nowMs - 66 * MINUTE_MS;

    passMinutesWithLog(2, Shards.ALL);

    assertThat(log.hasGap("s0", firstMs, lastMs)).isTrue();
  }

  @Test
  void aSiteIsSettledWhileAllShardsGoOn() {
    passMinutesWithLog(10, Shards.ALL);

    assertThat(log.settledBeat("s0")).isGreaterThan(TOPOLOGY.beatOf(nowMs - 2 * MINUTE_MS));
  }

  @Test
  void aSiteIsNotSettledBeyondAShardThatStandsStill() {
    passMinutesWithLog(1, Shards.ALL);
    passMinutesWithLog(10, ~SHARD);

    assertThat(log.settledBeat("s0")).isLessThanOrEqualTo(TOPOLOGY.beatOf(START_MS));
  }

  @Test
  void aSiteIsNotSettledWhileAnotherOwnerDoesNotHearIt() {
    long unheardBeat = TOPOLOGY.beatOf(nowMs);
    for (int minute = 0; minute < 10; minute++) {
      apply(new Checkpoint(SHARD, TOPOLOGY.beatOf(nowMs), Map.of("s0", unheardBeat), List.of()));
      passMinutesWithLog(1, ~SHARD);
    }

    assertThat(log.settledBeat("s0")).isLessThanOrEqualTo(unheardBeat);
  }

  @Test
  void aSiteThatIsAwayKeepsItsFirstOpenBeat() {
    long beat = TOPOLOGY.beatOf(nowMs);
    apply(new Command.Settled(beat, Map.of("s0", beat - 3_000), Map.of("s0", beat - 7_500)));
    streams.of(SITE).heard = false;

    passMinutesWithLog(3, Shards.ALL);

    assertThat(log.firstOpenMs("s0")).isEqualTo(TOPOLOGY.timeOf(beat - 7_500));
  }

  @Test
  void aListedKeyThatExpiredWithoutAnOwnerGetsAGap() {
    long endMs = nowMs - 50 * MINUTE_MS;
    takeOverListedKey(endMs, 20 * MINUTE_MS);

    assertThat(log.hasGap("s0", endMs, endMs)).isTrue();
  }

  @Test
  void aListedKeyThatIsOpenFromTheBeginningOfTimeGetsNoGapForAShortOutage() {
    takeOverListedKey(Time.MIN_TIME, 2 * MINUTE_MS);

    assertThat(log.records().nextOffset()).isZero();
  }

  @Test
  void theGapOfASiteThatWasNeverSettledBeginsWithTheOldestEventThatItCouldSave() {
    register(Time.MAX_TIME);
    nowMs += 150 * MINUTE_MS;
    streams.of(SITE).closedBeat = TOPOLOGY.beatOf(nowMs);

    gaps.onScanned(streams.of(SITE), 1 << 24, nowMs);
    passMinutesWithLog(1, Shards.ALL);

    assertThat(firstGap().fromMs()).isEqualTo(START_MS - Time.EVALUATED_MS);
  }

  @Test
  void soDoesTheGapForAllOfItsDisks() {
    found();
    register(Time.MAX_TIME);
    nowMs += MINUTE_MS;

    register(0);

    assertThat(firstGap().fromMs()).isEqualTo(START_MS - Time.EVALUATED_MS);
  }

  /** A replay without a checkpoint opens a key's ends from the beginning of time. */
  @Test
  void aYoungClusterOwesNoGapForSuchEnds() {
    found();
    passMinute();
    gaps.onScanned(streams.of(SITE), 1, nowMs);

    awaitAllEndsSince(Message.Scan.EVERYTHING);
    passMinutesWithLog(1, Shards.ALL);

    assertThat(log.records().nextOffset()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"2, false", "10, true"})
  void settledEventsOfAKeyThatIsStillOpenGetAGapOnlyIfTheyMayHaveExpired(
      int minutes, boolean mayHave) {
    found();
    passMinutesWithLog(70, Shards.ALL);
    long sinceBeat = TOPOLOGY.beatOf(nowMs - MINUTE_MS / 2) - 1;
    long oldestMs = TOPOLOGY.timeOf(sinceBeat) - Time.LATEST_MS;
    passMinutesWithLog(minutes, Shards.ALL);
    gaps.onScanned(streams.of(SITE), 1, nowMs);

    awaitAllEndsSince(sinceBeat);
    passMinutesWithLog(1, Shards.ALL);

    assertThat(log.records().nextOffset()).isEqualTo(mayHave ? 1 : 0);
    assertThat(log.hasGap("s0", oldestMs, oldestMs)).isEqualTo(mayHave);
  }

  private void awaitAllEndsSince(long beat) {
    gaps.onPending(new ShardOutput.Pending(SITE, Time.MIN_TIME, nowMs, beat, 0), nowMs);
  }

  private void found() {
    apply(new Command.Found("c0", 1, Plan.ADAPTIVE, List.of(), List.of(), nowMs, FeatureLevel.V12));
  }

  private void register(long lostFromMs) {
    apply(new Command.Register("s0", new Message.Incarnation(nowMs, lostFromMs), nowMs));
  }

  private Command.Gap firstGap() {
    return (Command.Gap) log.records().read(AlertFilter.ALL, 0, 1).items().get(0).record();
  }

  private void takeOverListedKey(long fromMs, long outageMs) {
    long beat = TOPOLOGY.beatOf(nowMs);
    Checkpoint.OpenKey key = new Checkpoint.OpenKey(0, KEY, fromMs, beat - 1);
    apply(new Checkpoint(SHARD, beat, Map.of(), List.of(key)));
    nowMs += outageMs;
    gaps.onAcquired(SHARD, nowMs);
    passMinutesWithLog(1, ~SHARD);
  }

  /** The log commits all that is proposed, and these shards write checkpoints. */
  private void passMinutesWithLog(int minutes, long shards) {
    for (int minute = 0; minute < minutes; minute++) {
      apply(new Checkpoint(shards, TOPOLOGY.beatOf(nowMs), Map.of(), List.of()));
      passMinute();
      while (!appended.isEmpty()) {
        log.apply(log.appliedIndex() + 1, appended.element());
        proposer.onApplied(appended.remove());
      }
    }
  }

  private void passMinute() {
    nowMs += MINUTE_MS;
    streams.of(SITE).cursor = 0;
    streams.of(SITE).closedBeat = TOPOLOGY.beatOf(nowMs);
    gaps.poll(true, dispatcher, nowMs);
    proposer.flush();
  }

  private void apply(Command command) {
    log.apply(log.appliedIndex() + 1, CommandCodec.encode(List.of(command)));
  }

  @Override
  public void execute(Runnable turn) {
    turn.run();
  }

  @Override
  public void executeCostly(int level, String rule, CostlyTask task) {
    throw new AssertionError("no key is costly");
  }
}
