package dev.insitu.coordinator.publish;

import dev.insitu.protocol.message.Command;
import java.util.function.Supplier;

/** The way to the alert log for what is worked out from the reports. Safe for concurrent use. */
public interface Proposer {
  /** Queues a command, even if its flow is full. */
  AlertProposer.Ticket propose(Command command);

  /** The same for one that tells of some keys' events. */
  AlertProposer.Ticket propose(Command command, Supplier<Outbox.Shown> shown, Premises premises);

  /** Whether evaluators should put off this rule's alerts. That is what bounds the queues. */
  boolean isFull(String rule);

  /** Sees to it that the log has these events. */
  void record(Outbox.Part part);

  Outbox outbox();

  /** A replay from this beat would bring all events of the shard that the log may lack. */
  default long unloggedSinceBeat(int shard) {
    return outbox().sinceBeat(shard);
  }
}
