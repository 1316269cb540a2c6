package dev.insitu.replication.mirror;

import dev.insitu.protocol.message.Message;

/** Either end of the link between a voter and a mirror. Call it on the replica's own thread. */
public interface Mirroring {
  /** Takes a message from another coordinator. */
  void receive(String from, Message.OfLog message);

  /** Call it after the replica has applied an entry. */
  void onApplied();

  /** Lets time pass. Call it every few milliseconds. */
  void poll();
}
