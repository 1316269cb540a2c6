package dev.insitu.connectors;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** Reads a stretch of one of a consumer's partitions, and leaves the others where they are. */
final class PartitionScan {
  private PartitionScan() {}

  /** Shows the visitor each committed record in {@code [from, until)}, until it returns false. */
  static void read(
      Consumer<byte[], byte[]> consumer,
      TopicPartition partition,
      long from,
      long until,
      Predicate<ConsumerRecord<byte[], byte[]>> visitor)
      throws IOException {
    consumer.pause(consumer.assignment());
    consumer.resume(List.of(partition));
    consumer.seek(partition, from);
    try {
      long idleMs = 0;
      for (long position = from; position < until; position = consumer.position(partition)) {
        // Polls are short, since one that meets only aborted records takes all of its time.
        for (var record : consumer.poll(Duration.ofMillis(Connector.POLL_MS))) {
          if (record.offset() >= until || !visitor.test(record)) {
            return;
          }
        }
        idleMs = consumer.position(partition) == position ? idleMs + Connector.POLL_MS : 0;
        if (idleMs >= Connector.TIMEOUT_MS) {
          throw new IOException(partition + " gives no answer when it is read back");
        }
      }
    } finally {
      consumer.resume(consumer.assignment());
    }
  }
}
