package dev.insitu.protocol.wire.link;

/** Is told the encoded size of each statement and request that concerns a key. */
public interface RecordObserver {
  RecordObserver NONE = (record, lane, bytes) -> {};

  void encoded(Object record, int lane, double bytes);
}
