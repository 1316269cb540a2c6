package dev.insitu.alertlog.store;

import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.ChangeReceipt;
import dev.insitu.protocol.proto.CommandBody;
import java.util.List;
import java.util.Optional;

/** The conditions under which a client's command takes effect. It only reads the log's state. */
public interface ChangeGuard {
  /**
   * Names of the things that a command concerns, such as one entry of a list.
   *
   * @param yieldsTo the command is refused if a later request has changed any of these
   * @param changes what counts as changed by it
   */
  record Subjects(List<String> yieldsTo, List<String> changes) {
    public static final Subjects NONE = new Subjects(List.of(), List.of());
  }

  /** Why the command is not to be applied now: a refusal, or that it was made before. */
  Optional<ChangeOutcome> obstacleTo(Command command);

  default Subjects subjectsOf(Command command) {
    return Subjects.NONE;
  }

  /** Notes what a repeat is to be told of a command that has just been applied. */
  default void noteResult(Command command, ChangeReceipt.Builder receipt) {}

  static CommandBody bodyOf(Command envelope) {
    return ((Command.Envelope) envelope).body();
  }
}
