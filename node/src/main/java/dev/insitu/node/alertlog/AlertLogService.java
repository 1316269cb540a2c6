package dev.insitu.node.alertlog;

import dev.insitu.coordinator.alertlog.AlertFilter;
import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertPage;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.coordinator.alertlog.RecordLog;
import dev.insitu.coordinator.alertlog.Retention;
import dev.insitu.node.Folders;
import dev.insitu.node.chassis.Chassis;
import dev.insitu.node.chassis.CoreThread;
import dev.insitu.node.chassis.NodeMetrics;
import dev.insitu.node.config.NodeConfig;
import dev.insitu.node.connect.Webhook;
import dev.insitu.node.http.Problem;
import dev.insitu.node.replication.ReplicatedLog;
import dev.insitu.node.replication.mirror.MirrorContext;
import dev.insitu.node.replication.mirror.MirrorFeed;
import dev.insitu.node.replication.mirror.MirrorLog;
import dev.insitu.node.replication.mirror.Mirroring;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Topology;
import dev.insitu.protocol.wire.CommandCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs a coordinator's alert log. Entries are applied on a thread that does nothing else, so
 * neither evaluation nor liveness waits for the log, and the log waits for neither.
 */
public final class AlertLogService implements Webhook.Progress {
  private static final long SCRUB_STEP_MS = 1000;

  /** Longer than an ordinary election, through which readers should just go on waiting. */
  private static final long LEADERLESS_MS = 3_000;

  private final Chassis chassis;
  private final boolean votes;
  private final Path folder;
  private final CoreThread applyThread;
  private final CoreThread scrubThread;
  private final AlertLogStateMachine state;
  private final AlertLogReplica replica;
  private final AlertProposer proposer;
  private final AlertReader reader;
  private final Retention retention;
  private final LogWitnesses witnesses;
  private final CoreThread witnessThread;
  private final OwnMark ownMark;

  private Optional<AlertProposer.Ticket> restoreTicket = Optional.empty();

  /** Absent only while the log is being opened. */
  private volatile Optional<Mirroring> mirroring = Optional.empty();

  /** Why no new record can arrive here, once that has lasted. */
  private volatile Optional<String> cutOff = Optional.empty();

  private long ledMs;

  public AlertLogService(Chassis chassis) {
    NodeConfig config = chassis.config();
    this.chassis = chassis;
    votes = config.topology().voters().contains(config.name());
    folder = config.data().resolve("alerts");
    RocksDbStore store = openStore();
    state = new AlertLogStateMachine(config.topology(), store);
    replica = new AlertLogReplica(store, state, new Changes(), chassis::nowMs);
    proposer =
        new AlertProposer(
            entry -> chassis.appends().watch(chassis.log().append(entry)),
            config.group().members().size());
    reader = new AlertReader(state.records(), () -> chassis.askUpToDate(() -> true));
    retention =
        Retention.byRunningTime(
            state, proposer, config.retention().age().toMillis(), config.retention().bytes());
    witnesses = new LogWitnesses(state, proposer, chassis.links());
    witnessThread = chassis.newThread("witness");
    ownMark =
        new OwnMark(state, new WitnessFile(config.data().resolve("witness"), false), witnessThread);
    applyThread = chassis.newThread("alert-log");
    scrubThread = chassis.newThread("alert-scrub");
    scrubThread.repeat(SCRUB_STEP_MS, store::scrub);
    store.failure().thenAccept(failure -> chassis.core().fail(new UncheckedIOException(failure)));
    NodeMetrics metrics = chassis.metrics();
    RecordLog records = state.records();
    metrics.coreCounter("insitu_alert_records_total", "Records ever in the log", records::count);
    metrics.gauge(
        "insitu_alert_first_offset", "The oldest record that is kept", records::firstOffset);
    metrics.gauge("insitu_alert_log_bytes", "The size that retention limits", records::bytes);
    metrics.gauge(
        "insitu_alert_backlog_bytes", "Proposed here and not yet applied", proposer::backlogBytes);
  }

  /**
   * A voter's state is whatever its replicated log gives it, from a snapshot and later entries. A
   * mirror goes on from what it has, once its voter has checked that.
   */
  private RocksDbStore openStore() {
    try {
      Folders.delete(folder.resolve("transfers"));
      return new RocksDbStore(folder, !votes);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure.getMessage(), failure);
    }
  }

  public AlertLogStateMachine state() {
    return state;
  }

  public AlertProposer proposer() {
    return proposer;
  }

  /** Joins the coordinators' log. Without a vote, it follows the voter that the supplier names. */
  public ReplicatedLog openLog(Supplier<String> voter) throws IOException {
    MirrorContext context =
        new MirrorContext(
            replica,
            replica.tail(),
            folder.resolve("transfers"),
            chassis.links(),
            chassis::monotonicMs);
    ReplicatedLog log =
        votes ? chassis.joinGroup(replica, applyThread) : new MirrorLog(voter, context);
    Mirroring end =
        log instanceof MirrorLog mirror
            ? mirror
            : new MirrorFeed(context, log, applyThread, this::isCoordinator);
    mirroring = Optional.of(end);
    applyThread.repeat(Chassis.POLL_MS, end::poll);
    ledMs = chassis.monotonicMs();
    applyThread.repeat(Chassis.POLL_MS, () -> watchLeader(log));
    return log;
  }

  /**
   * Records the losses that have come to light. Call it on the core thread.
   *
   * @param siteMembers of the sites whose gateway this coordinator is
   */
  public void poll(Supplier<List<String>> siteMembers) {
    if (!chassis.log().isCaughtUp()) {
      return;
    }
    // A gap's offset comes from the time.
    boolean timeIsKnown = chassis.clock().isSet();
    if (timeIsKnown && restoreTicket.map(AlertProposer.Ticket::isDone).orElse(true)) {
      restoreTicket =
          replica
              .missingRestore()
              .or(() -> ownMark.missingRecord(chassis.nowMs()))
              .map(proposer::propose);
    }
    witnesses.poll(timeIsKnown ? siteMembers : List::of, chassis.nowMs(), chassis.monotonicMs());
  }

  /** Takes a witness's answer, on the core thread. */
  public void receive(String from, Message.LogMark mark) {
    witnesses.receive(from, mark);
  }

  private void watchLeader(ReplicatedLog log) {
    Optional<String> trouble = log.unavailability();
    long nowMs = chassis.monotonicMs();
    ledMs = trouble.isEmpty() ? nowMs : ledMs;
    cutOff = trouble.filter(lasting -> nowMs - ledMs > LEADERLESS_MS);
    if (cutOff.isPresent()) {
      reader.endWaits();
    }
  }

  /** Takes a message between a voter and a mirror, on any thread. */
  public void receive(String from, Message.OfLog message) {
    mirroring.ifPresent(end -> applyThread.execute(() -> end.receive(from, message)));
  }

  private boolean isCoordinator(String node) {
    return Topology.indexOf(chassis.topology().teams(), node) >= 0;
  }

  /**
   * See {@link AlertReader#read}. It needs only the log, and works while no team evaluates. Without
   * a leader it serves the records that it has, but can't say that there are no more.
   */
  public CompletableFuture<AlertPage> read(
      AlertFilter filter, long offset, int limit, long waitMs) {
    return readHere(filter, offset, limit, waitMs)
        .thenApply(
            page -> {
              Optional<String> reason = cutOff;
              if (page.items().isEmpty() && reason.isPresent()) {
                throw Problem.unavailable(reason.get());
              }
              return page;
            });
  }

  private CompletableFuture<AlertPage> readHere(
      AlertFilter filter, long offset, int limit, long waitMs) {
    ReplicatedLog log = chassis.log();
    if (log.failure().isPresent() || !log.isCaughtUp()) {
      return CompletableFuture.failedFuture(
          Problem.unavailable(chassis.hindrance().orElse("this node is catching up")));
    }
    String rule = filter.rule();
    if (rule != null && state.isFounded() && !state.hasHadRule(rule)) {
      // Another coordinator may have created the rule a moment ago.
      return chassis
          .askUpToDate(() -> refusalOfRule(rule))
          .thenCompose(
              refusal -> {
                if (refusal.isPresent()) {
                  throw refusal.get();
                }
                return reader.read(filter, offset, limit, waitMs);
              });
    }
    return reader.read(filter, offset, limit, waitMs);
  }

  private Optional<Problem> refusalOfRule(String rule) {
    if (state.hasHadRule(rule)) {
      return Optional.empty();
    }
    return Optional.of(
        state.mayHaveLostRules(chassis.nowMs())
            ? Problem.unavailable(
                "the log knows no rule named " + rule + ", but a site that has yet to be heard may")
            : Problem.notFound("there has never been a rule named " + rule));
  }

  @Override
  public CompletableFuture<Long> posted() {
    return chassis.askUpToDate(state::posted);
  }

  @Override
  public CompletableFuture<List<Long>> refused() {
    return chassis.askUpToDate(state::refusedByWebhook);
  }

  @Override
  public CompletableFuture<?> notePosted(long count) {
    return notePosted(count, List.of());
  }

  @Override
  public CompletableFuture<?> notePosted(long count, List<Long> refused) {
    return chassis.forClient(
        chassis.log().append(CommandCodec.encode(List.of(new Command.Posted(count, refused)))),
        "the coordinators' log did not confirm an entry");
  }

  /** Call it once the replicated log is closed. */
  public void close() {
    applyThread.close();
    witnessThread.close();
    scrubThread.close();
    reader.close();
    replica.close();
  }

  private final class Changes implements AlertLogReplica.Listener {
    @Override
    public void onApplied(byte[] entry) {
      ownMark.onChange();
      proposer.onApplied(entry);
      reader.wake();
      mirroring.ifPresent(Mirroring::onApplied);
      ReplicatedLog log = chassis.log();
      if (log.isCaughtUp() && log.leader().equals(Optional.of(chassis.config().name()))) {
        retention.check();
      }
    }

    @Override
    public void onSnapshotLoaded() {
      ownMark.onChange();
      proposer.onSnapshotLoaded();
      reader.wake();
    }

    @Override
    public void onSnapshotDue() {
      chassis.log().snapshot();
    }
  }
}
