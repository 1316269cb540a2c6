package dev.insitu.protocol;

/**
 * What one node says of itself when an operator asks. No verdict depends on it.
 *
 * @param detail why it is not ready, or what needs attention although it is; else empty
 */
public record NodeStatus(String node, State state, String detail) {
  public enum State {
    READY,
    NOT_READY,
    NO_ANSWER
  }
}
