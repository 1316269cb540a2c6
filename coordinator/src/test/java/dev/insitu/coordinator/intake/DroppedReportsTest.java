package dev.insitu.coordinator.intake;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.coordinator.dispatch.SiteStreams;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.recovery.RecoveryScheduler;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.supervisor.FilterPlanner;
import dev.insitu.coordinator.supervisor.GapTracker;
import dev.insitu.coordinator.supervisor.Governor;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.RaiseLevel;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A site ignores its credit, and sends far more than fits while the shards get no turn. */
class DroppedReportsTest implements Workers {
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
  private static final long BEAT = 1000;
  private static final long NOW_MS = TOPOLOGY.timeOf(BEAT) + 200;
  private static final int REPORTS = 200;
  private static final int CALLS_PER_REPORT = 500;

  private final Set<Value> logged = new HashSet<>();
  private final List<Command.Mark> marks = new ArrayList<>();
  private final Queue<byte[]> entries = new ArrayDeque<>();
  private final Queue<Runnable> turns = new ArrayDeque<>();
  private final List<Message> toGateway = new ArrayList<>();
  private final AlertLogStateMachine log = new AlertLogStateMachine(TOPOLOGY, new InMemoryStore());
  private final AlertProposer proposer =
      new AlertProposer(
          entry -> {
            entries.add(entry);
            return new CompletableFuture<>();
          });
  private final SiteStreams streams = new SiteStreams(SITES);
  private final ShardDispatcher dispatcher =
      new ShardDispatcher(
          TOPOLOGY,
          new ShardEnvironment(
              SITES,
              log,
              proposer,
              this,
              new MemoryBudget(1 << 20).withLeastQuota(1 << 20),
              output -> {}),
          streams);
  private final RecoveryScheduler recovery =
      new RecoveryScheduler("c0", TOPOLOGY, log, streams, dispatcher, (site, scan) -> {});
  private final ReportReceiver receiver =
      new ReportReceiver(
          TOPOLOGY,
          log,
          streams,
          dispatcher,
          recovery,
          new GapTracker(TOPOLOGY, log, proposer, streams),
          new FilterPlanner(SITES, log, proposer),
          new Governor(TOPOLOGY, SITES, () -> 1 << 30, proposer, dispatcher));

  @Test
  void everyEventIsLoggedWhileTheLogKeepsUp() {
    flood(this::commit);

    assertThat(logged.size()).isEqualTo(REPORTS * CALLS_PER_REPORT);
  }

  @Test
  void whatWaitsForALogThatStandsStillIsBoundedAndEndsTheCredit() {
    flood(() -> {});

    assertThat(logged.size()).isBetween(20_000, 30_000);
    assertThat(toGateway).contains(new Message.OutOfCredit());
  }

  @Test
  void noAlertPassesOverAnEventThatHadNoRoom() {
    flood(() -> {});

    assertThat(marks).hasSize(1);
    assertThat(passesOver((REPORTS - 1) + "-0", NOW_MS)).isFalse();
    assertThat(passesOver((REPORTS - 1) + "-0", NOW_MS - 10_000)).isTrue();
    assertThat(passesOver((REPORTS - 1) + "-0", NOW_MS + 70_000)).isTrue();
  }

  /** Whether the log takes an alert that leaves out the site, from an owner that has read none. */
  private boolean passesOver(String key, long endMs) {
    Command.Alert alert =
        new Command.Alert(
            false, "busy", 1, "calls", key, endMs, 1, endMs, endMs, List.of("s0"), List.of());
    return !log.sent().contradicts(alert, SCRIPT.rules().get(0), 0);
  }

  private void flood(Runnable afterEachReport) {
    List<String> rules = List.of(SCRIPT.rules().get(0).text());
    Command found = new Command.Found("c0", 1, Plan.ADAPTIVE, SCRIPT.streams(), rules, 0);
    log.apply(0, CommandCodec.encode(List.of(found, raiseTo(FeatureLevel.NEWEST))));
    recovery.assign(Shards.ALL, NOW_MS);
    receiver.setTime(NOW_MS);
    for (int report = 0; report < REPORTS; report++) {
      receiver.receive(SITES.all().get(0), report(report));
      afterEachReport.run();
      receiver.poll((site, message) -> toGateway.add(message));
    }
    dispatcher.dispatch(Shards.ALL, NOW_MS);
    while (!turns.isEmpty()) {
      turns.remove().run();
    }
    commit();
  }

  private Message report(int number) {
    int lane = log.catalog().lanes().get(0).id();
    List<Statement> calls = new ArrayList<>();
    for (int call = 0; call < CALLS_PER_REPORT; call++) {
      String key = number + "-" + call;
      calls.add(
          new Statement.Push(lane, key, NOW_MS - 300, BEAT, call, List.of(new Value.Text(key))));
    }
    return new Message.Reports(
        Shards.ALL, false, number, number + 1L, BEAT, 0, log.catalog().version(), false, calls);
  }

  private static Command raiseTo(FeatureLevel level) {
    return new Command.Envelope(
        CommandBody.newBuilder()
            .setRaiseLevel(RaiseLevel.newBuilder().setLevel(level.number()))
            .build());
  }

  private void commit() {
    for (proposer.flush(); !entries.isEmpty(); proposer.flush()) {
      for (Command command : CommandCodec.decode(entries.element())) {
        if (command instanceof Command.Block block) {
          block.events().forEach(sent -> logged.add(sent.event().values().get(0)));
          marks.addAll(block.marks());
        }
      }
      log.apply(log.appliedIndex() + 1, entries.element());
      proposer.onApplied(entries.remove());
    }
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
