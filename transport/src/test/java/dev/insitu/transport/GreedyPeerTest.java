package dev.insitu.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Message;
import dev.insitu.transport.LinkCounters.Count;
import dev.insitu.transport.TestLinks.End;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Someone with the keys of a site's member writes to a coordinator as fast as it is read. */
class GreedyPeerTest {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final EventLoopGroup thread = Sockets.newThread("thief");

  @TempDir Path folder;
  private TestLinks nodes;
  private End coordinator;
  private LinkSecurity keys;

  @BeforeEach
  void openCoordinator() throws IOException {
    nodes = new TestLinks(folder);
    coordinator = nodes.open("c0");
    keys = new LinkSecurity(nodes.certificateOf("s0a"));
  }

  @AfterEach
  void close() {
    thread.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    nodes.close();
  }

  /** Heartbeats are read and written on the same thread. */
  @Test
  void shortMessagesThatAreSlowToDecodeTakeLittleOfTheEventLoop() throws Exception {
    List<byte[]> payloads = encode(600, new Message.NoRoom("a".repeat(16_000), 1));
    long decodingNanos = -THREADS.getCurrentThreadCpuTime();
    payloads.forEach(new LinkDecoder(Topology.DEFAULT_BEAT_MS)::decode);
    decodingNanos += THREADS.getCurrentThreadCpuTime();
    AtomicLong loop = new AtomicLong();
    coordinator.links().repeat(60_000, () -> loop.set(Thread.currentThread().getId()));
    Channel channel = dial();
    TestLinks.await(() -> coordinator.links().distant().get(Count.CONNECTIONS) > 0);

    long loopNanos = -THREADS.getThreadCpuTime(loop.get());
    deliver(channel, payloads);
    loopNanos += THREADS.getThreadCpuTime(loop.get());
    assertThat(loopNanos).isLessThan(decodingNanos * 3 / 4);
  }

  /** These go straight to another thread, whose queue nothing else bounds. */
  @Test
  void signsOfLifeAreReadAtALimitedRate() throws Exception {
    Channel channel = dial();
    List<byte[]> payloads = encode(26_000, new Message.Heartbeat(List.of()));
    long startNanos = System.nanoTime();
    for (int from = 0; from < payloads.size(); from += 2_000) {
      deliver(channel, payloads.subList(from, from + 2_000));
    }
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(1));
  }

  @Test
  void aPeerHoldsOnlyAFewConnections() throws Exception {
    Channel oldest = dial();
    TestLinks.await(() -> coordinator.links().distant().get(Count.CONNECTIONS) > 0);
    for (int more = 0; more < Peer.MOST_CONNECTIONS; more++) {
      long before = coordinator.links().distant().get(Count.CONNECTIONS);
      dial();
      TestLinks.await(() -> coordinator.links().distant().get(Count.CONNECTIONS) > before);
    }
    // That is half of the time for which a retired connection is read.
    assertThat(oldest.closeFuture().await(5, TimeUnit.SECONDS)).isTrue();
  }

  private static List<byte[]> encode(int count, Message message) {
    LinkEncoder encoder = new LinkEncoder(Topology.DEFAULT_BEAT_MS);
    return Stream.generate(() -> encoder.encode(message)).limit(count).toList();
  }

  private void deliver(Channel channel, List<byte[]> payloads) throws InterruptedException {
    ByteBuf frames = Unpooled.buffer();
    payloads.forEach(payload -> Frames.write(payload, frames));
    channel.writeAndFlush(frames);
    for (int left = payloads.size(); left > 0; left--) {
      coordinator.next();
    }
  }

  private Channel dial() throws InterruptedException {
    Channel dialed =
        Sockets.dialer(thread.next())
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(keys.newHandler(channel, true));
                  }
                })
            .connect(nodes.addresses.get("c0").link().resolve())
            .sync()
            .channel();
    ByteBuf greeting = Unpooled.buffer().writeBytes(Frames.VERSIONS.encode());
    int shares = nodes.topology.roster().shares();
    Frames.write(
        new Signal.Sharding(
            Connection.shardingOf(nodes.shardSecret, Topology.DEFAULT_BEAT_MS, shares)),
        greeting);
    dialed.writeAndFlush(greeting).sync();
    return dialed;
  }
}
