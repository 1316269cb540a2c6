package dev.insitu.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.host.config.Address;
import dev.insitu.host.config.Authority;
import dev.insitu.host.config.PortBlocks;
import dev.insitu.host.config.TlsFiles;
import dev.insitu.protocol.cluster.ShardSecret;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.replication.election.MemberStatus;
import dev.insitu.replication.jraft.CompactFrameCodec;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.peers.Peers;
import dev.insitu.transport.LinkCounters;
import dev.insitu.transport.LinkSecurity;
import dev.insitu.transport.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each refusal must come for its own reason, and not from a connection that failed anyhow. */
class MutualTlsTest {
  private static final String SPOKE = "it spoke";
  private static final String REFUSED_BY_TLS = "TLS refused the certificate";
  private static final String REFUSED_BY_NAME = "TLS passed, and it hung up without a word";

  /** A caller checks the name before its last message of the handshake has left. */
  private static final String CALLER_HUNG_UP = "it hung up in the handshake, without a TLS alert";

  private final EventLoopGroup thread = Sockets.newThread("test");

  @TempDir Path root;
  @TempDir Path keys;

  @AfterEach
  void stopThread() {
    thread.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  @Test
  void onlyMembersAreHeardAndOnlyUnderTheirOwnNames() throws Exception {
    try (Group group = new Group(root, 2)) {
      TlsFiles m0 = group.settings("m0").tls();
      TlsFiles m1 = group.settings("m1").tls();
      TlsFiles stranger = group.authority.issue("s9-1", keys);
      TlsFiles foreign = new Authority(keys.resolve("theirs.pem")).issue("m1", keys);
      var forged = new TlsFiles(foreign.certificate(), foreign.key(), m1.authority());
      group.startAll();
      group.write("m1", "secret");
      group.assertAllHold(List.of("secret"));

      assertThat(dialM0(group, stranger)).isEqualTo(REFUSED_BY_NAME);
      assertThat(dialM0(group, forged)).isEqualTo(REFUSED_BY_TLS);
      assertThat(answerInPlaceOfM1(m0, m1)).isEqualTo(SPOKE);
      assertThat(answerInPlaceOfM1(m0, m0)).isIn(CALLER_HUNG_UP, REFUSED_BY_NAME);
      assertThat(answerInPlaceOfM1(m0, forged)).isEqualTo(REFUSED_BY_TLS);

      // A member has one connection, for which two holders of its keys would compete.
      group.stop("m1");
      assertThat(dialM0(group, m1)).isEqualTo(SPOKE);
      assertThat(statusOfM0(group).caughtUp()).isTrue();
    }
  }

  @Test
  void aReplacedMachineLosesItsConnectionAndGetsNoOther() throws Exception {
    try (Group group = new Group(root, 2)) {
      LogSettings own = group.settings("m0");
      AtomicReference<Instant> certifiedFrom = new AtomicReference<>(Instant.MIN);
      var settings =
          new LogSettings(
              "m0",
              own.directory(),
              own.listen(),
              own.members(),
              own.isMirror(),
              own.tls(),
              own.profile(),
              member -> certifiedFrom.get(),
              ShardSecret.NONE,
              own.beatMs());
      try (Peers m0 = open(settings);
          Peers m1 = open(group.settings("m1"))) {
        Group.await("connections", () -> m0.isConnected("m1") && m1.isConnected("m0"));
        certifiedFrom.set(Instant.now());

        Group.await("their end", () -> !m0.isConnected("m1") && !m1.isConnected("m0"));
        assertThat(dialM0(group, group.settings("m1").tls())).isEqualTo(REFUSED_BY_NAME);
      }
    }
  }

  /** It could otherwise copy the alert log to an empty disk, and look for its keys elsewhere. */
  @Test
  void aMemberWithAnotherSecretForItsShardsGetsNoAnswer() throws Exception {
    assertNoAnswerUnder(new ShardSecret(1, 2), Topology.DEFAULT_BEAT_MS);
  }

  @Test
  void norDoesOneWithAnotherBeat() throws Exception {
    assertNoAnswerUnder(ShardSecret.NONE, 250);
  }

  private void assertNoAnswerUnder(ShardSecret secret, int beatMs) throws Exception {
    try (Group group = new Group(root, 2)) {
      LogSettings own = group.settings("m1");
      var settings =
          new LogSettings(
              "m1",
              own.directory(),
              own.listen(),
              own.members(),
              own.isMirror(),
              own.tls(),
              own.profile(),
              own.certifiedFrom(),
              secret,
              beatMs);
      try (Peers m0 = open(group.settings("m0"));
          Peers m1 = open(settings)) {
        for (int turn = 0; turn < 1_000; turn++) {
          for (var call :
              List.of(
                  m1.call("m0", Call.STATUS, new byte[0]),
                  m0.call("m1", Call.STATUS, new byte[0]))) {
            assertThat(call.handle((answer, failure) -> failure).get())
                .hasMessageContaining("connection");
          }
          Thread.sleep(2);
        }
      }
    }
  }

  private static Peers open(LogSettings settings) throws IOException {
    Peers peers = new Peers(settings, Runnable::run, CompactFrameCodec::new, new LinkCounters());
    peers.open((name, call, body) -> Peers.refuse("unused"));
    return peers;
  }

  @Test
  void strangersHoldOnlySoManyConnectionsAndKeepNoMemberOut() throws Exception {
    List<Socket> strangers = new ArrayList<>();
    try (Group group = new Group(root, 2)) {
      group.startAll();
      for (int i = 0; i < 300; i++) {
        strangers.add(new Socket());
        strangers.get(i).connect(group.settings("m0").listen());
      }
      // That is half of what a handshake may take.
      strangers.get(0).setSoTimeout(5_000);
      strangers.get(0).getInputStream().readAllBytes();

      group.stop("m1");
      assertThat(dialM0(group, group.settings("m1").tls())).isEqualTo(SPOKE);
    } finally {
      for (Socket stranger : strangers) {
        stranger.close();
      }
    }
  }

  private String dialM0(Group group, TlsFiles caller) throws Exception {
    CompletableFuture<String> outcome = new CompletableFuture<>();
    Sockets.dialer(thread.next())
        .handler(observer(caller, true, outcome))
        .connect(group.settings("m0").listen())
        .sync();
    return outcome.get(1, TimeUnit.MINUTES);
  }

  /** Has m0 dial m1, and answers with these keys. */
  private String answerInPlaceOfM1(TlsFiles m0, TlsFiles answerer) throws Exception {
    CompletableFuture<String> outcome = new CompletableFuture<>();
    Address own = PortBlocks.next();
    Address other = PortBlocks.next();
    Sockets.listener(thread.next())
        .childHandler(observer(answerer, false, outcome))
        .bind(other.resolve())
        .sync();
    var settings =
        new LogSettings(
            "m0",
            Path.of("unused"),
            own.resolve(),
            Map.of("m0", () -> own, "m1", () -> other),
            m0,
            LogSettings.Profile.LOCAL);
    try (Peers peers =
        new Peers(settings, Runnable::run, CompactFrameCodec::new, new LinkCounters())) {
      peers.open((name, call, body) -> Peers.refuse("unused"));
      return outcome.get(1, TimeUnit.MINUTES);
    }
  }

  private static MemberStatus statusOfM0(Group group) throws Exception {
    try (Peers peers =
        new Peers(
            group.settings("m1"), Runnable::run, CompactFrameCodec::new, new LinkCounters())) {
      peers.open((name, call, body) -> Peers.refuse("unused"));
      Group.await("a connection", () -> peers.isConnected("m0"));
      return MemberStatus.decode(peers.call("m0", Call.STATUS, new byte[64]).get());
    }
  }

  /** Tells how a connection goes. A member that admits the other end speaks first. */
  private static ChannelInitializer<Channel> observer(
      TlsFiles keys, boolean dials, CompletableFuture<String> outcome) throws IOException {
    LinkSecurity security = new LinkSecurity(keys);
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.pipeline().addLast(security.newHandler(channel, dials), new Observer(outcome));
      }
    };
  }

  private static final class Observer extends SimpleChannelInboundHandler<ByteBuf> {
    private final CompletableFuture<String> outcome;
    private boolean shookHands;

    Observer(CompletableFuture<String> outcome) {
      this.outcome = outcome;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      shookHands |= event instanceof SslHandshakeCompletionEvent done && done.isSuccess();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      outcome.complete(SPOKE);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause.getCause() instanceof SSLException) {
        outcome.complete(REFUSED_BY_TLS);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      outcome.complete(shookHands ? REFUSED_BY_NAME : CALLER_HUNG_UP);
    }
  }
}
