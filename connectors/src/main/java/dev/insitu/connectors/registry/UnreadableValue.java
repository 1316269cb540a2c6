package dev.insitu.connectors.registry;

/** A record's value that no later try could read. The message is the reason for its dead letter. */
public final class UnreadableValue extends Exception {
  public UnreadableValue(String reason) {
    super(reason, null, false, false);
  }
}
