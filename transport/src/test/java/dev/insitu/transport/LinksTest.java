package dev.insitu.transport;

import static dev.insitu.transport.TestLinks.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.insitu.host.config.Address;
import dev.insitu.host.config.Authority;
import dev.insitu.host.config.Endpoints;
import dev.insitu.host.config.TlsFiles;
import dev.insitu.protocol.cluster.Roster;
import dev.insitu.protocol.cluster.ShardSecret;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.Ping;
import dev.insitu.protocol.message.Message.Relay;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.transport.LinkCounters.Count;
import dev.insitu.transport.TestLinks.End;
import dev.insitu.transport.TestLinks.Received;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinksTest {
  @TempDir Path folder;
  private TestLinks nodes;

  @BeforeEach
  void makeAuthority() throws IOException {
    nodes = new TestLinks(folder);
  }

  @AfterEach
  void closeLinks() {
    nodes.close();
  }

  @Test
  void carriesMessagesInOrderUnderTheCertifiedName() throws Exception {
    End site = nodes.open("s0a");
    End coordinator = coordinatorOf(site);
    for (int i = 0; i < 1000; i++) {
      site.links().send("c0", new Ping(i));
    }
    for (int i = 0; i < 1000; i++) {
      assertThat(coordinator.next()).isEqualTo(new Received("s0a", new Ping(i)));
    }
    assertThat(site.links().distant().get(Count.MESSAGES)).isEqualTo(1000);
    assertThat(site.links().distant().get(Count.FRAMES)).isLessThan(1000);
    assertThat(site.links().near().get(Count.SENT_BYTES)).isZero();
  }

  @Test
  @Tag("slow")
  void theCertificateOfAReplacedMachineIsRefused(@TempDir Path lost) throws Exception {
    TlsFiles first = nodes.certificateOf("s0a");
    TlsFiles old =
        new TlsFiles(
            Files.copy(first.certificate(), lost.resolve("s0a.pem")),
            Files.copy(first.key(), lost.resolve("s0a.key")),
            first.authority());
    End replacement = nodes.open("s0a");
    End coordinator = coordinatorOf(replacement);
    replacement.links().close();
    End thief = nodes.open("s0a", old, Runnable::run);

    for (int turn = 0; turn < 300; turn++) {
      thief.links().send("c0", new Ping(turn));
      assertThat(coordinator.received().poll(100, TimeUnit.MILLISECONDS)).isNull();
    }
  }

  @Test
  void theDeploymentEndsTheLinksOfAReplacedMachineBeforeItsSuccessorRuns() throws Exception {
    End thief = nodes.open("s0a");
    End coordinator = coordinatorOf(thief);
    nodes.certifiedFrom.put("s0a", Instant.now());

    int[] unheard = {0};
    await(
        () -> {
          thief.links().send("c0", new Ping(0));
          unheard[0] = coordinator.received().poll() == null ? unheard[0] + 1 : 0;
          coordinator.received().clear();
          return unheard[0] > 1_000;
        });
    thief.links().close();
    assertThat(coordinator.received()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2})
  void nodesWithDifferentSecretsForTheirShardsExchangeNothing(long other) throws Exception {
    nodes.shardSecret = new ShardSecret(1, 1);
    End coordinator = nodes.open("c0");
    End same = nodes.open("s1a");
    nodes.shardSecret = new ShardSecret(other, other);
    End site = nodes.open("s0a");
    await(
        () -> {
          site.links().send("c0", new Ping(0));
          coordinator.links().send("s0a", new Ping(0));
          return site.links().distant().get(Count.CONNECTIONS) > 3;
        });
    same.links().send("c0", new Ping(1));

    assertThat(coordinator.next()).isEqualTo(new Received("s1a", new Ping(1)));
    assertThat(site.received()).noneMatch(it -> it.from().equals("c0"));
  }

  @Test
  void norDoNodesWithDifferentNumbersOfShares() throws Exception {
    End coordinator = nodes.open("c0");
    Topology old = nodes.topology;
    Roster more = new Roster(old.roster().seats(), old.roster().shares() + 1);
    nodes.topology = new Topology(old.sites(), old.teams(), old.beatMs(), more);
    End site = nodes.open("s0a");
    await(
        () -> {
          site.links().send("c0", new Ping(0));
          coordinator.links().send("s0a", new Ping(0));
          return site.links().distant().get(Count.CONNECTIONS) > 3
              || !coordinator.received().isEmpty();
        });

    assertThat(coordinator.received()).isEmpty();
  }

  @Test
  void aMessageThatNoFrameHoldsLeavesTheLinkUncongested() throws Exception {
    End site = nodes.open("s0a");
    coordinatorOf(site);
    ByteBuffer tooLong = ByteBuffer.allocate(Frames.LIMIT_BYTES + 1);

    site.links().send("c0", new Message.SnapshotPart(0, 0, 0, "", tooLong));

    TestLinks.await(() -> site.links().distant().get(Count.DROPPED_MESSAGES) > 0);
    TestLinks.await(() -> !site.links().isCongested("c0"));
  }

  @Test
  void aSmallMessageCostsItsLengthAndOneUnpaddedRecord() throws Exception {
    assumeTrue(OpenSsl.isAvailable());
    End site = nodes.open("s0a");
    End coordinator = coordinatorOf(site);
    long handshake = site.links().distant().get(Count.SENT_BYTES);
    site.links().send("c0", new Ping(7));
    coordinator.next();

    int payload = new LinkEncoder(Topology.DEFAULT_BEAT_MS).encode(new Ping(7)).length;
    long sent = site.links().distant().get(Count.SENT_BYTES);
    assertThat(sent - handshake).isEqualTo(22 + 1 + payload);
    assertThat(coordinator.links().distant().get(Count.RECEIVED_BYTES)).isEqualTo(sent);
    assertThat(handshake + site.links().distant().get(Count.RECEIVED_BYTES))
        .as("a handshake without session tickets")
        .isLessThan(1400);
  }

  @RepeatedTest(5)
  void losesNothingWhenBothEndsDialAtOnce() throws Exception {
    End site = nodes.make("s0a", nodes.certificateOf("s0a"), Runnable::run);
    End coordinator = nodes.make("c0", nodes.certificateOf("c0"), Runnable::run);
    site.links().open();
    coordinator.links().open();
    for (int i = 0; i < 200; i++) {
      site.links().send("c0", new Ping(i));
      coordinator.links().send("s0a", new Ping(i));
      Thread.sleep(1);
    }
    await(() -> site.received().size() == 200 && coordinator.received().size() == 200);
    assertThat(site.links().distant().get(Count.CONNECTIONS)).isBetween(1L, 2L);
  }

  /** The two directions of a near link are coded apart, so no answer may refer to a request. */
  @Test
  void aNearLinkCarriesPullsAndTheirAnswersBothWays() throws Exception {
    End one = nodes.open("s0a");
    End other = nodes.open("s0b");
    for (int i = 0; i < 20; i++) {
      Message pull =
          new Message.Requests(true, List.of(new Request.Pull(0, "+" + i, 0, 0, 4096, 0, 0)));
      List<Statement> limit = List.of(new Statement.Limit(0, "+" + i, 0, 0, 4096, 0));
      Message answer = new Message.Reports(Shards.ALL, false, i, i + 1, i, 0, 1, true, limit);
      other.links().send("s0a", pull);
      assertThat(one.next().message()).isEqualTo(pull);
      one.links().send("s0b", answer);
      assertThat(other.next().message()).isEqualTo(answer);
    }
  }

  @Test
  void findsAPeerThatReturnsAtAnotherAddress() throws Exception {
    End site = nodes.open("s0a");
    coordinatorOf(site).links().close();
    End replacement = nodes.open("c0");
    await(
        () -> {
          site.links().send("c0", new Ping(1));
          return !replacement.received().isEmpty();
        });
  }

  @Test
  void refusesACertificateOfAnotherAuthority() throws Exception {
    Path elsewhere = folder.resolve("foreign");
    TlsFiles foreign = new Authority(elsewhere.resolve("authority.pem")).issue("s0a", elsewhere);
    Path trusted = nodes.certificateOf("s0a").authority();
    assertRefused(new TlsFiles(foreign.certificate(), foreign.key(), trusted), "c0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"stranger", "s1a"})
  void refusesANameThatIsNoPeer(String name) throws Exception {
    assertRefused(nodes.certificateOf(name), "s0b");
  }

  @Test
  void sendsNothingToAnotherNodeAtAPeersAddress() throws Exception {
    End other = nodes.open("s0b");
    nodes.addresses.put("c0", nodes.addresses.get("s0b"));
    End site = nodes.open("s0a");
    site.links().send("c0", new Ping(1));
    await(() -> site.links().distant().get(Count.DROPPED_MESSAGES) == 1);
    assertThat(other.received()).isEmpty();
  }

  @Test
  void strangersGetOnlySoManyConnectionsAndKeepNoPeerOut() throws Exception {
    End site = nodes.open("s1a");
    Address link = nodes.addresses.get("s1a").link();
    List<Socket> strangers = new ArrayList<>();
    try {
      while (strangers.size() <= 2 + Links.SPARE_CONNECTIONS) {
        strangers.add(new Socket(link.host(), link.port()));
      }
      // That is half of what a handshake may take.
      strangers.get(0).setSoTimeout(5_000);
      strangers.get(0).getInputStream().readAllBytes();
      Socket admitted = strangers.get(1);
      admitted.setSoTimeout(100);
      assertThatThrownBy(admitted.getInputStream()::read)
          .isInstanceOf(SocketTimeoutException.class);

      nodes.open("c0").links().send("s1a", new Ping(1));
      assertThat(site.next()).isEqualTo(new Received("c0", new Ping(1)));
    } finally {
      for (Socket stranger : strangers) {
        stranger.close();
      }
    }
  }

  @Test
  void aSiteCannotSpeakForAnother() throws Exception {
    End site = nodes.open("s0a");
    End coordinator = coordinatorOf(site);
    site.links().send("c0", new Relay("s1a", "c0", new Ping(1)));
    await(() -> site.links().distant().get(Count.CONNECTIONS) > 1);
    assertThat(coordinator.received()).isEmpty();
  }

  @Test
  void aStalledReceiverCongestsItsSenderAndThenGetsMore() throws Exception {
    Queue<Runnable> stalled = new ConcurrentLinkedQueue<>();
    End site = nodes.open("s0a", nodes.certificateOf("s0a"), stalled::add);
    End coordinator = coordinatorOf(site);
    Random random = new Random(1);
    await(
        () -> {
          coordinator.links().send("s0a", bulk(random));
          return coordinator.links().distant().get(Count.DROPPED_MESSAGES) > 0;
        });
    assertThat(coordinator.links().isCongested("s0a")).isTrue();
    assertThat(site.links().distant().get(Count.RECEIVED_BYTES)).isLessThan(Outbox.FULL_BYTES);

    await(
        () -> {
          Stream.generate(stalled::poll).takeWhile(task -> task != null).forEach(Runnable::run);
          return !coordinator.links().isCongested("s0a");
        });
    assertThat(site.received()).isNotEmpty();
  }

  /** With a site's limit, it would get one turn of the receiver for each that any site gets. */
  @Test
  void aTeammateMayHaveAsMuchWaitingAsTheSitesThatItSpeaksFor() throws Exception {
    nodes.topology =
        new Topology(
            IntStream.range(0, 160)
                .mapToObj(site -> new Topology.Group("s" + site, List.of("s" + site + "a")))
                .toList(),
            List.of(new Topology.Group("west", List.of("c0", "c1"))),
            Topology.DEFAULT_BEAT_MS);
    Queue<Runnable> stalled = new ConcurrentLinkedQueue<>();
    nodes.open("c1", nodes.certificateOf("c1"), stalled::add);
    End gateway = nodes.open("c0");
    List<Statement> claims =
        IntStream.range(0, 1_000)
            .<Statement>mapToObj(
                key -> new Statement.Claim(0, "+" + key, Statement.ALL_RULES, 0, 1))
            .toList();
    Message share = new Message.Reports(1, false, 0, 1, 0, 0, 1, false, claims);
    for (int site = 0; site < 30; site++) {
      gateway.links().send("c1", new Message.Relay("s" + site + "a", "c1", share));
    }

    await(() -> stalled.size() == 30);
  }

  @Test
  void heartbeatsPassABacklogBetweenCoordinators() throws Exception {
    nodes.topology = TestLinks.TOPOLOGY.adding("c1", "west");
    End stalled = nodes.open("c1", nodes.certificateOf("c1"), never -> {});
    End sender = nodes.open("c0");
    Random random = new Random(3);
    for (int i = 0; i < 100; i++) {
      sender.links().send("c1", bulk(random));
    }
    Message heartbeat = new Message.Heartbeat(List.of());
    await(
        () -> {
          sender.links().send("c1", heartbeat);
          return stalled.received().contains(new Received("c0", heartbeat));
        });
  }

  @Test
  void givesUpAConnectionThatTakesNothing() throws Exception {
    assumeTrue(Epoll.isAvailable());
    End site = nodes.open("s0a", nodes.certificateOf("s0a"), never -> {});
    Endpoints siteAddresses = nodes.addresses.get("s0a");
    End coordinator = coordinatorOf(site);
    nodes.addresses.put("s0a", siteAddresses);
    Random random = new Random(2);
    await(
        () -> {
          if (!coordinator.links().isCongested("s0a")) {
            coordinator.links().send("s0a", bulk(random));
          }
          return coordinator.links().distant().get(Count.CONNECTIONS) > 1;
        });
    assertThat(coordinator.links().distant().get(Count.DROPPED_MESSAGES))
        .as("messages that could not be encoded")
        .isZero();
  }

  /** Has s0a present these files to a peer that sends to it, until the message is given up. */
  private void assertRefused(TlsFiles tls, String peerName) throws Exception {
    End peer = nodes.open(peerName);
    End impostor = nodes.open("s0a", tls, Runnable::run);
    impostor.links().send(peerName, new Ping(1));
    peer.links().send("s0a", new Ping(2));
    await(() -> dropped(impostor) == 1 && dropped(peer) == 1);
    assertThat(peer.received()).isEmpty();
    assertThat(impostor.received()).isEmpty();
  }

  private static long dropped(End end) {
    return end.links().near().get(Count.DROPPED_MESSAGES)
        + end.links().distant().get(Count.DROPPED_MESSAGES);
  }

  /** Opens c0 where it can't dial the site, so that there is exactly one connection. */
  private End coordinatorOf(End site) throws IOException {
    nodes.addresses.remove("s0a");
    End coordinator = nodes.open("c0");
    await(() -> site.links().distant().get(Count.CONNECTIONS) > 0);
    await(() -> coordinator.links().distant().get(Count.CONNECTIONS) > 0);
    return coordinator;
  }

  private static Message bulk(Random random) {
    List<Request> requests =
        Stream.<Request>generate(() -> new Request.Shrink(0, "+" + (random.nextLong() >>> 8), 1))
            .limit(1000)
            .toList();
    return new Message.Requests(false, requests);
  }
}
