package dev.insitu.server.change;

import com.google.protobuf.ByteString;
import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.RecoveryGate;
import dev.insitu.alertlog.change.ChangeHandler;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.ChangeRequest;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.ChangeReceipt;
import dev.insitu.protocol.proto.RequestStamp;
import dev.insitu.rules.KeyedHash;
import dev.insitu.server.audit.AuditService;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Puts clients' changes into the coordinators' log, where {@link ChangeHandler} decides them. Safe
 * for concurrent use.
 */
public final class ChangeService {
  private static final String UNCONFIRMED =
      "the coordinators' log did not confirm the change, which may yet take effect; repeat it with the same Idempotency-Key";

  private final NodeRuntime runtime;
  private final AlertLogStateMachine state;
  private final AuditService audit;

  public ChangeService(NodeRuntime runtime, AlertLogStateMachine state, AuditService audit) {
    this.runtime = runtime;
    this.state = state;
    this.audit = audit;
  }

  /**
   * Logs a change. Call it once this node is up to date, and ask the result for the log's decision
   * once it is up to date again.
   *
   * @param scope what the request's key is used on, such as one list
   */
  public CompletableFuture<ChangeTry> submit(ChangeRequest request, String scope, Change change) {
    ChangeTry attempt = tryOf(stamp(request, scope, change.commands()), change);
    return runtime
        .forClient(runtime.log().append(CommandCodec.encode(attempt.entry())), UNCONFIRMED)
        .thenApply(appended -> attempt);
  }

  /** For a caller that logs the entry itself. */
  public ChangeTry tryOf(RequestStamp stamp, Change change) {
    return new ChangeTry(
        state,
        audit,
        stamp.toBuilder().setContent(KeyedHash.shared(change.content())).build(),
        change);
  }

  /**
   * Names and dates a request. Without Asked-At it is dated by its arrival, which after a pause of
   * this process is known only to lie in that pause.
   */
  public RequestStamp stamp(ChangeRequest request, String scope, List<Command> commands) {
    requireRecovered();
    ByteString id = idOf(request, scope);
    long lastMs = state.changes().lastAskedMs(commands, id);
    long monotonicMs = runtime.monotonicMs();
    return dated(request, runtime.clock().now(monotonicMs), monotonicMs, lastMs).setId(id).build();
  }

  /** Call it before a change is refused for what the log has or lacks. */
  public void requireRecovered() {
    if (!runtime.clock().isSet()) {
      throw Problem.unavailable("this node does not know the time yet");
    }
    if (RecoveryGate.isClosed(state, runtime.nowMs())) {
      throw Problem.unavailable(
          "the coordinators' log is new or restored, and they are asking the sites what it lacks");
    }
  }

  /** The receipt, if an earlier try has made this very change. */
  public Optional<ChangeReceipt> madeBefore(ChangeRequest request, String scope, String content) {
    RequestStamp stamp =
        RequestStamp.newBuilder()
            .setId(idOf(request, scope))
            .setContent(KeyedHash.shared(content))
            .build();
    return state
        .changes()
        .receiptOf(stamp)
        .filter(it -> it.getOutcome() == ChangeOutcome.CHANGE_MADE);
  }

  private static ByteString idOf(ChangeRequest request, String scope) {
    return ChangeHandler.hashOf(String.join("\n", request.by().user(), request.key(), scope));
  }

  static RequestStamp.Builder dated(
      ChangeRequest request, long nowMs, long monotonicMs, long lastMs) {
    long earliestMs = nowMs - (monotonicMs - request.arrival().earliestMs());
    long latestMs = nowMs - (monotonicMs - request.arrival().monotonicMs());
    if (request.firstTryMs().isPresent()) {
      // Another coordinator has told the client the time, and its clock may be a little ahead.
      earliestMs = Math.min(request.firstTryMs().getAsLong(), nowMs + Time.CLOCK_TOLERANCE_MS);
      latestMs = earliestMs;
    }
    // A date that lies ahead is from before cluster time was set back, and must block nothing.
    boolean setBack = lastMs > nowMs + Time.CLOCKS_DIFFER_MS;
    return RequestStamp.newBuilder()
        .setEarliestMs(earliestMs)
        .setLatestMs(latestMs)
        .setYieldsAfterMs(setBack ? lastMs : earliestMs + Time.CLOCKS_DIFFER_MS);
  }
}
