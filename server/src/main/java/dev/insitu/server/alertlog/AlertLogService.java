package dev.insitu.server.alertlog;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Seen;
import dev.insitu.api.routes.SideThreads;
import dev.insitu.casework.Casework;
import dev.insitu.connectors.Webhook;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.publish.Retention;
import dev.insitu.host.DataFormat;
import dev.insitu.host.Folders;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.LogNote;
import dev.insitu.protocol.proto.MessageBody;
import dev.insitu.replication.ReplicatedLog;
import dev.insitu.replication.mirror.BulkDownload;
import dev.insitu.replication.mirror.MirrorContext;
import dev.insitu.replication.mirror.MirrorFeed;
import dev.insitu.replication.mirror.MirrorLog;
import dev.insitu.replication.mirror.Mirroring;
import dev.insitu.server.runtime.CoreThread;
import dev.insitu.server.runtime.NodeMetrics;
import dev.insitu.server.runtime.NodeRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Runs a coordinator's alert log. Entries are applied on a thread that does nothing else, so
 * neither evaluation nor liveness waits for the log, and the log waits for neither.
 */
public final class AlertLogService {
  private static final long SCRUB_STEP_MS = 1000;

  /** Longer than an ordinary election, through which readers should just go on waiting. */
  private static final long LEADERLESS_MS = 3_000;

  private final NodeRuntime runtime;
  private final boolean votes;
  private final Path folder;
  private final CoreThread applyThread;
  private final CoreThread scrubThread;
  private final RocksDbStore store;
  private final AlertLogStateMachine state;
  private final AlertLogReplica replica;
  private final AlertProposer proposer;
  private final AlertReader reader;
  private final AlertReader shadowReader;
  private final Executor searchers =
      SideThreads.of("alert-search", 2, 64, "too many searches of the alert log are waiting");
  private final Retention retention;
  private final LogWitnesses witnesses;
  private final RebootCheck reboots;
  private final ReaderWitnesses readers;
  private final CoreThread witnessThread;
  private final ServedOffset ownMark;
  private final DivergenceWatch divergence;

  private Optional<AlertProposer.Ticket> restoreTicket = Optional.empty();

  /** Absent only while the log is being opened. */
  private volatile Optional<Mirroring> mirroring = Optional.empty();

  /** Why no new record can arrive here, once that has lasted. */
  private volatile Optional<String> cutOff = Optional.empty();

  private long ledMs;

  public AlertLogService(NodeRuntime runtime, LongConsumer commitsMs) {
    NodeConfig config = runtime.config();
    this.runtime = runtime;
    votes = config.topology().voters().contains(config.name());
    folder = config.data().resolve("alerts");
    store = openStore();
    state = Casework.openLog(config.topology(), store);
    replica = new AlertLogReplica(store, state, new Changes(), runtime::nowMs, this::dataLevel);
    proposer =
        new AlertProposer(
            entry -> {
              long sinceMs = runtime.monotonicMs();
              CompletableFuture<?> done = runtime.appends().watch(runtime.log().append(entry));
              done.thenRun(() -> commitsMs.accept(runtime.monotonicMs() - sinceMs));
              return done;
            },
            config.group().members().size());
    reader = new AlertReader(state.records(), () -> runtime.askUpToDate(() -> true));
    shadowReader = new AlertReader(shadowRecords(), () -> runtime.askUpToDate(() -> true));
    retention =
        Retention.byRunningTime(
            state, proposer, config.retention().age().toMillis(), config.retention().bytes());
    witnesses = new LogWitnesses(state, proposer, runtime.links());
    reboots = new RebootCheck(state, proposer, runtime.links());
    readers = new ReaderWitnesses(state);
    witnessThread = runtime.newThread("witness");
    ownMark =
        new ServedOffset(
            state, new WitnessFile(config.data().resolve("witness"), false), witnessThread);
    divergence = new DivergenceWatch(runtime, state, this::rebuild);
    applyThread = runtime.newThread("alert-log");
    scrubThread = runtime.newThread("alert-scrub");
    scrubThread.repeat(SCRUB_STEP_MS, store::scrub);
    store.failure().thenAccept(failure -> runtime.core().fail(new UncheckedIOException(failure)));
    NodeMetrics metrics = runtime.metrics();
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

  /** The node stops serving, and starts anew from another's snapshot. */
  private void rebuild(IOException reason) {
    try {
      store.reject();
      runtime.log().rejectSnapshot();
    } catch (IOException failure) {
      reason.addSuppressed(failure);
    }
    store.fail(reason);
  }

  private FeatureLevel dataLevel() {
    try {
      return DataFormat.levelOf(runtime.config().data());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public AlertLogStateMachine state() {
    return state;
  }

  private RecordLog shadowRecords() {
    return state.records().shadows().records();
  }

  /** The state between two entries, which the caller closes. */
  public CompletableFuture<RocksDbStore.Frozen> freeze() {
    return applyThread.ask(store::freeze);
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
            runtime.links(),
            runtime::monotonicMs);
    VoterChoice choice = new VoterChoice(runtime.topology().leadOf(runtime.config().name()), voter);
    ReplicatedLog log =
        votes
            ? runtime.joinGroup(replica, applyThread)
            : new MirrorLog(
                choice::voter,
                context,
                Optional.of(new BulkDownload(runtime.logSettings(), folder.resolve("fetched"))));
    Mirroring end =
        log instanceof MirrorLog mirror
            ? mirror
            : new MirrorFeed(context, log, applyThread, this::isCoordinator);
    mirroring = Optional.of(end);
    applyThread.repeat(NodeRuntime.POLL_MS, end::poll);
    applyThread.repeat(NodeRuntime.POLL_MS, this::writeColumns);
    long openedMs = runtime.monotonicMs();
    ledMs = openedMs;
    if (!votes) {
      applyThread.repeat(
          NodeRuntime.POLL_MS,
          () ->
              choice.update(
                  log.isCaughtUp(), log.failure().isEmpty(), runtime.monotonicMs() - openedMs));
    }
    applyThread.repeat(NodeRuntime.POLL_MS, () -> watchLeader(log));
    return log;
  }

  /**
   * Records the losses that have come to light. Call it on the core thread.
   *
   * @param siteMembers of the sites whose gateway this coordinator is
   */
  public void poll(Supplier<List<String>> siteMembers) {
    if (!runtime.log().isCaughtUp()) {
      return;
    }
    divergence.start();
    // A gap's offset comes from the time.
    boolean timeIsKnown = runtime.clock().isSet();
    if (timeIsKnown && restoreTicket.map(AlertProposer.Ticket::isDone).orElse(true)) {
      restoreTicket =
          replica
              .missingRestore()
              .or(() -> ownMark.missingRecord(runtime.nowMs()))
              .map(proposer::propose);
    }
    witnesses.poll(timeIsKnown ? siteMembers : List::of, runtime.nowMs(), runtime.monotonicMs());
    reboots.poll(witnesses.members(), witnesses.reached(), runtime.nowMs(), runtime.monotonicMs());
  }

  /** Takes a member's note, on the core thread. */
  public void receive(String from, LogNote note) {
    reboots.receive(from, note);
  }

  /** Takes a question for a digest, or its answer, on any thread. */
  public void receiveDigest(String from, MessageBody body) {
    if (isCoordinator(from)) {
      divergence.receive(from, body);
    }
  }

  /** Takes a witness's answer, on the core thread. */
  public void receive(String from, Message.LogMark mark) {
    witnesses.receive(from, mark);
  }

  public Optional<Seen> seenBefore(long offset) {
    return readers.before(offset);
  }

  /** Completes once the log holds the record that a reader has seen, or a gap beyond it. */
  public CompletableFuture<?> witness(Seen seen) {
    return reader
        .ask(() -> readers.lacks(seen))
        .thenCompose(lacks -> lacks ? recordLoss(seen) : CompletableFuture.completedFuture(true));
  }

  private CompletableFuture<Boolean> recordLoss(Seen seen) {
    if (!runtime.clock().isSet()) {
      throw Problem.unavailable("this node does not know the time yet");
    }
    return runtime
        .askUpToDate(() -> readers.missingRecord(seen, runtime.nowMs()))
        .thenCompose(
            loss ->
                loss.isEmpty()
                    ? CompletableFuture.completedFuture(true)
                    : append(loss.get()).thenCompose(done -> runtime.askUpToDate(() -> true)));
  }

  private void writeColumns() {
    state.records().writeNextColumns();
    shadowRecords().writeNextColumns();
  }

  private void watchLeader(ReplicatedLog log) {
    Optional<String> trouble = log.unavailability();
    long nowMs = runtime.monotonicMs();
    ledMs = trouble.isEmpty() ? nowMs : ledMs;
    cutOff = trouble.filter(lasting -> nowMs - ledMs > LEADERLESS_MS);
    if (cutOff.isPresent()) {
      reader.endWaits();
      shadowReader.endWaits();
    }
  }

  /** Takes a message between a voter and a mirror, on any thread. */
  public void receive(String from, Message.OfLog message) {
    mirroring.ifPresent(end -> applyThread.execute(end.begin(from, message)));
  }

  private boolean isCoordinator(String node) {
    return Topology.indexOf(runtime.topology().teams(), node) >= 0;
  }

  /**
   * See {@link AlertReader#read}. It needs only the log, and works while no team evaluates. Without
   * a leader it serves the records that it has, but can't say that there are no more.
   */
  public CompletableFuture<AlertPage> read(
      AlertFilter filter, long offset, int limit, long waitMs) {
    return readHere(
            filter,
            () -> (filter.shadow() ? shadowReader : reader).read(filter, offset, limit, waitMs))
        .thenApply(
            page -> {
              Optional<String> reason = cutOff;
              if (page.items().isEmpty() && reason.isPresent()) {
                throw Problem.unavailable(reason.get());
              }
              return page;
            });
  }

  /** A search may take long, and must not pass an old end of the log off as the newest. */
  public <T> CompletableFuture<T> search(AlertFilter filter, Function<RecordLog, T> search) {
    return cutOff
        .map(reason -> CompletableFuture.<T>failedFuture(Problem.unavailable(reason)))
        .orElseGet(
            () ->
                readHere(
                    filter,
                    () ->
                        CompletableFuture.supplyAsync(
                            () -> searchHere(filter, search), searchers)));
  }

  private <T> T searchHere(AlertFilter filter, Function<RecordLog, T> search) {
    try {
      return search.apply(filter.shadow() ? shadowRecords() : state.records());
    } catch (UncheckedIOException storeFailure) {
      throw Problem.unavailable("this node's alert store has failed");
    }
  }

  private <T> CompletableFuture<T> readHere(
      AlertFilter filter, Supplier<CompletableFuture<T>> read) {
    ReplicatedLog log = runtime.log();
    if (runtime.diskFailure().isPresent() || log.failure().isPresent() || !log.isCaughtUp()) {
      return CompletableFuture.failedFuture(
          Problem.unavailable(runtime.hindrance().orElse("this node is catching up")));
    }
    String rule = filter.rule();
    if (rule != null && state.isFounded() && !state.hasHadRule(rule)) {
      // Another coordinator may have created the rule a moment ago.
      return runtime
          .askUpToDate(() -> refusalOfRule(rule))
          .thenCompose(
              refusal -> {
                if (refusal.isPresent()) {
                  throw refusal.get();
                }
                return read.get();
              });
    }
    return read.get();
  }

  private Optional<Problem> refusalOfRule(String rule) {
    if (state.hasHadRule(rule)) {
      return Optional.empty();
    }
    return Optional.of(
        state.mayHaveLostRules(runtime.nowMs())
            ? Problem.unavailable(
                "the log knows no rule named " + rule + ", but a site that has yet to be heard may")
            : Problem.notFound("there has never been a rule named " + rule));
  }

  public Webhook.Progress progressOf(String webhook) {
    return new WebhookProgress(webhook, runtime, state, this::append);
  }

  private CompletableFuture<?> append(Command command) {
    return runtime.forClient(
        runtime.log().append(CommandCodec.encode(List.of(command))),
        "the coordinators' log did not confirm an entry");
  }

  /** Call it once the replicated log is closed. */
  public void close() {
    applyThread.close();
    witnessThread.close();
    scrubThread.close();
    divergence.close();
    reader.close();
    shadowReader.close();
    replica.close();
  }

  private final class Changes implements AlertLogReplica.Listener {
    @Override
    public void onApplied(byte[] entry) {
      ownMark.onChange();
      proposer.onApplied(entry);
      reader.wake();
      shadowReader.wake();
      mirroring.ifPresent(Mirroring::onApplied);
      ReplicatedLog log = runtime.log();
      if (log.isCaughtUp() && log.leader().equals(Optional.of(runtime.config().name()))) {
        retention.check();
      }
    }

    @Override
    public void onSnapshotLoaded() {
      ownMark.onChange();
      proposer.onSnapshotLoaded();
      divergence.onSnapshotLoaded();
      reader.wake();
      shadowReader.wake();
    }

    @Override
    public void onSnapshotDue() {
      runtime.log().snapshot();
    }

    @Override
    public boolean hasLaggard() {
      return runtime.log().hasLaggard();
    }
  }
}
