package dev.insitu.server.alertlog;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Seen;
import dev.insitu.protocol.message.Command;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Makes each reader a witness of the last record that it was shown. After a rollback that no node
 * has outlived, only a reader knows that the log was once longer. Its mark is sealed like those of
 * the {@link LogWitnesses}, so it can't make up a loss.
 */
final class ReaderWitnesses {
  private final AlertLogStateMachine state;
  private final RecordLog records;

  ReaderWitnesses(AlertLogStateMachine state) {
    this.state = state;
    this.records = state.records();
  }

  /** The mark of the record just before this offset, if there is one. Any thread may ask. */
  Optional<Seen> before(long offset) {
    Optional<Command.Secret> secret = state.secret();
    OptionalLong checksum = offset > 0 ? records.checksumOf(offset - 1) : OptionalLong.empty();
    if (secret.isEmpty() || checksum.isEmpty()) {
      return Optional.empty();
    }
    long seal = LogWitnesses.sealOf(secret.get(), offset - 1, checksum.getAsLong());
    return Optional.of(new Seen(offset - 1, checksum.getAsLong(), seal));
  }

  /** It may be so only because this coordinator is behind. Any thread may ask. */
  boolean lacks(Seen seen) {
    return records.lacks(seen.position(), seen.content());
  }

  /**
   * The command that puts a gap ahead of this reader, if the log has lost its record. Call it once
   * the log is wholly applied. It throws a 409 if the reader would go on in another log unawares.
   */
  Optional<Command> missingRecord(Seen seen, long nowMs) {
    if (!lacks(seen)) {
      return Optional.empty();
    }
    if (state.secret().filter(secret -> isSealedBy(secret, seen)).isPresent()) {
      return Optional.of(new Command.Witnessed(seen.position(), seen.content(), nowMs));
    }
    if (seen.position() < records.nextOffset()) {
      throw new Problem(
          409,
          "the record that Last-Seen names is of another alert log, so its offsets mean nothing"
              + " here; read this one from its start");
    }
    return Optional.empty();
  }

  private static boolean isSealedBy(Command.Secret secret, Seen seen) {
    return seen.seal() == LogWitnesses.sealOf(secret, seen.position(), seen.content());
  }
}
