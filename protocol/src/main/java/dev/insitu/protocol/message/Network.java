package dev.insitu.protocol.message;

/** Carries messages to other nodes. It may lose them, and reorder them across reconnections. */
public interface Network {
  /** For a core that has nobody to talk to. */
  Network NOWHERE =
      new Network() {
        @Override
        public void send(String node, Message message) {}

        @Override
        public boolean isCongested(String node) {
          return false;
        }
      };

  void send(String node, Message message);

  /** Whether enough already waits to go to this node that bulk should be held back. */
  boolean isCongested(String node);

  /** Whether data from this node has just arrived, or waits here so that more may be held up. */
  default boolean hasInputFrom(String node) {
    return false;
  }
}
