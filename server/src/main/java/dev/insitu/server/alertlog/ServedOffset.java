package dev.insitu.server.alertlog;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message.LogMark;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Makes a coordinator a witness of the last record that it has shown. One voter that is rolled back
 * can go on with one that lagged, and the third is then the only one to know of the last records:
 * the {@link LogWitnesses} at the sites are told up to half a second later.
 */
final class ServedOffset {
  private final AlertLogStateMachine state;
  private final WitnessFile file;
  private final Executor disk;
  private final AtomicBoolean saveIsDue = new AtomicBoolean();
  private volatile Optional<LogMark> missing = Optional.empty();

  /** The executor writes the file, so that a disk that hangs holds up no entry. */
  ServedOffset(AlertLogStateMachine state, WitnessFile file, Executor disk) {
    this.state = state;
    this.file = file;
    this.disk = disk;
  }

  /**
   * Call it on the thread that changes the state, after each change. A mark that the log lacks is
   * kept, until a replay has come that far or a gap lies beyond it.
   */
  void onChange() {
    Optional<Command.Secret> secret = state.secret();
    if (secret.isEmpty()) {
      missing = Optional.empty();
      return;
    }
    RecordLog records = state.records();
    LogMark held = file.held();
    boolean genuine =
        held.seal() == LogWitnesses.sealOf(secret.get(), held.offset(), held.checksum());
    boolean lacking = genuine && records.lacks(held.offset(), held.checksum());
    missing = lacking ? Optional.of(held) : Optional.empty();
    long last = records.nextOffset() - 1;
    if (!lacking && last >= 0 && (!genuine || last > held.offset())) {
      records
          .checksumOf(last)
          .ifPresent(
              sum -> keep(new LogMark(last, sum, LogWitnesses.sealOf(secret.get(), last, sum))));
    }
  }

  private void keep(LogMark mark) {
    file.keep(mark);
    if (saveIsDue.compareAndSet(false, true)) {
      disk.execute(
          () -> {
            saveIsDue.set(false);
            file.save();
          });
    }
  }

  /** This coordinator may only be behind, so the log itself decides whether the record is lost. */
  Optional<Command> missingRecord(long nowMs) {
    return missing.map(mark -> new Command.Witnessed(mark.offset(), mark.checksum(), nowMs));
  }
}
