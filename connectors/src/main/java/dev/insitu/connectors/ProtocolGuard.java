package dev.insitu.connectors;

import static dev.insitu.connectors.TrimmedFetches.call;
import static dev.insitu.connectors.TrimmedFetches.field;
import static dev.insitu.connectors.TrimmedFetches.proxy;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.channels.ScatteringByteChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.internals.ProducerInterceptors;
import org.apache.kafka.clients.producer.internals.ProducerMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.InvalidReceiveException;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.security.authenticator.SaslClientAuthenticator;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Time;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes clients that drop a connection whose first answer is too large to be a broker's. Kafka's
 * own allocate whatever size the first four bytes give, and have no setting against that. A TLS
 * alert reads as 352 MB and "HTTP" as 1.2 GB, and a node ends when its heap runs out.
 *
 * <p>Like {@link TrimmedFetches}, this reaches into the clients of the release that we ship.
 */
final class ProtocolGuard {
  private static final Logger LOG = LoggerFactory.getLogger(ProtocolGuard.class);

  /** A broker's first answer lists the versions of its requests, in about a kilobyte. */
  private static final int MOST_FIRST_ANSWER_BYTES = 1 << 20;

  private final AtomicBoolean warned = new AtomicBoolean();

  /** The properties must ask for the classic consumer. */
  Consumer<byte[], byte[]> newConsumer(Map<String, Object> properties) {
    var consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    guardSelector(consumer, "delegate", "client", "client", "selector");
    return consumer;
  }

  /** A producer's thread dials at once, so its clock holds it up until the guard is in place. */
  Producer<byte[], byte[]> newProducer(Map<String, Object> properties) {
    Thread opener = Thread.currentThread();
    CompletableFuture<Boolean> guarded = new CompletableFuture<>();
    Time clock =
        proxy(
            Time.class,
            (self, method, arguments) -> {
              if (!Thread.currentThread().equals(opener)) {
                guarded.join();
              }
              return call(Time.SYSTEM, method, arguments);
            });
    try {
      Producer<byte[], byte[]> producer = producerWith(properties, clock);
      guardSelector(producer, "sender", "client", "selector");
      return producer;
    } finally {
      guarded.complete(true);
    }
  }

  @SuppressWarnings("unchecked")
  private static Producer<byte[], byte[]> producerWith(Map<String, Object> properties, Time clock) {
    Map<String, Object> all = new HashMap<>(properties);
    all.put("key.serializer", ByteArraySerializer.class);
    all.put("value.serializer", ByteArraySerializer.class);
    try {
      var constructor =
          KafkaProducer.class.getDeclaredConstructor(
              ProducerConfig.class,
              Serializer.class,
              Serializer.class,
              ProducerMetadata.class,
              KafkaClient.class,
              ProducerInterceptors.class,
              ApiVersions.class,
              Time.class);
      constructor.setAccessible(true);
      ProducerConfig config = new ProducerConfig(all);
      ProducerMetadata metadata = new ExistingTopicsMetadata(config);
      return constructor.newInstance(
          config, null, null, metadata, null, null, new ApiVersions(), clock);
    } catch (InvocationTargetException misconfigured) {
      throw new KafkaException(misconfigured.getCause());
    } catch (ReflectiveOperationException otherRelease) {
      throw new IllegalStateException("this release of Kafka's client is unknown", otherRelease);
    }
  }

  /** Guards each connection of the selector that these fields lead to. */
  private void guardSelector(Object client, String... path) {
    try {
      Object selector = client;
      for (String name : path) {
        selector = field(selector, name).get(selector);
      }
      Object builder = field(selector, "channelBuilder").get(selector);
      ChannelBuilder guarding =
          proxy(
              ChannelBuilder.class,
              (self, method, arguments) -> {
                Object result = call(builder, method, arguments);
                if (result instanceof KafkaChannel channel) {
                  guard(channel);
                }
                return result;
              });
      field(selector, "channelBuilder").set(selector, guarding);
    } catch (ReflectiveOperationException otherRelease) {
      throw new IllegalStateException("this release of Kafka's client is unknown", otherRelease);
    }
  }

  private void guard(KafkaChannel channel) throws ReflectiveOperationException {
    if (field(channel, "authenticator").get(channel) instanceof SaslClientAuthenticator login) {
      field(login, "netInBuffer").set(login, new FirstAnswer(channel));
    } else {
      field(channel, "receive").set(channel, new FirstAnswer(channel));
    }
  }

  private final class FirstAnswer extends NetworkReceive {
    private final KafkaChannel channel;

    FirstAnswer(KafkaChannel channel) {
      super(MOST_FIRST_ANSWER_BYTES, channel.id());
      this.channel = channel;
    }

    @Override
    public long readFrom(ScatteringByteChannel socket) throws IOException {
      try {
        return super.readFrom(socket);
      } catch (InvalidReceiveException tooLarge) {
        if (!warned.getAndSet(true)) {
          LOG.warn(
              "{}:{} does not answer in Kafka's protocol. Either it expects TLS, and security.protocol must say so, or it is no broker",
              channel.socketAddress().getHostAddress(),
              channel.socketPort());
        }
        throw new IOException(tooLarge);
      }
    }
  }
}
