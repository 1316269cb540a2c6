package dev.insitu.replication.mirror;

import dev.insitu.protocol.message.Message;

/** Either end of the link between a voter and a mirror. Call it on the replica's own thread. */
public interface Mirroring {
  /** Takes a message from another coordinator. */
  void receive(String from, Message.OfLog message);

  /**
   * Does on any thread what need not wait for the entries that are being applied. The rest is
   * returned, and takes the place of {@link #receive}.
   */
  default Runnable begin(String from, Message.OfLog message) {
    return () -> receive(from, message);
  }

  /** Call it after the replica has applied an entry. */
  void onApplied();

  /** Lets time pass. Call it every few milliseconds. */
  void poll();
}
