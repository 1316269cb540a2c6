package dev.insitu.server.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.insitu.api.http.FeatureGate;
import dev.insitu.api.routes.Act;
import dev.insitu.api.routes.AuditApi;
import dev.insitu.api.routes.SideThreads;
import dev.insitu.coordinator.audit.AuditTrail;
import dev.insitu.coordinator.log.AlertLogStateMachine;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.AuditRecord;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Makes and searches the audit trail's records. Safe for concurrent use. */
public final class AuditService implements AuditApi {
  private final NodeRuntime runtime;
  private final AlertLogStateMachine state;
  private final Executor searcher =
      SideThreads.of("audit-search", 1, 16, "too many searches of the audit trail are waiting");

  /** It starts at random, so that no two coordinators give their records the same place. */
  private final AtomicLong serial = new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 48));

  private final Queue<Act> undated = new ConcurrentLinkedQueue<>();
  private final Queue<List<Command>> unconfirmed = new ConcurrentLinkedQueue<>();
  private CompletableFuture<?> lastTry = completedFuture(true);

  public AuditService(NodeRuntime runtime, AlertLogStateMachine state) {
    this.runtime = runtime;
    this.state = state;
  }

  /** Commands with their record, for one entry. Logging it again leaves no second record. */
  public List<Command> recorded(List<Command> change, Act act) {
    List<Command> entry = new ArrayList<>(change);
    entry.add(new Command.Envelope(CommandBody.newBuilder().setAudit(recordOf(act)).build()));
    return entry;
  }

  /** For a command that carries its own record. */
  public AuditRecord.Builder recordOf(Act act) {
    return AuditRecord.newBuilder()
        .setAtMs(runtime.nowMs())
        .setSerial(serial.incrementAndGet())
        .setUser(act.by().user())
        .setToken(act.by().token())
        .setKind(act.kind().word())
        .setName(act.name())
        .setAction(act.action())
        .setDetail(act.detail());
  }

  @Override
  public CompletableFuture<?> note(Act act) {
    return append(recorded(List.of(), act));
  }

  /**
   * For an act that is done while the log can take nothing. It is lost if this node stops first.
   */
  public void noteLater(Act act) {
    undated.add(act);
  }

  /** One thread calls it, while this node is caught up. */
  public void poll() {
    if (!lastTry.isDone() || !runtime.clock().isSet()) {
      return;
    }
    Optional.ofNullable(undated.poll())
        .map(act -> recorded(List.of(), act))
        .ifPresent(unconfirmed::add);
    List<Command> entry = unconfirmed.peek();
    if (entry != null) {
      lastTry = append(entry).thenRun(unconfirmed::remove);
    }
  }

  private CompletableFuture<?> append(List<Command> entry) {
    return runtime.forClient(
        runtime.log().append(CommandCodec.encode(entry)),
        "the coordinators did not confirm the audit record in time");
  }

  @Override
  public CompletableFuture<AuditTrail.Page> search(AuditTrail.Search search) {
    return runtime
        .askUpToDate(state::catalog)
        .thenApplyAsync(
            catalog -> {
              FeatureGate.requireReady(catalog);
              return state.audit().search(search);
            },
            searcher);
  }
}
