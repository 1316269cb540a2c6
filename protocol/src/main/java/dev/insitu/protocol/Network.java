package dev.insitu.protocol;

/** Carries messages to other nodes. It may lose them, and reorder them across reconnections. */
public interface Network {
  void send(String node, Message message);

  /** Whether enough already waits to go to this node that bulk should be held back. */
  boolean isCongested(String node);
}
