package dev.insitu.connectors;

import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.KafkaClient;

/**
 * Drops a consumer's connections that a broker has accepted and then left unanswered. The consumer
 * would wait half a minute for such a one, or far longer with TLS, and meanwhile ask no other
 * broker for its metadata. No setting shortens only that wait.
 */
final class Handshakes {
  private static final long FIRST_PATIENCE_MS = 2_000;
  private static final long MOST_PATIENCE_MS = 30_000;

  private final KafkaClient client;
  private final Object states;
  private final Map<?, ?> brokers;
  private final Method isPreparing;
  private final Method dialledMs;

  /** It doubles with each drop, so a slow handshake gets through in the end. */
  private long patienceMs = FIRST_PATIENCE_MS;

  Handshakes(KafkaClient client) throws ReflectiveOperationException {
    this.client = client;
    states = TrimmedFetches.field(client, "connectionStates").get(client);
    brokers = (Map<?, ?>) TrimmedFetches.field(states, "nodeState").get(states);
    isPreparing = states.getClass().getMethod("isPreparingConnection", String.class);
    dialledMs = states.getClass().getMethod("lastConnectAttemptMs", String.class);
    isPreparing.setAccessible(true);
    dialledMs.setAccessible(true);
  }

  void dropStalled(long nowMs) throws ReflectiveOperationException {
    for (Object broker : List.copyOf(brokers.keySet())) {
      if ((boolean) isPreparing.invoke(states, broker)
          && nowMs - (long) dialledMs.invoke(states, broker) > patienceMs) {
        client.disconnect((String) broker);
        patienceMs = Math.min(MOST_PATIENCE_MS, 2 * patienceMs);
      }
    }
  }
}
