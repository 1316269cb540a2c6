package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.message.Statement;
import java.util.List;

/** Is told the encoded size of each statement and request that concerns a key. */
public interface RecordObserver {
  RecordObserver NONE = (record, lane, rule, bytes) -> {};

  /** The rule is {@link Statement#ALL_RULES} for a record that serves its whole lane. */
  void encoded(Object record, int lane, int rule, double bytes);

  /** Is told of several records of one kind, lane and rule, and of their bytes together. */
  default void encodedAlike(List<?> records, int lane, int rule, double bytes) {
    records.forEach(record -> encoded(record, lane, rule, bytes / records.size()));
  }
}
