package dev.insitu.node.replication.mirror;

import dev.insitu.protocol.Message;

/** Either end of the link between a voter and a mirror. Call it on the replica's own thread. */
public interface Mirroring {
  /** Takes a message. One from a node that is not the other end is dropped. */
  void receive(String from, Message.OfLog message);

  /** Lets time pass. Call it every few milliseconds. */
  void poll();
}
