package dev.insitu.protocol.wire.link;

/** Is told the encoded size of each statement and request that concerns a key. */
public interface RecordObserver {
  RecordObserver NONE = (record, lane, rule, bytes) -> {};

  /** In place of a rule's id, for a record that serves all rules of its lane. */
  int SHARED = -1;

  void encoded(Object record, int lane, int rule, double bytes);
}
