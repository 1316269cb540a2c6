package dev.insitu.server.change;

import com.google.protobuf.ByteString;
import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.api.http.FeatureGate;
import dev.insitu.api.http.Problem;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.ChangeReceipt;
import dev.insitu.protocol.proto.ClientChange;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.RequestStamp;
import dev.insitu.server.audit.AuditService;
import java.util.List;
import java.util.Optional;

/** One try of a client's change: the entry for the log, and then the log's decision. */
public final class ChangeTry {
  private final AlertLogStateMachine state;
  private final AuditService audit;
  private final RequestStamp stamp;
  private final Change change;

  ChangeTry(AlertLogStateMachine state, AuditService audit, RequestStamp stamp, Change change) {
    this.state = state;
    this.audit = audit;
    this.stamp = stamp;
    this.change = change;
  }

  /** The entry that completes the request. It may be logged twice. */
  public List<Command> entry() {
    return entry(ClientChange.newBuilder());
  }

  /** An entry that passes the same checks, but leaves the request open. */
  public List<Command> preparingEntry() {
    return entry(ClientChange.newBuilder().setPrepares(true));
  }

  private List<Command> entry(ClientChange.Builder logged) {
    FeatureGate.requireReady(state.catalog());
    logged
        .setRequest(stamp)
        .setCommands(ByteString.copyFrom(CommandCodec.encode(change.commands())));
    change.acts().forEach(act -> logged.addAudit(audit.recordOf(act)));
    return List.of(new Command.Envelope(CommandBody.newBuilder().setClientChange(logged).build()));
  }

  /** Whether this try or another has completed the request. */
  public boolean isMade() {
    return outcome().equals(Optional.of(ChangeOutcome.CHANGE_MADE));
  }

  /** Throws the {@link Problem} for the client if the log has refused the request. */
  public void throwIfRefused() {
    outcome().ifPresent(this::throwIfRefusal);
  }

  /** The log's decision. There is none while the request is open. */
  public Optional<ChangeOutcome> outcome() {
    return state.changes().receiptOf(stamp).map(ChangeReceipt::getOutcome);
  }

  private void throwIfRefusal(ChangeOutcome outcome) {
    switch (outcome) {
      case CHANGE_MADE -> {}
      case CHANGE_KEY_REUSED ->
          throw new Problem(422, "this Idempotency-Key was used for another change");
      case CHANGE_OVERTAKEN ->
          throw Problem.conflict(
              "a change that was asked for later has overtaken this one, which has no effect");
      case CHANGE_PERHAPS_OVERTAKEN ->
          throw Problem.unavailable(
              "another change was made while this request may have been held up, so it has no effect; it is safe to send it again");
      default -> throw change.explain().apply(outcome);
    }
  }
}
