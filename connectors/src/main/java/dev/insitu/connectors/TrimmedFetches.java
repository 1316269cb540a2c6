package dev.insitu.connectors;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.internals.SubscriptionState;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a consumer unpack what it fetches with a {@link RecordTrimmer}. By itself it would allocate
 * whatever size a record unpacks to, and it has no setting or hook against that. It also keeps the
 * fetches from all brokers together within a {@link FetchShare}.
 *
 * <p>So this reaches into the classic consumer of the release that we ship. With a release that is
 * built otherwise a source fails to start, and so do its tests.
 */
final class TrimmedFetches {
  private TrimmedFetches() {}

  /**
   * Call it before the consumer is used.
   *
   * @param answered gets the id of a broker each time that it answers a fetch
   */
  static void install(Consumer<?, ?> consumer, Set<String> answered, FetchShare share) {
    try {
      Object classic = field(consumer, "delegate").get(consumer);
      Object network = field(classic, "client").get(classic);
      Field client = field(network, "client");
      client.set(
          network,
          trimming(
              (KafkaClient) client.get(network),
              answered,
              () -> share.bytesFromOneOf(leadersOf(consumer))));
    } catch (ReflectiveOperationException otherRelease) {
      throw new IllegalStateException("this release of Kafka's client is unknown", otherRelease);
    }
  }

  /** The id under which the consumer fetches this topic, which it does not tell by itself. */
  static @Nullable Uuid topicId(Consumer<?, ?> consumer, String topic) {
    return ((Metadata) partOf(consumer, "metadata")).topicIds().get(topic);
  }

  /** The epoch of the partition's present leader, or -1 if the consumer knows none. */
  static int leaderEpoch(Consumer<?, ?> consumer, TopicPartition partition) {
    return ((Metadata) partOf(consumer, "metadata")).lastSeenLeaderEpoch(partition).orElse(-1);
  }

  /** The id of the broker that the partition is fetched from, which may be a follower nearby. */
  static Optional<String> brokerOf(Consumer<?, ?> consumer, TopicPartition partition) {
    Metadata metadata = (Metadata) partOf(consumer, "metadata");
    return ((SubscriptionState) partOf(consumer, "subscriptions"))
        .preferredReadReplica(partition, System.currentTimeMillis())
        .or(() -> metadata.currentLeader(partition).leader.map(Node::id))
        .map(String::valueOf);
  }

  /**
   * A partition's offsets, as of its last fetch.
   *
   * @param stableEnd where the first open transaction begins, or else the end
   */
  record Standing(long position, long stableEnd, long end) {}

  /** A consumer of committed records tells only the stable end. It is null until it is known. */
  static @Nullable Standing standingOf(Consumer<?, ?> consumer, TopicPartition partition) {
    var state = (SubscriptionState) partOf(consumer, "subscriptions");
    SubscriptionState.FetchPosition position = state.validPosition(partition);
    Long stableEnd = state.partitionEndOffset(partition, IsolationLevel.READ_COMMITTED);
    Long end = state.partitionEndOffset(partition, IsolationLevel.READ_UNCOMMITTED);
    return position == null || stableEnd == null || end == null
        ? null
        : new Standing(position.offset, stableEnd, end);
  }

  /** How many brokers lead the partitions of its topic. */
  private static long leadersOf(Consumer<?, ?> consumer) {
    Cluster cluster = ((Metadata) partOf(consumer, "metadata")).fetch();
    return cluster.nodes().stream()
        .filter(it -> !cluster.partitionsForNode(it.id()).isEmpty())
        .count();
  }

  private static Object partOf(Consumer<?, ?> consumer, String name) {
    try {
      Object classic = field(consumer, "delegate").get(consumer);
      return field(classic, name).get(classic);
    } catch (ReflectiveOperationException otherRelease) {
      throw new IllegalStateException("this release of Kafka's client is unknown", otherRelease);
    }
  }

  private static KafkaClient trimming(
      KafkaClient client, Set<String> answered, LongSupplier fetchBytes)
      throws ReflectiveOperationException {
    Handshakes handshakes = new Handshakes(client);
    return proxy(
        KafkaClient.class,
        (self, method, arguments) -> {
          if (method.getName().equals("poll")) {
            arguments[0] = Math.min((long) arguments[0], Connector.POLL_MS);
          } else if (method.getName().equals("send")
              && ((ClientRequest) arguments[0]).requestBuilder()
                  instanceof FetchRequest.Builder fetch) {
            fetch.setMaxBytes(
                (int) Math.min(fetchBytes.getAsLong(), (int) field(fetch, "maxBytes").get(fetch)));
          }
          Object result = call(client, method, arguments);
          // The consumer looks at a response only after this. Its callbacks can't be wrapped,
          // since it casts them back to its own class when a broker is lost.
          if (method.getName().equals("poll") && result instanceof List<?> responses) {
            responses.forEach(response -> trim((ClientResponse) response, answered));
            handshakes.dropStalled(System.currentTimeMillis());
          }
          return result;
        });
  }

  private static void trim(ClientResponse response, Set<String> answered) {
    if (response.responseBody() instanceof FetchResponse fetched) {
      answered.add(response.destination());
      for (var topic : fetched.data().responses()) {
        for (var partition : topic.partitions()) {
          partition.setRecords(trimming(FetchResponse.recordsOrFail(partition)));
        }
      }
    }
  }

  private static Records trimming(Records records) {
    return proxy(
        Records.class,
        (self, method, arguments) ->
            method.getName().equals("batches")
                ? batchesOf(records)
                : call(records, method, arguments));
  }

  private static List<RecordBatch> batchesOf(Records records) {
    List<RecordBatch> batches = new ArrayList<>();
    records.batches().forEach(batch -> batches.add(trimming(batch)));
    return batches;
  }

  /** A batch in a format from before 2017 can't be trimmed, so a huge record in it is refused. */
  private static RecordBatch trimming(RecordBatch batch) {
    return proxy(
        RecordBatch.class,
        (self, method, arguments) -> {
          if (!method.getName().equals("streamingIterator")) {
            return call(batch, method, arguments);
          }
          NativeCodecs.load(batch.compressionType().name);
          BufferSupplier buffers = (BufferSupplier) arguments[0];
          return batch instanceof DefaultRecordBatch current
              ? new RecordTrimmer(current, buffers)
              : batch.streamingIterator(buffers, 2 * RecordTrimmer.MOST_VALUE_BYTES);
        });
  }

  static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  static Object call(Object target, Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException thrown) {
      throw thrown.getTargetException();
    }
  }
}
