package dev.insitu.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.host.config.KafkaSettings;
import java.io.DataInputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class ProtocolGuardTest {
  /**
   * The answers begin a TLS alert, and "HTTP". A client that takes one for a size waits for more.
   */
  @ParameterizedTest
  @CsvSource({"PLAINTEXT,15030300", "PLAINTEXT,48545450", "SASL_PLAINTEXT,15030300"})
  void bothClientsHangUpOnAnotherProtocol(String protocol, String answer) throws Exception {
    try (ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      FutureTask<Set<String>> served = new FutureTask<>(() -> whoHangsUp(server, answer));
      new Thread(served).start();
      Map<String, String> client =
          Map.of(
              "bootstrap.servers",
              "127.0.0.1:" + server.getLocalPort(),
              "security.protocol",
              protocol,
              "socket.connection.setup.timeout.ms",
              "30000",
              "sasl.mechanism",
              "PLAIN",
              "sasl.jaas.config",
              "org.apache.kafka.common.security.plain.PlainLoginModule required username=a password=b;");
      try (var clients =
          KafkaClients.open(new KafkaSettings(client, List.of(), List.of()), Map.of())) {
        clients.consumer().assign(List.of(new TopicPartition("in", 0)));
        clients.consumer().seek(new TopicPartition("in", 0), 0);
        while (!served.isDone()) {
          clients.consumer().poll(Duration.ofMillis(50));
        }
      }
      assertThat(served.get()).containsExactlyInAnyOrder("consumer", "producer");
    }
  }

  private static Set<String> whoHangsUp(ServerSocket server, String answer) throws Exception {
    Set<String> clients = new HashSet<>();
    while (clients.size() < 2) {
      try (Socket socket = server.accept()) {
        socket.setSoTimeout(15_000);
        DataInputStream in = new DataInputStream(socket.getInputStream());
        String id = RequestHeader.parse(ByteBuffer.wrap(in.readNBytes(in.readInt()))).clientId();
        socket.getOutputStream().write(HexFormat.of().parseHex(answer));
        assertThat(in.read()).isEqualTo(-1);
        clients.add(id.substring(0, id.indexOf('-')));
      }
    }
    return clients;
  }
}
