package dev.insitu.coordinator.publish;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.protocol.message.Command;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Proposes to trim the alert log once it is too old or too large. Trimming goes through the log, so
 * every coordinator serves the same offsets whatever its own settings and clock.
 */
public final class Retention {
  /** A trim goes this share further than it must, so that trims are rare. */
  private static final int SLACK = 32;

  private final AlertLogStateMachine state;
  private final AlertProposer proposer;
  private final long ageMs;
  private final long bytes;
  private final LongSupplier keptFromMs;
  private AlertProposer.@Nullable Ticket ticket;

  /** Takes a record's age from the log's time as it stands. */
  public Retention(AlertLogStateMachine state, AlertProposer proposer, long ageMs, long bytes) {
    this(state, proposer, ageMs, bytes, () -> state.settledMs() - ageMs);
  }

  /** Counts only the time in which the coordinators ran, so that no wall clock ages a record. */
  public static Retention byRunningTime(
      AlertLogStateMachine state, AlertProposer proposer, long ageMs, long bytes) {
    return new Retention(state, proposer, ageMs, bytes, () -> state.runningSinceMs(ageMs));
  }

  private Retention(
      AlertLogStateMachine state,
      AlertProposer proposer,
      long ageMs,
      long bytes,
      LongSupplier keptFromMs) {
    this.keptFromMs = keptFromMs;
    this.state = state;
    this.proposer = proposer;
    this.ageMs = ageMs;
    this.bytes = bytes;
  }

  /**
   * Call it after each entry, on one coordinator. Even an idle log has an entry every minute. A
   * record is removed for its age only once it is older than the limit.
   */
  public void check() {
    RecordLog records = state.records();
    long fromMs = keptFromMs.getAsLong();
    if ((ticket == null || ticket.isDone())
        && records.isExpired(records.firstOffset(), fromMs - ageMs / SLACK, bytes)) {
      ticket =
          proposer.propose(new Command.Trim(records.firstToKeep(fromMs, bytes - bytes / SLACK)));
    }
  }
}
