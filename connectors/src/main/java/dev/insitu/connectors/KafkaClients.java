package dev.insitu.connectors;

import dev.insitu.host.config.KafkaSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * The consumer and the producer of one assignment. The operator's properties prevail over our
 * defaults, but not over what our promises rest on.
 */
record KafkaClients(Consumer<byte[], byte[]> consumer, Producer<byte[], byte[]> producer)
    implements AutoCloseable {
  private static final Map<String, Object> DEFAULTS =
      Map.of(
          "max.poll.records", 5_000,
          "fetch.max.bytes", 8 << 20,
          "default.api.timeout.ms", 15_000,
          "max.block.ms", 15_000,
          "transaction.timeout.ms", 30_000,
          "reconnect.backoff.max.ms", 5_000,
          "enable.metrics.push", false);

  private static final Map<String, Object> PROMISES =
      Map.of(
          "acks", "all",
          "enable.idempotence", true,
          "isolation.level", "read_committed",
          "enable.auto.commit", false,
          "allow.auto.create.topics", false,
          "group.protocol", "classic",
          "auto.offset.reset", "none");

  /** What the operator has set for Java stays as it is. */
  private static final Set<String> OPERATORS_PROPERTIES =
      Set.copyOf(System.getProperties().stringPropertyNames());

  /** How long one broker may keep the partitions of the others waiting. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final Duration PATIENCE_WHILE_READING = Duration.ofSeconds(1);

  static KafkaClients open(KafkaSettings settings, Map<String, Object> own) {
    Optional<String> mistake = JaasCheck.mistakeIn(settings);
    if (mistake.isPresent()) {
      throw new KafkaException(mistake.get());
    }
    Map<String, Object> properties = new HashMap<>(DEFAULTS);
    properties.putAll(settings.client());
    properties.putAll(PROMISES);
    properties.putAll(own);
    NativeCodecs.load(settings.client().getOrDefault("compression.type", "none"));
    allowForOAuth(settings, ".url", "org.apache.kafka.sasl.oauthbearer.allowed.urls");
    allowForOAuth(settings, ".file", "org.apache.kafka.sasl.oauthbearer.allowed.files");
    ProtocolGuard guard = new ProtocolGuard();
    var consumer = guard.newConsumer(properties);
    try {
      return new KafkaClients(consumer, guard.newProducer(properties));
    } catch (KafkaException misconfigured) {
      consumer.close();
      throw misconfigured;
    }
  }

  /**
   * Kafka's client uses only the addresses and files that a system property lists, for the sake of
   * servers that take its settings from strangers. Ours come from an administrator, and only a
   * node's own file can name its files.
   */
  private static void allowForOAuth(KafkaSettings settings, String suffix, String property) {
    String named =
        settings.client().entrySet().stream()
            .filter(
                it -> it.getKey().startsWith("sasl.oauthbearer.") && it.getKey().endsWith(suffix))
            .map(Map.Entry::getValue)
            .collect(Collectors.joining(","));
    if (!named.isEmpty() && !OPERATORS_PROPERTIES.contains(property)) {
      System.getProperties()
          .merge(
              property,
              named,
              (old, same) ->
                  ("," + old + ",").contains("," + named + ",") ? old : old + "," + named);
    }
  }

  List<TopicPartition> partitionsOf(String topic) {
    List<TopicPartition> partitions =
        consumer.partitionsFor(topic).stream()
            .map(info -> new TopicPartition(topic, info.partition()))
            .toList();
    if (partitions.isEmpty()) {
      throw new KafkaException("there is no topic " + topic);
    }
    return partitions;
  }

  /** Those of the partitions that have a leader. */
  private List<TopicPartition> ledPartitionsOf(String topic) {
    return byLeader(topic).stream().flatMap(List::stream).toList();
  }

  /** Those whose leader answers soon. If none does, it is all that have one, for a longer wait. */
  List<TopicPartition> reachablePartitionsOf(String topic) {
    List<TopicPartition> reachable =
        byLeader(topic).stream()
            .filter(led -> answer(led, PATIENCE))
            .flatMap(List::stream)
            .toList();
    return reachable.isEmpty() ? ledPartitionsOf(topic) : reachable;
  }

  /** Whether a partition that the consumer does not read has a leader that answers now. */
  boolean canReachMoreOf(String topic) {
    return byLeader(topic).stream()
        .anyMatch(
            led -> !consumer.assignment().containsAll(led) && answer(led, PATIENCE_WHILE_READING));
  }

  private Collection<List<TopicPartition>> byLeader(String topic) {
    Map<Integer, List<TopicPartition>> led = new HashMap<>();
    for (PartitionInfo info : consumer.partitionsFor(topic)) {
      if (info.leader() != null && !info.leader().isEmpty()) {
        led.computeIfAbsent(info.leader().id(), leader -> new ArrayList<>())
            .add(new TopicPartition(topic, info.partition()));
      }
    }
    return led.values();
  }

  private boolean answer(List<TopicPartition> partitions, Duration patience) {
    try {
      consumer.endOffsets(partitions, patience);
      return true;
    } catch (TimeoutException silence) {
      return false;
    }
  }

  /** Abandons what has not been confirmed, for the next assignment to do again. */
  @Override
  public void close() {
    try (consumer) {
      producer.close(Duration.ZERO);
    }
  }
}
