package dev.insitu.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.insitu.host.config.KafkaSettings;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void aTokenEndpointInTheSettingsIsAskedForAToken() throws Exception {
    HttpServer endpoint =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    AtomicBoolean asked = new AtomicBoolean();
    String token =
        encoded("{\"alg\":\"none\"}") + "." + encoded("{\"sub\":\"a\",\"exp\":9999999999}") + ".x";
    byte[] answer = ("{\"access_token\":\"" + token + "\"}").getBytes(UTF_8);
    endpoint.createContext(
        "/token",
        exchange -> {
          asked.set(true);
          exchange.sendResponseHeaders(200, answer.length);
          exchange.getResponseBody().write(answer);
          exchange.close();
        });
    endpoint.start();
    String oauth = "org.apache.kafka.common.security.oauthbearer.OAuthBearerLogin";
    try (ServerSocket broker = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      Map<String, String> client =
          Map.of(
              "bootstrap.servers",
              "127.0.0.1:" + broker.getLocalPort(),
              "security.protocol",
              "SASL_PLAINTEXT",
              "sasl.mechanism",
              "OAUTHBEARER",
              "sasl.oauthbearer.token.endpoint.url",
              "http://127.0.0.1:" + endpoint.getAddress().getPort() + "/token",
              "sasl.login.callback.handler.class",
              oauth + "CallbackHandler",
              "sasl.jaas.config",
              oauth + "Module required clientId=a clientSecret=b;");
      KafkaClients.open(new KafkaSettings(client, List.of(), List.of()), Map.of()).close();
    } finally {
      endpoint.stop(0);
    }

    assertThat(asked).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MODULE required username=\"insitu password=\"Staple\";",
        "MODULE required username=\"insitu\" password=\"k\"Staple\";",
        "MODULE required password=k Staple;",
        "MODULE Staple;"
      })
  void noWordOfAMistakenLoginIsQuoted(String login) {
    Map<String, String> client =
        Map.of(
            "bootstrap.servers",
            "",
            "security.protocol",
            "sasl_plaintext",
            "sasl.jaas.config",
            login.replace("MODULE", PlainLoginModule.class.getName()));

    assertThatThrownBy(
            () ->
                KafkaClients.open(new KafkaSettings(client, List.of(), List.of()), Map.of())
                    .close())
        .hasMessageContaining("sasl.jaas.config")
        .hasMessageNotContaining("Staple")
        .hasNoCause();
  }

  private static String encoded(String json) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(json.getBytes(UTF_8));
  }

  private static PartitionInfo ledBy(int partition, int broker) {
    Node[] replicas = {new Node(broker, "kafka-" + broker, 9092)};
    return new PartitionInfo("in", partition, replicas[0], replicas, replicas);
  }
}
