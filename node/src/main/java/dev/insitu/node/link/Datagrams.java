package dev.insitu.node.link;

import dev.insitu.protocol.Message;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A UDP socket, on the same port as the connections that use it. If that can't be had, or datagrams
 * don't get through, those work all the same and only cost more. All calls must come from the event
 * loop.
 */
public final class Datagrams extends SimpleChannelInboundHandler<DatagramPacket> {
  /** IPv4 and UDP. */
  public static final int HEADER_BYTES = 28;

  private static final Logger LOG = LoggerFactory.getLogger(Datagrams.class);

  /** All sites beat at once. The kernel may grant less. */
  private static final int RECEIVE_BUFFER_BYTES = 4 << 20;

  private final Map<Integer, Consumer<byte[]>> receivers = new HashMap<>();
  private final Function<String, CompletableFuture<InetSocketAddress>> addresses;
  private @Nullable Channel socket;
  private int lastId;

  public Datagrams(Function<String, CompletableFuture<InetSocketAddress>> addresses) {
    this.addresses = addresses;
  }

  /** Whether a message is of a kind that comes in a steady flow, and is missed if it does not. */
  public static boolean isRoutine(Message message) {
    return message instanceof Message.Heartbeat
        || message instanceof Message.Requests
        || message instanceof Message.Reports reports
            && !reports.greeting()
            && reports.next() == reports.first() + 1;
  }

  /** The bytes on the wire of a message that goes as a datagram. */
  public static int wireBytes(int payloadBytes) {
    return HEADER_BYTES + DatagramCipher.OVERHEAD_BYTES + payloadBytes;
  }

  /** May be called from any other thread, and returns when the socket is open or has failed. */
  public void open(EventLoop loop, InetSocketAddress address) {
    ChannelFuture binding =
        Sockets.datagrams(loop)
            .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            .handler(this)
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      LOG.warn(
          "Can't take datagrams on {}, so messages cost more: {}",
          address,
          binding.cause().getMessage());
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    socket = context.channel();
  }

  boolean isOpen() {
    return socket != null;
  }

  CompletableFuture<InetSocketAddress> addressOf(String peer) {
    return addresses.apply(peer);
  }

  /** Draws a cipher, and hands on the datagrams that claim to bear it until the channel closes. */
  DatagramCipher admit(Channel connection, Consumer<byte[]> receiver) {
    do {
      lastId = (lastId + 1) % DatagramCipher.IDS;
    } while (receivers.putIfAbsent(lastId, receiver) != null);
    DatagramCipher cipher = DatagramCipher.draw(lastId);
    connection.closeFuture().addListener(closed -> receivers.remove(cipher.id()));
    return cipher;
  }

  void send(byte[] datagram, InetSocketAddress address) {
    if (socket != null && socket.isWritable()) {
      socket.writeAndFlush(new DatagramPacket(Unpooled.wrappedBuffer(datagram), address));
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
    byte[] datagram = ByteBufUtil.getBytes(packet.content());
    if (datagram.length > DatagramCipher.OVERHEAD_BYTES) {
      receivers.getOrDefault(DatagramCipher.idOf(datagram), stray -> {}).accept(datagram);
    }
  }

  /** An error concerns one datagram, which is then as good as lost. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("A datagram failed", cause);
  }
}
