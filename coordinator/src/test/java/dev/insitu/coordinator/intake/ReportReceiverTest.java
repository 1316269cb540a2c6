package dev.insitu.coordinator.intake;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.coordinator.dispatch.SiteStreams;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.recovery.RecoveryScheduler;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.supervisor.FilterPlanner;
import dev.insitu.coordinator.supervisor.GapTracker;
import dev.insitu.coordinator.supervisor.Governor;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.Scan;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An owner has read one call in report 1, and reports up to 2. Two calls would be a hit. */
class ReportReceiverTest implements Workers {
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM calls (caller TEXT);
          CREATE RULE busy ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= 2;""");
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))),
          List.of(new Topology.Group("here", List.of("c0"))),
          500);
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);
  private static final SiteId SITE = SITES.all().get(0);

  /** The beat that report 0 closes. Each later report closes one more. */
  private static final long FIRST_BEAT = 1000;

  private static final long TWO_HOURS_OF_BEATS = 14_400;

  private final ArrayDeque<Runnable> turns = new ArrayDeque<>();
  private final List<Command> proposed = new ArrayList<>();
  private final AlertLogStateMachine log = new AlertLogStateMachine(TOPOLOGY, new InMemoryStore());
  private final AlertProposer proposer =
      new AlertProposer(
          entry -> {
            proposed.addAll(CommandCodec.decode(entry));
            return new CompletableFuture<>();
          });
  private final SiteStreams streams = new SiteStreams(SITES);
  private final ShardDispatcher dispatcher =
      new ShardDispatcher(
          TOPOLOGY,
          new ShardEnvironment(
              SITES, log, proposer, this, new MemoryBudget(Long.MAX_VALUE), output -> {}),
          streams);
  private final List<Message> scans = new ArrayList<>();
  private final RecoveryScheduler recovery =
      new RecoveryScheduler(
          "c0", TOPOLOGY, log, streams, dispatcher, (site, scan) -> scans.add(scan));
  private final GapTracker gaps = new GapTracker(TOPOLOGY, log, proposer, streams);
  private final ReportReceiver receiver =
      new ReportReceiver(
          TOPOLOGY,
          log,
          streams,
          dispatcher,
          recovery,
          gaps,
          new FilterPlanner(SITES, log, proposer),
          new Governor(TOPOLOGY, SITES, () -> 1 << 30, proposer, dispatcher));

  /** The age of the oldest unsettled event, as the site's scans tell it. */
  private int unsettledMinutes;

  @BeforeEach
  void readThreeReports() {
    List<String> rules = List.of(SCRIPT.rules().get(0).text());
    log.apply(
        0,
        CommandCodec.encode(
            List.of(new Command.Found("c0", 1, Plan.ADAPTIVE, SCRIPT.streams(), rules, 0))));
    recovery.assign(Shards.ALL, TOPOLOGY.timeOf(FIRST_BEAT));
    receive(0, 1, new Statement.Allowance(lane().id(), lane().members().get(0).id(), Steps.NONE));
    receive(1, 2, call(1));
    receive(2, 3);
  }

  @Test
  void aSecondCallIsAHit() {
    receive(3, 4, call(3));

    assertThat(proposed).hasAtLeastOneElementOfType(Command.Alert.class);
  }

  /** A new gateway subscribes from its own place, and the site merges the reports since. */
  @Test
  void aCallThatComesAgainAmongNewReportsIsNotCountedTwice() {
    receive(1, 4, call(1));

    assertThat(proposed).noneMatch(Command.Alert.class::isInstance);
  }

  @Test
  void recentMentionsDoNotWaitForTheReportsOfANewBeat() {
    turns.clear();
    dispatcher.add(SITE, List.of(call(2)), FIRST_BEAT, ShardBatch.Kind.RECENT);
    dispatcher.poll(TOPOLOGY.timeOf(FIRST_BEAT + 3) + 10);
    assertThat(turns).isNotEmpty();
  }

  @Test
  void aReportThatWasQueuedDuringALongPauseLeavesNoGap() {
    long wokenMs = TOPOLOGY.timeOf(FIRST_BEAT + TWO_HOURS_OF_BEATS);
    standBy();
    receiveReportThreeAt(wokenMs);

    recovery.assign(Shards.ALL, wokenMs);
    catchUpAfterTwoHours();

    assertThat(proposed).noneMatch(Command.Gap.class::isInstance);
  }

  @Test
  void aReportThatReachesAnOwnerTooLateLeavesAGap() {
    receiveReportThreeAt(TOPOLOGY.timeOf(FIRST_BEAT + TWO_HOURS_OF_BEATS));

    catchUpAfterTwoHours();

    assertThat(proposed).hasAtLeastOneElementOfType(Command.Gap.class);
  }

  @Test
  void aNewOwnerLearnsFromItsFirstScanThatUnsettledEventsAreTooOld() {
    long wokenMs = TOPOLOGY.timeOf(FIRST_BEAT + TWO_HOURS_OF_BEATS);
    standBy();
    receiveReportThreeAt(wokenMs);
    unsettledMinutes = 120;

    recovery.assign(Shards.ALL, wokenMs);
    catchUpAfterTwoHours();

    assertThat(proposed).hasAtLeastOneElementOfType(Command.Gap.class);
  }

  @Test
  void aSiteThatHasJustReturnedIsLeftOutOnceItsReportHasWaitedHalfASecondForCredit() {
    long dueMs = TOPOLOGY.timeOf(FIRST_BEAT + 3);
    streams.setHeard(streams.of(SITE), true, dueMs - 1_000);

    assertThat(isHeardAfterWaitingForCreditAt(dueMs + 400)).isTrue();
    assertThat(isHeardAfterWaitingForCreditAt(dueMs + 501)).isFalse();
  }

  @Test
  void aSiteThatWasNeverAwayOrReturnedLongAgoIsNot() {
    long dueMs = TOPOLOGY.timeOf(FIRST_BEAT + 3);
    assertThat(isHeardAfterWaitingForCreditAt(dueMs + 2_000)).isTrue();

    streams.setHeard(streams.of(SITE), true, dueMs - 50_000);
    assertThat(isHeardAfterWaitingForCreditAt(dueMs + 2_000)).isTrue();
  }

  private boolean isHeardAfterWaitingForCreditAt(long nowMs) {
    receiver.setTime(nowMs);
    receiver.receive(SITE, new Message.OutOfCredit());
    return streams.of(SITE).heard;
  }

  private void standBy() {
    dispatcher.retain(Shards.NONE, false);
    receiver.reset();
    gaps.clear();
    recovery.assign(Shards.NONE, TOPOLOGY.timeOf(FIRST_BEAT + 3));
  }

  private void receiveReportThreeAt(long nowMs) {
    long catalog = log.catalog().version();
    receiver.setTime(nowMs);
    receiver.receive(
        SITE,
        new Message.Reports(Shards.ALL, false, 3, 4, FIRST_BEAT + 3, 0, catalog, false, List.of()));
  }

  private void catchUpAfterTwoHours() {
    receive(4, TWO_HOURS_OF_BEATS + 1);
    gaps.poll(false, dispatcher, TOPOLOGY.timeOf(FIRST_BEAT + TWO_HOURS_OF_BEATS + 1));
    proposer.flush();
  }

  /** Takes some reports, and lets a beat pass in which every scan finds nothing. */
  private void receive(long first, long next, Statement... statements) {
    long beat = FIRST_BEAT + next - 1;
    long catalog = log.catalog().version();
    receiver.receive(
        SITE,
        new Message.Reports(
            Shards.ALL, false, first, next, beat, 0, catalog, false, List.of(statements)));
    for (long nowMs = TOPOLOGY.timeOf(beat); nowMs < TOPOLOGY.timeOf(beat + 1); nowMs += 10) {
      receiver.setTime(nowMs);
      recovery.poll(nowMs);
      for (Message scan : scans) {
        receiver.receive(
            SITE, new Message.Restatements(next, beat, catalog, wholeOf(scan), List.of()));
      }
      scans.clear();
      recovery.passOnProgress(nowMs);
      dispatcher.poll(nowMs);
      while (!turns.isEmpty()) {
        turns.remove().run();
      }
      proposer.flush();
    }
  }

  private Scan.Page wholeOf(Message request) {
    Scan scan = (Scan) request;
    return new Scan.Page(
        scan.id(), scan.shards(), 0, Slots.END, true, unsettledMinutes, Time.MAX_TIME);
  }

  private Statement call(long report) {
    long beat = FIRST_BEAT + report;
    return new Statement.Push(
        lane().id(), "+1", TOPOLOGY.timeOf(beat) - 1, beat, report, List.of(new Value.Text("+1")));
  }

  private Lane lane() {
    return new Lane(log.catalog().lanes().get(0), log.catalog().streams());
  }

  @Override
  public void execute(Runnable turn) {
    turns.add(turn);
  }

  @Override
  public void executeCostly(int level, String rule, CostlyTask task) {
    throw new AssertionError("no key is costly");
  }
}
