package dev.insitu.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

class KafkaClientsTest {
  private static final TopicPartition CUT_OFF = new TopicPartition("in", 1);

  @Test
  void aLeaderThatCannotBeReachedHoldsUpNoPartitionOfAnother() {
    var consumer =
        new MockConsumer<byte[], byte[]>("none") {
          @Override
          public synchronized Map<TopicPartition, Long> endOffsets(
              Collection<TopicPartition> partitions, Duration timeout) {
            if (partitions.contains(CUT_OFF)) {
              throw new TimeoutException();
            }
            return Map.of();
          }
        };
    consumer.updatePartitions("in", List.of(ledBy(0, 1), ledBy(1, 2), ledBy(2, 1)));

    assertThat(new KafkaClients(consumer, new MockProducer<>()).reachablePartitionsOf("in"))
        .extracting(TopicPartition::partition)
        .containsExactlyInAnyOrder(0, 2);
  }

  private static PartitionInfo ledBy(int partition, int broker) {
    Node[] replicas = {new Node(broker, "kafka-" + broker, 9092)};
    return new PartitionInfo("in", partition, replicas[0], replicas, replicas);
  }
}
