package dev.insitu.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.host.config.Address;
import dev.insitu.host.config.Endpoints;
import dev.insitu.host.config.PortBlocks;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Message;
import dev.insitu.transport.LinkCounters.Count;
import dev.insitu.transport.TestLinks.End;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinator dials. The site knows it only by an address that passes on datagrams. */
class DatagramsTest {
  @TempDir Path folder;
  private TestLinks nodes;
  private End site;
  private End coordinator;
  private Address real;
  private DatagramSocket middle;
  private Thread relaying;
  private long beats;

  @BeforeEach
  void link() throws Exception {
    nodes = new TestLinks(folder);
    site = nodes.make("s0a", nodes.certificateOf("s0a"), Runnable::run);
    coordinator = nodes.open("c0");
    Address relay = PortBlocks.next();
    middle = new DatagramSocket(relay.resolve());
    real = nodes.addresses.put("c0", new Endpoints(relay, relay, relay)).link();
    relaying = new Thread(() -> relay(real));
    relaying.start();
    site.links().open();
    coordinator.links().send("s0a", new Message.Ping(0));
    site.next();
  }

  @AfterEach
  void close() {
    middle.close();
    nodes.close();
  }

  @Test
  void aBeatCostsOneSmallDatagram() throws Exception {
    beatUntilOffTcp();
    long streamed = count(Count.SENT_BYTES);
    long before = count(Count.SENT_DATAGRAM_BYTES);
    exchangeBeat();
    assertThat(count(Count.SENT_DATAGRAM_BYTES) - before).isLessThan(50);
    assertThat(count(Count.SENT_BYTES)).isEqualTo(streamed);
  }

  @Test
  void aLostDatagramIsSentAgainBeforeWhatFollowsIt() throws Exception {
    beatUntilOffTcp();
    middle.close();
    relaying.join();

    long datagrams = count(Count.SENT_DATAGRAMS);
    Message lost = nextBeat();
    site.links().send("c0", lost);
    TestLinks.await(() -> count(Count.SENT_DATAGRAMS) > datagrams);
    site.links().send("c0", new Message.Ping(1));
    assertThat(coordinator.next().message()).isEqualTo(lost);
    assertThat(coordinator.next().message()).isEqualTo(new Message.Ping(1));

    exchangeBeat();
    assertThat(count(Count.SENT_DATAGRAMS)).isEqualTo(datagrams + 1);
    assertThat(count(Count.DATAGRAM_LOSSES)).isEqualTo(1);
  }

  /** Nobody probes for a heartbeat, so on a link between leads nothing else would show its loss. */
  @Test
  void aLostDatagramIsSentAgainEvenIfNothingFollowsIt() throws Exception {
    beatUntilOffTcp();
    middle.close();
    relaying.join();

    exchangeBeat();
    assertThat(count(Count.DATAGRAM_LOSSES)).isEqualTo(1);
  }

  @Test
  void aStrangersDatagramsChangeNothing() throws Exception {
    beatUntilOffTcp();
    Random random = new Random(1);
    try (DatagramSocket stranger = new DatagramSocket()) {
      for (int length = 0; length < 3_000; length += 1 + length / 8) {
        byte[] forged = new byte[Short.BYTES + length];
        random.nextBytes(forged);
        // The ids of ciphers are easy to guess.
        ByteBuffer.wrap(forged).putShort((short) 1);
        stranger.send(new DatagramPacket(forged, length, real.resolve()));
      }
    }
    exchangeBeat();
    exchangeBeat();
    assertThat(count(Count.CONNECTIONS)).isEqualTo(1);
  }

  /** No datagram is decrypted after the first few hundred, and no message waits for a lost one. */
  @ParameterizedTest
  @ValueSource(shorts = {1, 999})
  void aFloodOfForgeriesMovesTheLinkToItsConnection(short cipherId) throws Exception {
    beatUntilOffTcp();
    byte[] forged = ByteBuffer.allocate(40).putShort(cipherId).array();
    long told = coordinator.links().distant().get(Count.FRAMES);
    try (DatagramSocket stranger = new DatagramSocket()) {
      for (int sent = 0; coordinator.links().distant().get(Count.FRAMES) == told; sent++) {
        assertThat(sent).isLessThan(2_000_000);
        stranger.send(new DatagramPacket(forged, forged.length, real.resolve()));
      }
    }
    coordinator.links().send("s0a", new Message.Ping(1));
    site.next();

    long datagrams = count(Count.SENT_DATAGRAMS);
    for (int beat = 0; beat < 5; beat++) {
      exchangeBeat();
    }
    assertThat(count(Count.SENT_DATAGRAMS)).isEqualTo(datagrams);
    assertThat(count(Count.DATAGRAM_LOSSES)).isZero();
  }

  private void beatUntilOffTcp() throws InterruptedException {
    long frames;
    do {
      assertThat(beats).isLessThan(500);
      frames = count(Count.FRAMES);
      exchangeBeat();
      // A trial copy may arrive before the stream is even written.
      Thread.sleep(100);
    } while (count(Count.FRAMES) > frames);
  }

  private void exchangeBeat() throws InterruptedException {
    Message beat = nextBeat();
    site.links().send("c0", beat);
    assertThat(coordinator.next().message()).isEqualTo(beat);
  }

  private Message nextBeat() {
    beats++;
    return new Message.Reports(Shards.ALL, false, beats, beats + 1, beats, 0, 1, false, List.of());
  }

  private long count(Count count) {
    return site.links().distant().get(count);
  }

  private void relay(Address target) {
    try {
      while (true) {
        DatagramPacket packet = new DatagramPacket(new byte[2048], 2048);
        middle.receive(packet);
        packet.setSocketAddress(target.resolve());
        middle.send(packet);
      }
    } catch (IOException closed) {
      // The test has cut the way.
    }
  }
}
