package dev.insitu.protocol;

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
}
