package dev.insitu.protocol.message;

import dev.insitu.protocol.proto.NodeBuild;

/**
 * What one node says of itself when an operator asks. No verdict depends on it.
 *
 * @param detail why it is not ready, or what needs attention although it is; else empty
 * @param note what is worth knowing and needs no attention; else empty
 * @param build empty if it is not known
 */
public record NodeStatus(String node, State state, String detail, String note, NodeBuild build) {
  public enum State {
    READY,
    NOT_READY,
    NO_ANSWER
  }

  public NodeStatus(String node, State state, String detail) {
    this(node, state, detail, "");
  }

  public NodeStatus(String node, State state, String detail, String note) {
    this(node, state, detail, note, NodeBuild.getDefaultInstance());
  }

  public NodeStatus with(NodeBuild known) {
    return new NodeStatus(node, state, detail, note, known);
  }

  public NodeStatus withNote(String text) {
    return new NodeStatus(node, state, detail, text, build);
  }
}
