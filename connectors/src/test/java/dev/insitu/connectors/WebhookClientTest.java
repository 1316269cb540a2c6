package dev.insitu.connectors;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.host.config.AlertChoice;
import dev.insitu.host.config.WebhookSettings;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A receiver that answers each post with the same bytes, in which "|" ends a line. */
@Timeout(60)
class WebhookClientTest {
  private final ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
  private final List<String> received = new CopyOnWriteArrayList<>();

  private final List<String> heads = new CopyOnWriteArrayList<>();

  private final AtomicInteger doubts = new AtomicInteger();

  WebhookClientTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    server.close();
  }

  @ParameterizedTest
  @CsvSource({
    "HTTP/1.1 204 No Content|Content-Length: 2||, false",
    "HTTP/1.1 204 No Content|Content-Length: 2||{}, false",
    "HTTP/1.1 204 No Content|Transfer-Encoding: chunked||, false",
    "HTTP/1.1 200 OK|Content-Length: 2||{}, false",
    "HTTP/1.1 200 OK|Content-Length: 9||{}, false",
    "HTTP/1.1 200 OK||, false",
    "HTTP/1.1 200 OK|Content-Length: 1||okay, false",
    "HTTP/1.1 200 OK|Content-Length: 2|Content-Length: 2||ok, false",
    "HTTP/1.1 200 OK|Transfer-Encoding: identity|Content-Length: 2||ok, false",
    "HTTP/1.1 200 OK|Transfer-Encoding: chunked|Transfer-Encoding: chunked||0||, false",
    "HTTP/1.1 100 Continue||HTTP/1.1 202|Content-Length: 0||, false",
    "HTTP/1.0 200 OK|Content-Length: 0||, true",
    "HTTP/1.1 200 OK|Content-Length: 0||, true"
  })
  void anOddSuccessCountsAndEachEventIsPostedOnce(String answer, boolean closes) throws Exception {
    WebhookClient client = clientOf(answer, closes);
    for (int n = 0; n < 3; n++) {
      assertThat(client.post("event " + n + "\n", doubts::incrementAndGet)).isBetween(200, 299);
    }

    assertThat(received).containsExactly("event 0", "event 1", "event 2");
  }

  @Test
  void aHeadThatNeverEndsIsAFailure() {
    WebhookClient client = clientOf("HTTP/1.1 200 OK|", false);

    assertThatThrownBy(() -> client.post("event\n", doubts::incrementAndGet))
        .hasMessageContaining("did not answer in time");
    assertThat(doubts).hasValue(1);
  }

  @Test
  void aPostThatGetsNoConnectionLeavesNoDoubt() throws Exception {
    server.close();
    try (Socket bound = new Socket()) {
      bound.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      URI url = URI.create("http://127.0.0.1:" + bound.getLocalPort());
      WebhookClient client =
          new WebhookClient(new WebhookSettings(url, Optional.empty(), "", AlertChoice.ALL, false));

      assertThatThrownBy(() -> client.post("event\n", doubts::incrementAndGet))
          .isInstanceOf(IOException.class);
    }
    assertThat(doubts).hasValue(0);
  }

  @Test
  void theUserOfTheUrlIsPresentedAndAPauseIsKept() throws Exception {
    WebhookClient client = clientOf("HTTP/1.1 429 Busy|Retry-After: 60|Content-Length: 0||", false);

    assertThat(client.post("event\n", doubts::incrementAndGet)).isEqualTo(429);
    assertThatThrownBy(() -> client.post("event\n", doubts::incrementAndGet))
        .hasMessageContaining("Retry-After");
    assertThat(received).hasSize(1);
    assertThat(doubts).hasValue(0);
    assertThat(heads).contains("Authorization: Basic dXNlcjo=");
  }

  private WebhookClient clientOf(String answer, boolean closes) {
    new Thread(() -> serve(answer.replace("|", "\r\n"), closes)).start();
    URI url = URI.create("http://user@127.0.0.1:" + server.getLocalPort());
    return new WebhookClient(
        new WebhookSettings(url, Optional.empty(), "", AlertChoice.ALL, false));
  }

  /** One that closes does so as late as it can: when the next post begins. */
  private void serve(String answer, boolean closes) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        var lines = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
        boolean done = false;
        for (String line = lines.readLine(); line != null && !done; line = lines.readLine()) {
          heads.add(line);
          if (line.startsWith("event")) {
            received.add(line);
            socket.getOutputStream().write(answer.getBytes(US_ASCII));
            done = closes;
          }
        }
      } catch (IOException ignored) {
        // The client has hung up, or the test is over.
      }
    }
  }
}
