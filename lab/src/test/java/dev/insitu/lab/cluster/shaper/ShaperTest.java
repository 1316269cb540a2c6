package dev.insitu.lab.cluster.shaper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.host.config.Address;
import dev.insitu.lab.cluster.Traffic;
import dev.insitu.lab.cluster.Traffic.Flow;
import dev.insitu.lab.cluster.Traffic.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("It measures real time.")
@Tag("real-time")
class ShaperTest {
  private static final int ROUND_TRIP_MS = 40;
  private static final int TIMEOUT_MS = 30_000;
  private static final int SILENCE_MS = 300;

  private final Shaper shaper = new Shaper(Map.of("s0", 1.0, "west", 1000.0), ROUND_TRIP_MS);
  private ServerSocket listener;
  private Address route;
  private Socket site;
  private Socket coordinator;

  @BeforeEach
  void connect() throws IOException {
    listener = new ServerSocket(0);
    route = shaper.route("s0", "west", Kind.LINK, Address.loopback(listener.getLocalPort()));
    site = new Socket(route.host(), route.port());
    coordinator = listener.accept();
  }

  @AfterEach
  void close() throws IOException {
    site.close();
    coordinator.close();
    listener.close();
    shaper.close();
  }

  @Test
  void delaysAndCountsEachDirection() throws IOException {
    shaper.traffic(true);
    long startNanos = System.nanoTime();
    site.getOutputStream().write(1);
    assertThat(read(coordinator, TIMEOUT_MS)).isEqualTo(1);
    coordinator.getOutputStream().write(new byte[] {2, 2, 2});
    assertThat(read(site, TIMEOUT_MS)).isEqualTo(2);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos).toMillis())
        .isGreaterThanOrEqualTo(ROUND_TRIP_MS);
    Traffic traffic = shaper.traffic(false);
    assertThat(traffic.flows()).extracting(Flow::payloadBytes).containsExactly(1L, 3L);
    assertThat(traffic.wireBytes()).isEqualTo(4 + 4 * Meter.HEADER_BYTES);
  }

  @Test
  void holdsASiteToItsBandwidthAndThenPassesTheClose() throws IOException {
    byte[] twoSeconds = new byte[250_000];
    new Random(1).nextBytes(twoSeconds);
    long startNanos = System.nanoTime();
    CompletableFuture.runAsync(() -> sendAndClose(twoSeconds));

    coordinator.setSoTimeout(TIMEOUT_MS);
    assertThat(coordinator.getInputStream().readAllBytes()).isEqualTo(twoSeconds);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos).toMillis()).isGreaterThan(2000);
  }

  @Test
  void aCutSilencesOldAndNewConnectionsUntilItHeals() throws IOException {
    shaper.setCut("s0", true, true);
    try (Socket late = new Socket(route.host(), route.port())) {
      late.getOutputStream().write(3);
      site.getOutputStream().write(1);
      coordinator.getOutputStream().write(2);
      coordinator.shutdownOutput();
      assertSilent(site);
      assertSilent(late);
      listener.setSoTimeout(SILENCE_MS);
      assertThatThrownBy(listener::accept).isInstanceOf(SocketTimeoutException.class);

      shaper.setCut("s0", false, false);
      assertThat(read(site, TIMEOUT_MS)).isEqualTo(2);
      assertThat(read(site, TIMEOUT_MS)).isEqualTo(-1);
      listener.setSoTimeout(TIMEOUT_MS);
      try (Socket accepted = listener.accept()) {
        assertThat(read(accepted, TIMEOUT_MS)).isEqualTo(3);
      }
    }
  }

  @Test
  void aOneWayCutLeavesTheOtherDirection() throws IOException {
    shaper.setCut("s0", true, false);
    site.getOutputStream().write(1);
    coordinator.getOutputStream().write(2);
    assertThat(read(site, TIMEOUT_MS)).isEqualTo(2);
    assertSilent(coordinator);

    shaper.setCut("s0", false, false);
    assertThat(read(coordinator, TIMEOUT_MS)).isEqualTo(1);
  }

  private void sendAndClose(byte[] bytes) {
    try {
      site.getOutputStream().write(bytes);
      site.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void assertSilent(Socket socket) {
    assertThatThrownBy(() -> read(socket, SILENCE_MS)).isInstanceOf(SocketTimeoutException.class);
  }

  private static int read(Socket socket, int limitMs) throws IOException {
    socket.setSoTimeout(limitMs);
    return socket.getInputStream().read();
  }
}
