package dev.insitu.node.alertlog;

import dev.insitu.coordinator.alertlog.AlertFilter;
import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertPage;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.coordinator.alertlog.InMemoryStore;
import dev.insitu.node.chassis.Chassis;
import dev.insitu.node.chassis.CoreThread;
import dev.insitu.node.connect.Webhook;
import dev.insitu.node.http.Problem;
import dev.insitu.node.replication.ReplicatedLog;
import dev.insitu.node.replication.mirror.MirrorFeed;
import dev.insitu.node.replication.mirror.MirrorLog;
import dev.insitu.node.replication.mirror.Mirroring;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Topology;
import dev.insitu.protocol.wire.CommandCodec;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Runs a coordinator's alert log. Entries are applied on a thread that does nothing else, so
 * neither evaluation nor liveness waits for the log, and the log waits for neither.
 */
public final class AlertLogService implements ReplicatedLog.Replica, Webhook.Progress {
  private static final byte[] NO_RESULT = {};

  private final Chassis chassis;
  private final CoreThread applyThread;
  private final AlertLogStateMachine state;
  private final AlertProposer proposer;
  private final AlertReader reader;
  private volatile Optional<Mirroring> mirroring = Optional.empty();

  public AlertLogService(Chassis chassis) {
    this.chassis = chassis;
    applyThread = chassis.newThread("alert-log");
    state = new AlertLogStateMachine(chassis.config().topology(), new InMemoryStore());
    proposer = new AlertProposer(entry -> chassis.log().append(entry));
    reader = new AlertReader(state.records());
    chassis
        .metrics()
        .coreCounter(
            "insitu_alert_records_total", "Records in the log", () -> state.records().nextOffset());
  }

  public AlertLogStateMachine state() {
    return state;
  }

  public AlertProposer proposer() {
    return proposer;
  }

  /** Joins the coordinators' log, as a voter or as the mirror of one. */
  public ReplicatedLog openLog() throws IOException {
    Topology topology = chassis.config().topology();
    String self = chassis.config().name();
    if (!topology.voters().contains(self)) {
      MirrorLog mirror =
          new MirrorLog(topology.leadOf(self), chassis.links(), this, chassis::steadyMs);
      mirror(mirror);
      return mirror;
    }
    List<String> mirrors = topology.mirrorsOf(self);
    if (mirrors.isEmpty()) {
      return chassis.joinGroup(this, applyThread);
    }
    MirrorFeed feed =
        new MirrorFeed(
            mirrors, chassis.links(), this, chassis::log, applyThread, chassis::steadyMs);
    mirror(feed);
    return chassis.joinGroup(feed, applyThread);
  }

  private void mirror(Mirroring end) {
    mirroring = Optional.of(end);
    applyThread.repeat(Chassis.POLL_MS, end::poll);
  }

  /** Takes a message between a voter and a mirror, on any thread. */
  public void receive(String from, Message.OfLog message) {
    mirroring.ifPresent(end -> applyThread.execute(() -> end.receive(from, message)));
  }

  /** See {@link AlertReader#read}. It needs only the log, and works while no team evaluates. */
  public CompletableFuture<AlertPage> read(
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
          .askUpToDate(() -> state.hasHadRule(rule))
          .thenCompose(
              known -> {
                if (!known) {
                  throw Problem.notFound("there has never been a rule named " + rule);
                }
                return reader.read(filter, offset, limit, waitMs);
              });
    }
    return reader.read(filter, offset, limit, waitMs);
  }

  @Override
  public CompletableFuture<Long> posted() {
    return chassis.askUpToDate(state::posted);
  }

  @Override
  public CompletableFuture<?> notePosted(long count) {
    return chassis.forClient(
        chassis.log().append(CommandCodec.encode(List.of(new Command.Posted(count)))),
        "the coordinators' log did not confirm an entry");
  }

  @Override
  public byte[] apply(long index, byte[] entry) {
    state.apply(index, entry);
    proposer.onApplied(entry);
    reader.wake();
    return NO_RESULT;
  }

  @Override
  public void reset() {
    throw new IllegalStateException("the coordinators' log was trimmed without a snapshot");
  }

  /** Which team evaluates has nothing to do with who leads the log. */
  @Override
  public void onLeadership(boolean leading) {}

  /** Call it once the replicated log is closed. */
  public void close() {
    applyThread.close();
    reader.close();
  }
}
